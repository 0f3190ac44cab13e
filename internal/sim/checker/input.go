// Package checker computes the result of a workload run from the records of its sessions and
// from the runner's log of pauses and faults. docs/workloads.md defines each figure.
//
// All times are nanoseconds of package monotime, whose clock the machines of a run share.
package checker

import (
	"net/netip"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/clocksync"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// Input is everything that the runner has observed.
type Input struct {
	Workload *workload.Workload
	Machines []Machine
	Timeline traffic.Timeline
	VMs      []VM    // Every VM that has existed.
	Pauses   []Pause // Every pause that resumed.
	Faults   []Fault
	// FailedMigrations did not have their scheduled outcome. HostOutages can excuse them.
	FailedMigrations []FailedMigration
	HostOutages      []HostOutage
	// Assignments are all attempts that the gateways accepted.
	Assignments []Assignment
	Transfers   []Transfer
	Verdicts    []Verdict
	// AddressLeases adds to the uses of ingress addresses that the sessions' records show.
	AddressLeases []AddressLease
	// FinalWaitEnd is 0, or the time until which all nodes and clients kept running.
	FinalWaitEnd int64
	GatewayViews []GatewayView

	// MisdeliveredBytes is the payload that guests' stacks received for connections of other VMs.
	MisdeliveredBytes uint64
	// LeakedSessions and LeakedAddresses are the gateways' and guests' counts after verification.
	LeakedSessions             int
	LeakedAddresses            int
	GatewayMemoryPerSessionKiB float64
	// Resources is copied to the report. Its keys end in their unit.
	Resources map[string]float64
	// Violations are the runner's own, each starting with "promise: " or "goal: ".
	Violations []string
}

// Machine is one machine of a run.
type Machine struct {
	Name            string // Empty in a run on one machine.
	RecordDirectory string
	Clock           []clocksync.Estimate // In order. Empty for the machine that holds the run's clock.
}

// VM is one VM ID's history.
type VM struct {
	traffic.VM
	ID  model.VMID
	Hot bool
	// FirstHost is the host on which it was created.
	FirstHost string
	// GoneTime is just before the VM's deletion or its host's loss, or 0 if it runs at the end.
	GoneTime int64
}

// Pause is a blackout that ended in a resume.
type Pause struct {
	Index       int // As passed to traffic.Clients.NotifyResume.
	VM          model.VMID
	Source      string
	Destination string
	Machine     string // On which the VM resumed.
	Aborted     bool
	Mode        workload.ProbeMode

	ScheduledTime int64
	PauseTime     int64
	ResumeTime    int64         // The later of the blackout's end and the restoration of the guest.
	DecisionTime  int64         // When the hypervisor that resumed the guest learned that it must.
	RunningTime   int64         // When the guest really ran again.
	Blackout      time.Duration // As drawn.
}

// Fault is a fault as it really happened.
type Fault struct {
	Type    workload.FaultType
	Gateway string
	Hosts   []string // For FaultHostPartition.
	// ScheduledTime identifies a fault in which several machines take part. It is 0 for the others.
	ScheduledTime int64
	// RequestTime is just before the action. So is Start, except for a drain, where it is the time of the acknowledgment.
	RequestTime, Start int64
	// End is the beginning of a gateway's restart, the time after SIGCONT, the time at which a gateway
	// that transfers its sessions is empty, or the end of the fault's duration.
	End int64
	// UndrainTime precedes the request that ends a drain. It is 0 if there is none.
	UndrainTime int64
	// ReadyGateways are those that take part in a rebalancing.
	ReadyGateways []string
}

// FailedMigration is a migration that was aborted against the schedule, lost its VM or did not end.
type FailedMigration struct {
	Index               int
	VM                  model.VMID
	Source, Destination string
	Start, End          int64 // The announcement, and when the failure was known.
	Cause               string
}

// HostOutage is the time from a host's scheduled reboot, loss or partition until it was back.
type HostOutage struct {
	Host       string
	Start, End int64
}

// Assignment is a gateway's audit record of an attempt that it accepted.
type Assignment struct {
	Gateway        string
	SessionID      string
	ClientEndpoint string
	Tenant, Target string
	// Time is at most 1 ms before the gateway accepted the attempt.
	Time int64
}

// Transfer is a gateway's audit record of a session's move.
type Transfer struct {
	SessionID string
	Successor string
	// Term identifies the move among those of the session.
	Term       int
	Time       int64
	IsFailover bool
}

// Verdict is a node's record of having declared an incarnation of Gateway dead.
type Verdict struct {
	Gateway string
	Time    int64
}

// AddressLease states that a gateway incarnation held an ingress address at a time.
type AddressLease struct {
	Address     netip.Addr
	Incarnation uint64
	Time        int64
}
