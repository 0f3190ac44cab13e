package schedule

import (
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

// Action is work that the Scheduler hands to its caller: a Migrate, StopHost, LoseVM, ReplaceVM or Skip.
type Action interface{ isAction() }

// Migrate announces a migration now. The caller answers with FinishMigration.
type Migrate struct {
	Index       int // Unique in the run.
	VM          int
	Source      int
	Destination int
	PauseTime   time.Duration // With OutcomeAbortBeforePause, the time of the abort.
	Blackout    time.Duration
	Outcome     workload.Outcome
	ProbeMode   workload.ProbeMode
}

// StopHost stops a host without notice. If Restarts is set, the caller starts it again after
// Downtime and answers with FinishHostStart.
type StopHost struct {
	Host     int
	Lost     bool // An old_host_loss fault, not the reboot of an emptied host.
	Restarts bool
	Downtime time.Duration
}

// LoseVM states that a VM ends with the loss of Host. For a VM that is neither migrating nor being
// replaced, it directly follows that StopHost. For the others it follows their result.
type LoseVM struct {
	VM   int
	Host int
}

// ReplaceVM deletes a VM on Source, and after ReuseDelay creates one with the same address on
// Destination. The new VM takes over the index. The caller answers with FinishReplacement.
type ReplaceVM struct {
	VM          int
	Source      int
	Destination int
	NewOwner    workload.NewOwner
	ReuseDelay  time.Duration
}

// Skip states that a scripted migration or a fault did not take place as the workload describes it.
type Skip struct {
	Field  string
	Reason string
	// Excused is set if a scheduled fault made it impossible.
	Excused bool
}

func (Migrate) isAction()   {}
func (StopHost) isAction()  {}
func (LoseVM) isAction()    {}
func (ReplaceVM) isAction() {}
func (Skip) isAction()      {}

// Position says where a VM runs after a migration.
type Position int

// The positions.
const (
	OnDestination Position = iota
	OnSource
	Nowhere
)
