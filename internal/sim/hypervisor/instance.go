package hypervisor

import (
	"errors"
	"fmt"
	"os"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/linuxvm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// instance is this process's copy of a guest.
type instance interface {
	getPort() host.Port
	getStatistics() guest.Statistics
	// start runs a new guest.
	start()
	// pause stops the guest, and returns the CLOCK_MONOTONIC time at which it stopped.
	pause() (int64, error)
	resume(event guest.ResumeEvent) error
	// sendDevice sends a linux guest's TAP descriptor to deviceSocket.
	sendDevice(deviceSocket string) error
	// export returns the state of a paused guest. That of a linux guest is empty.
	export() ([]byte, error)
	// release discards this copy of a guest that another process owns.
	release() error
	// destroy ends the guest.
	destroy() error
}

func createInstance(spec Spec, applications []guest.ApplicationFactory) (instance, error) {
	switch spec.Kind {
	case KindNetstack, "":
		vm, err := guest.New(guest.Identity{ID: spec.ID, Name: spec.Name, Tenant: spec.Tenant, Address: spec.Address.Addr()}, applications)
		if err != nil {
			return nil, err
		}
		return newNetstackInstance(vm), nil
	case KindLinux:
		device, err := linuxvm.Create(spec.ID, spec.Address)
		if err != nil {
			return nil, err
		}
		return linuxInstance{id: spec.ID, device: device}, nil
	}
	return nil, fmt.Errorf("kind is %q, expected %q or %q", spec.Kind, KindNetstack, KindLinux)
}

type netstackInstance struct {
	vm   *guest.VM
	port *datapath.MemoryPort
}

func newNetstackInstance(vm *guest.VM) netstackInstance {
	return netstackInstance{vm: vm, port: datapath.NewMemoryPort(vm.Deliver)}
}

func (n netstackInstance) getPort() host.Port              { return n.port }
func (n netstackInstance) getStatistics() guest.Statistics { return n.vm.Statistics() }
func (n netstackInstance) start()                          { n.vm.Start(n.port.Send) }
func (n netstackInstance) pause() (int64, error)           { return n.vm.Pause(), nil }
func (netstackInstance) sendDevice(string) error           { return nil }
func (n netstackInstance) export() ([]byte, error)         { return n.vm.Save() }
func (n netstackInstance) release() error                  { return n.destroy() }

func (n netstackInstance) resume(event guest.ResumeEvent) error {
	n.vm.Resume(n.port.Send, event)
	return nil
}

func (n netstackInstance) destroy() error {
	n.vm.Destroy()
	return nil
}

type linuxInstance struct {
	id     model.VMID
	device *os.File
}

func (l linuxInstance) getPort() host.Port             { return host.TAPPort{File: l.device} }
func (linuxInstance) getStatistics() guest.Statistics  { return guest.Statistics{} }
func (linuxInstance) start()                           {}
func (l linuxInstance) resume(guest.ResumeEvent) error { return linuxvm.Thaw(l.id) }
func (l linuxInstance) release() error                 { return l.device.Close() }
func (l linuxInstance) destroy() error                 { return errors.Join(l.release(), linuxvm.Destroy(l.id)) }

func (l linuxInstance) pause() (int64, error) {
	err := linuxvm.Freeze(l.id)
	return monotime.Now(), err
}

func (linuxInstance) export() ([]byte, error) { return nil, nil }

func (l linuxInstance) sendDevice(deviceSocket string) error {
	return linuxvm.SendDevice(deviceSocket, l.device)
}
