package traffic

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// endpoint is one end of a session. It performs no I/O on the connection: its driver moves bytes
// between the connection and fillBuffer and receiveData, and runs again at getWakeTime.
// It is not safe for concurrent use.
type endpoint struct {
	endpointState
	queue       []message // Answers and probes, ordered by DueTime.
	environment *environment

	// Guests only.
	identity identity
	peer     netip.AddrPort
}

// endpointState has only fixed-size fields, so that encoding/binary can serialize it.
type endpointState struct {
	Side      record.Side
	Opening   opening
	IsOpen    bool // Opening is valid.
	HasEnded  bool
	Generator generator // For probes.
	Sender    senderState
	Receiver  receiverState
}

func newClientEndpoint(environment *environment, frame opening) *endpoint {
	client := &endpoint{environment: environment}
	client.Side = record.Client
	client.openSession(frame, environment.clock())
	return client
}

func newGuestEndpoint(environment *environment, identity identity, peer netip.AddrPort) *endpoint {
	guest := &endpoint{environment: environment, identity: identity, peer: peer}
	guest.Side = record.Guest
	return guest
}

// openSession queues the opening frame and starts the schedule or the read limit.
func (end *endpoint) openSession(frame opening, now int64) {
	end.Opening, end.IsOpen = frame, true
	end.Generator = generator(end.deriveKey(end.Side, usageProbes))
	end.Sender.Key = end.deriveKey(end.Side, usageContent)
	end.Receiver.Key = end.deriveKey(end.Side.Peer(), usageContent)
	end.Sender.OpenTime = now
	end.Sender.Current = message{DueTime: now, ByteCount: openingSize}
	end.Sender.Schedule.NextTime = never

	kind := end.getKind()
	isSender := (kind.Sender == workload.SenderGuest) == (end.Side == record.Guest)
	switch {
	case isSender && kind.IntervalMs.IsSet():
		end.Sender.Schedule = startSchedule(kind, end.deriveKey(end.Side, usageSchedule), now, min(frame.CloseTime, frame.StopTime))
	case !isSender && kind.ReadBytesPerS.IsSet():
		end.Receiver.BytesPerSecond = int64(kind.ReadBytesPerS.SampleCount(end.Generator.getRandom()))
	}
}

func (end *endpoint) deriveKey(side record.Side, usage keyUsage) uint64 {
	return deriveKey(end.environment.Seed, end.Opening.Session, side, usage)
}

func (end *endpoint) getKind() *workload.Kind { return end.environment.getKind(int(end.Opening.Kind)) }

func (end *endpoint) recordEvent(event record.Event) {
	event.Session, event.Side, event.Time = end.Opening.Session, end.Side, end.environment.clock()
	end.environment.records.WriteEvent(event)
}

// endSession records the final event, unless the session has ended already.
func (end *endpoint) endSession(event record.Event) {
	if !end.HasEnded {
		end.HasEnded = true
		end.recordEvent(event)
	}
}

// isComplete reports whether both directions have ended with a FIN.
func (end *endpoint) isComplete() bool { return end.Sender.HasSentFIN && end.Receiver.FINTime != 0 }

// appendState serializes what restoreState needs.
func (end *endpoint) appendState(data []byte) []byte {
	data = appendFixed(data, end.endpointState)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(end.queue)))
	return appendFixed(data, end.queue)
}

// restoreState decodes the result of appendState and returns the bytes that follow it.
func (end *endpoint) restoreState(data []byte) (remainder []byte, err error) {
	size, err := binary.Decode(data, binary.LittleEndian, &end.endpointState)
	if err != nil {
		return nil, fmt.Errorf("decode session state of %d bytes: %w", len(data), err)
	}
	data = data[size:]
	if len(data) < 4 || int(binary.LittleEndian.Uint32(data)) > len(data) {
		return nil, fmt.Errorf("decode state of session %s: the queue length is missing or too large", end.Opening.Session)
	}
	end.queue = make([]message, binary.LittleEndian.Uint32(data))
	if size, err = binary.Decode(data[4:], binary.LittleEndian, end.queue); err != nil {
		return nil, fmt.Errorf("decode queue of session %s: %w", end.Opening.Session, err)
	}
	return data[4+size:], nil
}
