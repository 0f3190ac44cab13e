// Package traffic generates and verifies the sessions of a workload.
//
// Both ends of a session run the same I/O-free endpoint, which owns the open-loop schedule, the
// framing, the pseudorandom content and its verification. Client worker processes drive it over
// the client package, and the guest application over a netstack VM's connections. Each end writes
// what it sends and receives to a record file, from which package checker computes all results.
package traffic

import (
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// Port is the guest port of every session.
const Port = 4000

// Setup is the part of a run's configuration that both clients and guests need.
type Setup struct {
	Seed            uint64
	Sessions        workload.Sessions
	Probes          workload.Probes
	RecordDirectory string // An existing directory on the process's own machine.
	ClockFile       string // For monotime.MapOffset; empty in a run on one machine.
}

// VM is a destination for sessions.
type VM struct {
	Name    string
	Tenant  string
	Overlay string  // Unique across tenants.
	Service string  // The service whose pool contains the VM; empty for none.
	Weight  float64 // Relative probability that a session picks the VM.
}

// ServicePrefix precedes the name of a service in a target.
const ServicePrefix = "service/"

// Slot is one of the initial sessions, together with its replacements and reconnects.
type Slot struct {
	Kind   int  // Index in Setup.Sessions.Kinds.
	VM     int  // Index of the first session's VM. A load-balanced session dials its Service.
	Pinned bool // Whether replacements keep the VM.
}

// Burst is a connection_burst fault.
type Burst struct {
	Kind         int
	SessionCount int
	Start        int64
	Duration     time.Duration
	LifetimeS    workload.Distribution // The kind's lifetime if it is not set.
}

// Timeline holds the boundaries of a run in CLOCK_MONOTONIC nanoseconds.
type Timeline struct {
	RampStart int64
	Start     int64 // Start of the first phase.
	Stop      int64 // End of the last phase.
	End       int64 // End of verification.
}

// environment is what all endpoints of a process share.
type environment struct {
	Setup
	records *record.Writer
	clock   func() int64
}

// verificationKindIndex selects verificationKind in place of a kind of the workload.
const verificationKindIndex = -1

// verificationKind carries only the opening exchange and the last frames.
var verificationKind = workload.Kind{IngressType: workload.IngressSSH, StallClass: workload.StallInteractive}

func (setup *Setup) getKind(index int) *workload.Kind {
	if index == verificationKindIndex {
		return &verificationKind
	}
	return &setup.Sessions.Kinds[index]
}
