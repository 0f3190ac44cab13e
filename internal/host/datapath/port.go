package datapath

import (
	"sync/atomic"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// Port connects a guest to the agent. It is a *MemoryPort or a TAPPort.
type Port interface {
	Open() (Device, error)
}

// Device is an open Port.
type Device interface {
	// DrainQueue sends what the guest has emitted while it was disconnected.
	DrainQueue(attached *Attachment)
	// StartReading passes the guest's packets to attached from now on.
	StartReading(attached *Attachment)
	// Write gives packets to the guest and returns how many it refused. Calls are not concurrent.
	Write(packets [][]byte) (failedCount int)
	// Close sends what the guest has emitted so far, and releases the device.
	Close() error
}

// MemoryPort exchanges IPv4 packets with complete checksums with a guest in the agent's process.
type MemoryPort struct {
	deliver  func(packets [][]byte)
	attached atomic.Pointer[Attachment]
}

// NewMemoryPort returns a port that gives packets to deliver, which must not retain them or call
// the agent's API. It may call Send. It may run during the call that connects the port, and
// the call that disconnects the port waits for it.
func NewMemoryPort(deliver func(packets [][]byte)) *MemoryPort {
	return &MemoryPort{deliver: deliver}
}

// Send transmits the guest's packets, which it may modify and does not retain. It never calls
// deliver. It still works after Pause, because a late packet is valid data.
func (port *MemoryPort) Send(packets [][]byte) {
	if attached := port.attached.Load(); attached != nil {
		attached.SendPackets(packets)
	}
}

func (port *MemoryPort) Open() (Device, error) { return memoryDevice{port}, nil }

type memoryDevice struct{ port *MemoryPort }

func (device memoryDevice) StartReading(attached *Attachment) { device.port.attached.Store(attached) }
func (device memoryDevice) DrainQueue(*Attachment)            {}
func (device memoryDevice) Close() error                      { return nil }

func (device memoryDevice) Write(packets [][]byte) int {
	device.port.deliver(packets)
	return 0
}

// TAPPort is a TAP device with IFF_NO_PI and IFF_VNET_HDR. The caller keeps its File. Frames that
// the guest emits after Pause stay in the device's queue, and move with that descriptor.
type TAPPort tap.Config

func (port TAPPort) Open() (Device, error) {
	opened, err := tap.Open(tap.Config(port))
	if err != nil {
		return nil, tap.WrapInvalid(err)
	}
	return tapDevice{opened}, nil
}

type tapDevice struct{ *tap.Device }

func (device tapDevice) DrainQueue(attached *Attachment) {
	device.Drain(&outboundBatch{attached: attached})
}

func (device tapDevice) StartReading(attached *Attachment) {
	device.Device.StartReading(&outboundBatch{attached: attached})
}
