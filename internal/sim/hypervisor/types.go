package hypervisor

import (
	"errors"
	"net/netip"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/guest"
)

// The errors that a Client's caller can test with errors.Is.
var (
	ErrNotFound = errors.New("VM is not on this host")
	ErrBusy     = errors.New("VM is already migrating")
	// ErrLost means that the destination failed after the commit. The source has discarded its copy.
	ErrLost = errors.New("VM was lost in a migration")
)

// Kind selects a VM's implementation. The empty Kind is KindNetstack.
type Kind string

// The kinds of VM.
const (
	KindNetstack Kind = "netstack"
	KindLinux    Kind = "linux"
)

// Spec describes a VM that the control plane has registered.
type Spec struct {
	ID      model.VMID
	Name    string
	Tenant  string
	Overlay string
	VNI     model.VNI
	// Address is the VM's address with the overlay's prefix length.
	Address netip.Prefix
	Kind    Kind
}

// VMStatus describes a VM that a host owns.
type VMStatus struct {
	Spec   Spec
	Paused bool
	// Statistics is zero for a linux VM.
	Statistics guest.Statistics
	// LastMigration is the last migration that ended on this host.
	LastMigration MigrateResult
}

// Abort selects the point at which a migration is abandoned.
type Abort string

// The abort points.
const (
	AbortNone        Abort = ""
	AbortBeforePause Abort = "before_pause"
	AbortAfterPause  Abort = "after_pause"
)

// MigrateRequest describes one migration. The destination is announced when the request arrives.
type MigrateRequest struct {
	VM model.VMID
	// Destination is the Address of the destination's Hypervisor.
	Destination string
	// PauseTime is when the VM pauses, in the source's CLOCK_MONOTONIC nanoseconds, whether or not
	// the destination is prepared. Zero pauses once it is. With AbortBeforePause it is the abort time.
	PauseTime int64
	Blackout  time.Duration
	Abort     Abort
	// ResumeArgument reaches the guest's applications in their ResumeEvent.
	ResumeArgument []byte
}

// Outcome states how a migration ended.
type Outcome string

// The outcomes. After an abort the VM runs on the source.
const (
	OutcomeCompleted          Outcome = "completed"
	OutcomeAbortedBeforePause Outcome = "aborted_before_pause"
	OutcomeAbortedAfterPause  Outcome = "aborted_after_pause"
)

// MigrateResult describes a finished migration. Times are the source's CLOCK_MONOTONIC
// nanoseconds, and zero if the VM never paused.
type MigrateResult struct {
	Outcome Outcome
	// Failure is the cause of an abort that was not requested.
	Failure   string
	PauseTime int64
	// RestoredTime is when the guest's state was ready to run. It includes no wait for a host agent.
	RestoredTime int64
	// ResumeTime is the later of PauseTime plus the blackout, and RestoredTime. Stall counts from it.
	ResumeTime int64
	// DecisionTime is when the commit reached the destination, or else when the source began to abort.
	DecisionTime int64
	// RunningTime is when the guest ran again, after the host agent's part of the resume.
	RunningTime int64
	StateBytes  int
}
