// Package workload defines the workload file format, and derives the fleet from a workload's seed.
//
// A field's suffix is its unit, as in the file. Seconds and Milliseconds convert to time.Duration.
// A nil limit means report only.
package workload

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

// SchemaVersion is the only schema_version that this package reads.
const SchemaVersion = 1

// Workload is a workload file. It survives a round trip through encoding/json.
type Workload struct {
	SchemaVersion   int             `yaml:"schema_version" required:"true"`
	Name            string          `yaml:"name"`
	Description     string          `yaml:"description"`
	Seed            int64           `yaml:"seed"`
	EstimatedLoad   EstimatedLoad   `yaml:"estimated_load"`
	Resources       Resources       `yaml:"resources"`
	Timeline        Timeline        `yaml:"timeline" required:"true"`
	Fleet           Fleet           `yaml:"fleet" required:"true"`
	Skew            Skew            `yaml:"skew"`
	Sessions        Sessions        `yaml:"sessions"`
	Migration       Migration       `yaml:"migration"`
	Probes          Probes          `yaml:"probes"`
	LocationUpdates LocationUpdates `yaml:"location_updates"`
	Network         Network         `yaml:"network"`
	ClientNetwork   ClientNetwork   `yaml:"client_network"`
	Faults          []Fault         `yaml:"faults"`
	Expected        Expected        `yaml:"expected"`
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	data, err := configfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse decodes and validates a workload. Errors use name as the file name.
func Parse(name string, data []byte) (*Workload, error) {
	workload := &Workload{}
	document, err := configfile.DecodeDocument(name, data, workload)
	if err != nil {
		return nil, err
	}
	if err := validateWorkload(workload, document); err != nil {
		return nil, err
	}
	return workload, nil
}

// NewRandom returns the random stream with the given name. Streams of different names are
// independent, so that a change to one part of the schedule leaves the other parts as they were.
func (workload *Workload) NewRandom(stream string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(stream))
	return rand.New(rand.NewPCG(uint64(workload.Seed), hash.Sum64()))
}

// EstimatedLoad is informational.
type EstimatedLoad struct {
	MessagesPerS    float64 `yaml:"messages_per_s"`
	MegabytesPerS   float64 `yaml:"megabytes_per_s"`
	ConnectionsPerS float64 `yaml:"connections_per_s"`
}

// Resources is the suggested layout and the limits of a run. A field that is 0 sets no limit.
type Resources struct {
	MachineCount              int     `yaml:"machine_count"`
	CoresPerMachine           float64 `yaml:"cores_per_machine"`
	MemoryGiBPerMachine       float64 `yaml:"memory_gib_per_machine"`
	FileDescriptorsPerProcess int     `yaml:"file_descriptors_per_process"`
	WallTimeLimitS            float64 `yaml:"wall_time_limit_s"`
}

// Timeline divides a run into ramp-up, consecutive phases and verification.
type Timeline struct {
	RampUpS       float64 `yaml:"ramp_up_s"`
	Phases        []Phase `yaml:"phases" required:"true"`
	VerificationS float64 `yaml:"verification_s"`
}

// Phase is a period with a constant migration rate.
type Phase struct {
	Name                string   `yaml:"name" required:"true"`
	DurationS           float64  `yaml:"duration_s" required:"true"`
	MigrationsPerMinute float64  `yaml:"migrations_per_minute"`
	EvacuationFraction  Fraction `yaml:"evacuation_fraction"`
	EvacuatingHostCount int      `yaml:"evacuating_host_count"`
}

// Fraction is a number from 0 to 1.
type Fraction = float64

// GetPhaseStart returns the time from the start of the first phase to the start of phase index.
func (timeline Timeline) GetPhaseStart(index int) time.Duration {
	var start time.Duration
	for _, phase := range timeline.Phases[:index] {
		start += Seconds(phase.DurationS)
	}
	return start
}

// GetPhasesEnd returns the time from the start of the first phase to the start of verification.
func (timeline Timeline) GetPhasesEnd() time.Duration {
	return timeline.GetPhaseStart(len(timeline.Phases))
}

// FindPhase returns the index of the phase at offset from the start of the first phase.
// An offset before the first phase gives the first, and one after the last gives the last.
func (timeline Timeline) FindPhase(offset time.Duration) int {
	for index, phase := range timeline.Phases {
		if offset -= Seconds(phase.DurationS); offset < 0 {
			return index
		}
	}
	return len(timeline.Phases) - 1
}

// Fleet gives the number of each kind of node and object.
type Fleet struct {
	GatewayCount   int `yaml:"gateway_count" required:"true"`
	HostCount      int `yaml:"host_count" required:"true"`
	EmptyHostCount int `yaml:"empty_host_count"`
	MaxVMsPerHost  int `yaml:"max_vms_per_host" required:"true"`
	VMCount        int `yaml:"vm_count" required:"true"`
	OverlayCount   int `yaml:"overlay_count" required:"true"`
	// ZoneCount, unless zero, puts the node with index i of each role in the zone with index i mod ZoneCount.
	ZoneCount int `yaml:"zone_count"`
}

// Skew makes overlays and VMs uneven.
type Skew struct {
	OverlaySizeZipfExponent   float64      `yaml:"overlay_size_zipf_exponent"`
	VMSessionWeight           Distribution `yaml:"vm_session_weight"`
	VMWithoutSessionsFraction Fraction     `yaml:"vm_without_sessions_fraction"`
	SharedPrefixFraction      Fraction     `yaml:"shared_prefix_fraction"`
	SmallSubnetFraction       Fraction     `yaml:"small_subnet_fraction"`
	SmallSubnetFreeAddresses  Distribution `yaml:"small_subnet_free_addresses"`
	HotVMs                    []HotVM      `yaml:"hot_vms"`
}

// HotVM is a VM with a fixed number of sessions.
type HotVM struct {
	Name        string         `yaml:"name" required:"true"`
	OverlayRank int            `yaml:"overlay_rank" required:"true"`
	BlackoutMs  Distribution   `yaml:"blackout_ms"`
	Sessions    map[string]int `yaml:"sessions"` // By kind name; included in Kind.SessionCount.
}

// Sessions describes the clients' traffic.
type Sessions struct {
	ConcurrentCount      int        `yaml:"concurrent_count"`
	LoadBalancerPoolSize int        `yaml:"load_balancer_pool_size"`
	CloseModes           CloseModes `yaml:"close_modes"`
	Reconnect            Reconnect  `yaml:"reconnect"`
	Kinds                []Kind     `yaml:"kinds"`
	// Failover is client.Options.Failover for every session that is not a published service's.
	Failover bool `yaml:"failover"`
}

// FindKind returns the index of the kind with the given name, or -1.
func (sessions Sessions) FindKind(name string) int {
	return slices.IndexFunc(sessions.Kinds, func(kind Kind) bool { return kind.Name == name })
}

// CloseModes sum to 1. If the file omits them, ClientFIN is 1.
type CloseModes struct {
	ClientFIN   Fraction `yaml:"client_fin"`
	GuestFIN    Fraction `yaml:"guest_fin"`
	HalfClose   Fraction `yaml:"half_close"`
	ClientReset Fraction `yaml:"client_reset"`
}

// Reconnect is the clients' retry policy. The zero value means that clients do not reconnect.
type Reconnect struct {
	ImmediateFraction Fraction `yaml:"immediate_fraction"`
	InitialBackoffMs  float64  `yaml:"initial_backoff_ms" required:"true"`
	MaxBackoffMs      float64  `yaml:"max_backoff_ms" required:"true"`
}

// IngressType says whether a session names a VM or a service.
type IngressType string

// The ingress types.
const (
	IngressSSH          IngressType = "ssh"
	IngressPortForward  IngressType = "port_forward"
	IngressLoadBalanced IngressType = "load_balanced"
	IngressPublished    IngressType = "published"
)

// StallClass selects the definition of a session's stall samples.
type StallClass string

// The stall classes.
const (
	StallInteractive  StallClass = "interactive"
	StallBulk         StallClass = "bulk"
	StallBackpressure StallClass = "backpressure"
)

// Sender is the end of a session that sends the scheduled messages.
type Sender string

// The senders.
const (
	SenderClient Sender = "client"
	SenderGuest  Sender = "guest"
)

// Kind is a class of sessions. A session of a kind without LifetimeS stays open until verification.
type Kind struct {
	Name          string       `yaml:"name" required:"true"`
	SessionCount  int          `yaml:"session_count" required:"true"`
	IngressType   IngressType  `yaml:"ingress_type" required:"true"`
	StallClass    StallClass   `yaml:"stall_class" required:"true"`
	Sender        Sender       `yaml:"sender"` // SenderClient if the file omits it.
	IntervalMs    Distribution `yaml:"interval_ms"`
	MessageBytes  Distribution `yaml:"message_bytes"`
	ResponseBytes Distribution `yaml:"response_bytes"`
	ActiveS       Distribution `yaml:"active_s"`
	IdleS         Distribution `yaml:"idle_s"`
	ReadBytesPerS Distribution `yaml:"read_bytes_per_s"`
	LifetimeS     Distribution `yaml:"lifetime_s"`
}

// Migration describes the migrations.
type Migration struct {
	PrecopyS   Distribution        `yaml:"precopy_s"`
	BlackoutMs Distribution        `yaml:"blackout_ms"`
	Evacuation Evacuation          `yaml:"evacuation"`
	Chain      Chain               `yaml:"chain"`
	Abort      Abort               `yaml:"abort"`
	Scripted   []ScriptedMigration `yaml:"scripted"`
}

// Evacuation describes how a host is emptied and rebooted.
type Evacuation struct {
	MaxConcurrentPerHost int          `yaml:"max_concurrent_per_host" required:"true"`
	RebootDelayS         Distribution `yaml:"reboot_delay_s"`
	RebootDurationS      Distribution `yaml:"reboot_duration_s"`
}

// Chain describes the extra hops that follow a completed migration.
type Chain struct {
	Fraction       Fraction     `yaml:"fraction"`
	ExtraHopCount  Distribution `yaml:"extra_hop_count"`
	GapMs          Distribution `yaml:"gap_ms"`
	ReturnFraction Fraction     `yaml:"return_fraction"`
}

// Abort gives the fractions of migrations that do not complete.
type Abort struct {
	BeforePauseFraction Fraction `yaml:"before_pause_fraction"`
	AfterPauseFraction  Fraction `yaml:"after_pause_fraction"`
}

// Outcome is how a migration ends.
type Outcome string

// The outcomes. A scripted migration cannot have OutcomeAbortBeforePause.
const (
	OutcomeComplete         Outcome = "complete"
	OutcomeAbortAfterPause  Outcome = "abort_after_pause"
	OutcomeAbortBeforePause Outcome = "abort_before_pause"
)

// Destination selects the destination host of a scripted migration.
type Destination string

// The destinations.
const (
	DestinationRandom   Destination = "random"
	DestinationPrevious Destination = "previous"
)

// RandomVM is the ScriptedMigration.VM that selects a VM with at least 5 sessions.
const RandomVM = "random"

// ScriptedMigration is a migration with a fixed pause time.
type ScriptedMigration struct {
	AtS         float64      `yaml:"at_s" required:"true"`
	VM          string       `yaml:"vm" required:"true"`
	BlackoutMs  Distribution `yaml:"blackout_ms"` // The VM's default if absent.
	Outcome     Outcome      `yaml:"outcome"`     // OutcomeComplete if the file omits it.
	Destination Destination  `yaml:"destination"` // DestinationRandom if the file omits it.
}

// Probes give idle sessions a stall sample. The zero value means no probes.
type Probes struct {
	ModeFractions  ProbeModeFractions `yaml:"mode_fractions" required:"true"`
	MessageBytes   Distribution       `yaml:"message_bytes" required:"true"`
	DeferredDelayS Distribution       `yaml:"deferred_delay_s"`
}

// ProbeModeFractions sum to 1.
type ProbeModeFractions struct {
	ClientOnly Fraction `yaml:"client_only"`
	GuestOnly  Fraction `yaml:"guest_only"`
	Both       Fraction `yaml:"both"`
	Deferred   Fraction `yaml:"deferred"`
}

// ProbeMode says which end of a session sends a probe, and when.
type ProbeMode string

// The probe modes.
const (
	ProbeNone       ProbeMode = ""
	ProbeClientOnly ProbeMode = "client_only"
	ProbeGuestOnly  ProbeMode = "guest_only"
	ProbeBoth       ProbeMode = "both"
	ProbeDeferred   ProbeMode = "deferred"
)

// SampleMode draws the probe mode of one pause.
func (probes Probes) SampleMode(random *rand.Rand) ProbeMode {
	fractions := probes.ModeFractions
	index := SampleIndex(random, fractions.ClientOnly, fractions.GuestOnly, fractions.Both, fractions.Deferred)
	return [...]ProbeMode{ProbeNone, ProbeClientOnly, ProbeGuestOnly, ProbeBoth, ProbeDeferred}[index+1]
}

// SampleIndex draws an index in proportion to weights. It returns -1 if all weights are 0.
func SampleIndex(random *rand.Rand, weights ...float64) int {
	selected, total := -1, 0.0
	for index, weight := range weights {
		if total += weight; random.Float64()*total < weight {
			selected = index
		}
	}
	return selected
}

// LocationUpdates impairs the location records from the control plane to each gateway.
type LocationUpdates struct {
	DelayMs           Distribution  `yaml:"delay_ms"`
	DropFraction      Fraction      `yaml:"drop_fraction"`
	DuplicateFraction Fraction      `yaml:"duplicate_fraction"`
	DuplicateDelayMs  Distribution  `yaml:"duplicate_delay_ms"`
	SlowGateways      []SlowGateway `yaml:"slow_gateways"`
}

// SlowGateway adds a delay to the location records of one gateway node.
type SlowGateway struct {
	Gateway      int     `yaml:"gateway" required:"true"`
	ExtraDelayMs float64 `yaml:"extra_delay_ms" required:"true"`
}

// Network impairs each tunnel datagram. An MTUBytes of 0 sets no limit.
type Network struct {
	OneWayDelayMs     float64  `yaml:"one_way_delay_ms"`
	JitterMs          float64  `yaml:"jitter_ms"`
	LossFraction      Fraction `yaml:"loss_fraction"`
	DuplicateFraction Fraction `yaml:"duplicate_fraction"`
	ReorderFraction   Fraction `yaml:"reorder_fraction"`
	ReorderDelayMs    float64  `yaml:"reorder_delay_ms"`
	MTUBytes          int      `yaml:"mtu_bytes"`
}

// ClientNetwork lies between the clients and all brokers and gateways.
type ClientNetwork struct {
	RoundTripMs float64 `yaml:"round_trip_ms"`
}

// Expected holds the limits of a run.
type Expected struct {
	Counts                        ExpectedCounts  `yaml:"counts"`
	ResetMaxMs                    *float64        `yaml:"reset_max_ms"`
	VMLossResetMaxMs              *float64        `yaml:"vm_loss_reset_max_ms"`
	PauseDelayMaxMs               *float64        `yaml:"pause_delay_max_ms"`
	BulkCatchUpMaxMs              *float64        `yaml:"bulk_catch_up_max_ms"`
	ConnectP99Ms                  *float64        `yaml:"connect_p99_ms"`
	ReconnectMaxMs                *float64        `yaml:"reconnect_max_ms"`
	DrainMaxMs                    *float64        `yaml:"drain_max_ms"`
	TransferGapP99Ms              *float64        `yaml:"transfer_gap_p99_ms"`
	TransferGapMaxMs              *float64        `yaml:"transfer_gap_max_ms"`
	ReattachGapMaxMs              *float64        `yaml:"reattach_gap_max_ms"`
	FailoverP999Ms                *float64        `yaml:"failover_p999_ms"`
	GatewayMemoryPerSessionMaxKiB *float64        `yaml:"gateway_memory_per_session_max_kib"`
	Phases                        []ExpectedPhase `yaml:"phases"`
}

// ExpectedCounts maps a name of CountNames to its exact value.
// A name that is absent or has a nil value is reported only.
type ExpectedCounts map[string]*int64

// CountNames lists the keys of expected.counts.
var CountNames = []string{
	"lost_sessions", "wrong_bytes", "misdelivered_bytes", "silent_hangs", "false_end_of_stream",
	"assignments_without_coverage", "assignments_to_draining_gateway", "premature_address_reuses",
	"unreachable_overlays", "leaked_sessions", "leaked_addresses",
}

// ExpectedPhase holds the limits of the phase whose name is Phase.
type ExpectedPhase struct {
	Phase                  string    `yaml:"phase" required:"true"`
	MigrationCountMin      *int      `yaml:"migration_count_min"`
	StallP99Ms             *float64  `yaml:"stall_p99_ms"`
	StallMaxMs             *float64  `yaml:"stall_max_ms"`
	UnaffectedLatencyP99Ms *float64  `yaml:"unaffected_latency_p99_ms"`
	RefusalFractionMax     *Fraction `yaml:"refusal_fraction_max"`
}
