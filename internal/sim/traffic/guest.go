package traffic

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// NewGuestFactory returns the application that serves Port in the VMs of one host process.
// encodedSetup is a Setup as JSON. The record file stays open until the process ends.
func NewGuestFactory(encodedSetup json.RawMessage, hostName string) (guest.ApplicationFactory, error) {
	var setup Setup
	if err := json.Unmarshal(encodedSetup, &setup); err != nil {
		return nil, fmt.Errorf("decode traffic setup: %w", err)
	}
	environment, err := newEnvironment(setup, hostName)
	if err != nil {
		return nil, err
	}
	return func(vm *guest.VM, _ []byte) (guest.Application, error) {
		identity := vm.Identity()
		return &application{environment: environment, identity: newIdentity(identity.Tenant, identity.ID), getBuffer: vm.Buffer}, nil
	}, nil
}

func newEnvironment(setup Setup, processName string) (*environment, error) {
	if setup.ClockFile != "" {
		if _, err := monotime.MapOffset(setup.ClockFile); err != nil {
			return nil, err
		}
	}
	records, err := record.Create(setup.RecordDirectory, processName)
	if err != nil {
		return nil, err
	}
	return &environment{Setup: setup, records: records, clock: monotime.Now}, nil
}

// application implements guest.Application. All state that migrates is in its handlers.
type application struct {
	environment *environment
	identity    identity
	getBuffer   func() []byte

	// The last resume on this host. Each handler applies it in its next call of Ready.
	resumeCount int
	resume      guest.ResumeEvent
}

// guestConnection is the part of guest.Connection that a handler uses.
type guestConnection interface {
	io.ReadWriter
	Err() error
	CloseWrite()
	Close()
	Abort()
	Peer() netip.AddrPort
	SetTimer(deadline int64)
}

func (*application) Ports() []uint16 { return []uint16{Port} }
func (*application) Save() []byte    { return nil }

func (application *application) Resume(event guest.ResumeEvent) {
	application.resumeCount++
	application.resume = event
}

func (application *application) Accept(connection *guest.Connection) guest.Handler {
	return application.newHandler(connection)
}

func (application *application) RestoreHandler(connection *guest.Connection, state []byte) (guest.Handler, error) {
	return application.restoreHandler(connection, state)
}

func (application *application) newHandler(connection guestConnection) *handler {
	return &handler{
		application: application,
		connection:  connection,
		endpoint:    newGuestEndpoint(application.environment, application.identity, connection.Peer()),
		resumeCount: application.resumeCount,
	}
}

func (application *application) restoreHandler(connection guestConnection, state []byte) (*handler, error) {
	restored := application.newHandler(connection)
	unsent, err := restored.endpoint.restoreState(state)
	restored.unsent = slices.Clone(unsent)
	return restored, err
}

// handler drives an endpoint over a guest's non-blocking connection.
type handler struct {
	application *application
	connection  guestConnection
	endpoint    *endpoint
	unsent      []byte // Generated, but not yet accepted by the connection.
	resumeCount int
}

func (handler *handler) Save() []byte {
	return append(handler.endpoint.appendState(nil), handler.unsent...)
}

func (handler *handler) Ready() {
	handler.applyResume()
	end := handler.endpoint
	wakeTime, err := handler.transferData()
	switch {
	case err != nil:
		end.endSession(record.Event{Type: record.EventReset, Detail: err.Error()})
		handler.connection.Abort()
	case end.HasEnded:
		handler.connection.Abort()
	case end.isComplete():
		end.endSession(record.Event{Type: record.EventClosed})
		handler.connection.Close()
	case wakeTime == never:
		handler.connection.SetTimer(0)
	default:
		handler.connection.SetTimer(wakeTime)
	}
}

func (handler *handler) applyResume() {
	if handler.resumeCount == handler.application.resumeCount {
		return
	}
	handler.resumeCount = handler.application.resumeCount
	handler.endpoint.markUnblocked()
	resume := handler.application.resume
	if mode := workload.ProbeMode(resume.Argument); mode == workload.ProbeGuestOnly || mode == workload.ProbeBoth {
		// The probe is due at resume_time, so that a wait for the host agent counts as stall.
		handler.endpoint.enqueueProbe(resume.ResumeTime, 0)
	}
}

// transferData reads and writes all that it can, and returns when there is more to do without
// an event on the connection.
func (handler *handler) transferData() (wakeTime int64, err error) {
	if err := handler.connection.Err(); err != nil {
		return never, err
	}
	buffer := handler.application.getBuffer()
	readTime, err := handler.readFrames(buffer)
	if err != nil {
		return never, err
	}
	writeTime, err := handler.writeFrames(buffer)
	return min(readTime, writeTime), err
}

func (handler *handler) readFrames(buffer []byte) (wakeTime int64, err error) {
	for end := handler.endpoint; end.Receiver.FINTime == 0 && !end.HasEnded; {
		limit, retryTime := end.getReadLimit(len(buffer))
		if limit == 0 {
			return retryTime, nil
		}
		size, err := handler.connection.Read(buffer[:limit])
		end.receiveData(handler.answerProxyHeader(buffer[:size]))
		switch {
		case errors.Is(err, guest.ErrWouldBlock):
			return never, nil
		case errors.Is(err, io.EOF):
			end.receiveFIN()
		case err != nil:
			return never, err
		}
	}
	return never, nil
}

func (handler *handler) writeFrames(buffer []byte) (wakeTime int64, err error) {
	end := handler.endpoint
	if len(handler.unsent) > 0 {
		size, err := handler.connection.Write(handler.unsent)
		if handler.unsent = handler.unsent[size:]; err != nil {
			return never, ignoreWouldBlock(err)
		}
		handler.unsent = nil
		end.markUnblocked()
	}
	for data := buffer[:end.fillBuffer(buffer)]; len(data) > 0; data = buffer[:end.fillBuffer(buffer)] {
		if size, err := handler.connection.Write(data); err != nil {
			handler.unsent = slices.Clone(data[size:])
			return never, ignoreWouldBlock(err)
		}
	}
	if end.takeFIN() {
		handler.connection.CloseWrite()
	}
	return end.getWakeTime(), nil
}

func ignoreWouldBlock(err error) error {
	if errors.Is(err, guest.ErrWouldBlock) {
		return nil
	}
	return err
}
