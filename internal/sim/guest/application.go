package guest

// ApplicationFactory creates the application of one VM: at boot with a nil state, and at each
// restore with the result of Application.Save.
type ApplicationFactory func(vm *VM, state []byte) (Application, error)

// Application is an event-driven server inside a VM.
//
// The callbacks of one VM, those of its Handlers included, run one at a time and must not block.
// Only Save and RestoreHandler run while the VM is paused.
type Application interface {
	// Ports returns the TCP ports on which the VM listens for this application.
	Ports() []uint16
	// Accept returns the handler of a new connection. Its Ready runs right afterwards.
	Accept(connection *Connection) Handler
	// RestoreHandler rebuilds a handler from the result of Handler.Save. It must do no I/O on connection.
	RestoreHandler(connection *Connection, state []byte) (Handler, error)
	// Resume runs at the end of every pause, before any other callback. Ready then runs on every
	// handler. TCP itself is not notified.
	Resume(event ResumeEvent)
	// Save serializes the application's per-VM state. It must not change that state, because the
	// VM may resume in this process.
	Save() []byte
}

// Handler serves one connection. It must end with Connection.Close or Connection.Abort, also after an error.
type Handler interface {
	// Ready runs when the connection may have become readable or writable, when it has failed, and
	// when its timer has expired. Readiness is edge-triggered, and spurious calls occur.
	Ready()
	// Save serializes the handler's state, and must not change it.
	Save() []byte
}

// ResumeEvent describes the pause that has just ended. Times are CLOCK_MONOTONIC nanoseconds.
type ResumeEvent struct {
	// PauseTime is on the clock of the machine on which the VM paused.
	PauseTime int64
	// ResumeTime is the time from which stall is measured, on this machine's clock.
	ResumeTime int64
	// Argument is opaque data from whoever requested the migration.
	Argument []byte
}
