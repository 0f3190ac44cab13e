package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

// fractionTolerance admits fractions such as three times 0.333 as a sum of 1.
const fractionTolerance = 0.005

// validator keeps the first error of a sequence of checks.
type validator struct {
	*Workload
	document *configfile.Document
	err      error
}

// validateWorkload checks workload and fills in the defaults of omitted fields.
func validateWorkload(workload *Workload, document *configfile.Document) error {
	v := &validator{Workload: workload, document: document}
	v.requireValid(v.SchemaVersion == SchemaVersion, "schema_version", "value is %d, expected %d", v.SchemaVersion, SchemaVersion)
	v.checkRanges(reflect.ValueOf(*workload), "")
	for _, checkSection := range []func(){
		v.checkTimeline, v.checkFleet, v.checkSessions, v.checkHotVMs, v.checkMigration, v.checkProbes, v.checkFaults, v.checkExpected,
	} {
		if v.err == nil {
			checkSection()
		}
	}
	return v.err
}

func (v *validator) requireValid(condition bool, field, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = v.document.Errorf(field, format, arguments...)
	}
}

func (v *validator) requireRange(field string, value, minimum, maximum int) {
	v.requireValid(value >= minimum && value <= maximum, field, "value is %d, expected %d to %d", value, minimum, maximum)
}

func (v *validator) requirePositive(field string, value float64) {
	v.requireValid(value > 0, field, "value is 0 or absent, expected a positive number")
}

func (v *validator) requireUnitSum(field string, sum float64) {
	v.requireValid(math.Abs(sum-1) <= fractionTolerance, field, "fractions sum to %v, expected 1", sum)
}

func (v *validator) requireUnique(field, name string, names map[string]bool) {
	v.requireValid(name != "", field, "name is empty")
	v.requireValid(!names[name], field, "name %q appears twice", name)
	names[name] = true
}

func (v *validator) requireInPhases(field string, atS float64) {
	end := v.Timeline.GetPhasesEnd()
	v.requireValid(Seconds(atS) <= end, field, "value is %v, but the last phase ends at %v s", atS, end.Seconds())
}

func requireOneOf[T ~string](v *validator, field string, value T, choices ...T) {
	v.requireValid(slices.Contains(choices, value), field, "value is %q, expected one of %v", value, choices)
}

// checkRanges applies the format's conventions to every number below value: all are non-negative,
// and those with "fraction" in their path are at most 1. A Distribution checks itself.
func (v *validator) checkRanges(value reflect.Value, field string) {
	switch {
	case field == "seed" || value.Type() == reflect.TypeFor[Distribution]():
	case value.Kind() == reflect.Pointer && !value.IsNil():
		v.checkRanges(value.Elem(), field)
	case value.Kind() == reflect.Struct:
		for structField, fieldValue := range value.Fields() {
			name, _, _ := strings.Cut(structField.Tag.Get("yaml"), ",")
			v.checkRanges(fieldValue, strings.Trim(field+"."+name, "."))
		}
	case value.Kind() == reflect.Slice:
		for index := range value.Len() {
			v.checkRanges(value.Index(index), fmt.Sprintf("%s[%d]", field, index))
		}
	case value.Kind() == reflect.Map:
		for key, element := range value.Seq2() {
			v.checkRanges(element, field+"."+key.String())
		}
	case value.CanInt():
		v.requireRange(field, int(value.Int()), 0, maxQuantity)
	case value.CanFloat() && strings.Contains(field, "fraction"):
		v.requireValid(value.Float() >= 0 && value.Float() <= 1, field, "value is %v, expected a fraction from 0 to 1", value.Float())
	case value.CanFloat():
		err := checkQuantity(value.Float())
		v.requireValid(err == nil, field, "%v", err)
	}
}

func (v *validator) checkTimeline() {
	v.requireValid(len(v.Timeline.Phases) > 0, "timeline.phases", "list is empty, expected at least one phase")
	names, totalS := map[string]bool{}, 0.0
	for index, phase := range v.Timeline.Phases {
		field := fmt.Sprintf("timeline.phases[%d].", index)
		totalS += phase.DurationS
		v.requireUnique(field+"name", phase.Name, names)
		v.requirePositive(field+"duration_s", phase.DurationS)
		v.requireValid(totalS <= maxQuantity, field+"duration_s", "phases last more than %.0f s", maxQuantity)
		v.requireValid(phase.MigrationsPerMinute == 0 || v.Fleet.HostCount > 1, field+"migrations_per_minute", "migrations need at least 2 hosts")
		v.requireRange(field+"evacuating_host_count", phase.EvacuatingHostCount, 0, max(v.Fleet.HostCount-1, 0))
	}
}

func (v *validator) checkFleet() {
	fleet := v.Fleet
	v.requirePositive("fleet.gateway_count", float64(fleet.GatewayCount))
	v.requirePositive("fleet.host_count", float64(fleet.HostCount))
	v.requirePositive("fleet.vm_count", float64(fleet.VMCount))
	v.requireRange("fleet.empty_host_count", fleet.EmptyHostCount, 0, fleet.HostCount-1)
	v.requireRange("fleet.overlay_count", fleet.OverlayCount, 1, fleet.VMCount)
	v.requireRange("fleet.zone_count", fleet.ZoneCount, 0, fleet.HostCount)
	capacity := (fleet.HostCount - fleet.EmptyHostCount) * fleet.MaxVMsPerHost
	v.requireValid(fleet.VMCount <= capacity, "fleet.vm_count", "value is %d, but the hosts that are not empty hold %d VMs", fleet.VMCount, capacity)
	for index, slow := range v.LocationUpdates.SlowGateways {
		v.requireRange(fmt.Sprintf("location_updates.slow_gateways[%d].gateway", index), slow.Gateway, 0, fleet.GatewayCount-1)
	}
}

func (v *validator) checkSessions() {
	sessions := &v.Sessions
	names, sessionCount := map[string]bool{}, 0
	for index := range sessions.Kinds {
		kind, field := &sessions.Kinds[index], fmt.Sprintf("sessions.kinds[%d].", index)
		sessionCount += kind.SessionCount
		kind.Sender = cmp.Or(kind.Sender, SenderClient)
		v.requireUnique(field+"name", kind.Name, names)
		requireOneOf(v, field+"ingress_type", kind.IngressType, IngressSSH, IngressPortForward, IngressLoadBalanced, IngressPublished)
		requireOneOf(v, field+"stall_class", kind.StallClass, StallInteractive, StallBulk, StallBackpressure)
		requireOneOf(v, field+"sender", kind.Sender, SenderClient, SenderGuest)
		v.requireValid(!kind.IntervalMs.IsSet() || kind.MessageBytes.IsSet(), field+"message_bytes", "field is required with interval_ms")
		v.requireValid(kind.ActiveS.IsSet() == kind.IdleS.IsSet(), field+"active_s", "active_s and idle_s must appear together")
		for _, positive := range []struct {
			name  string
			value Distribution
		}{{"interval_ms", kind.IntervalMs}, {"active_s", kind.ActiveS}, {"read_bytes_per_s", kind.ReadBytesPerS}, {"lifetime_s", kind.LifetimeS}} {
			if positive.value.IsSet() {
				v.requirePositive(field+positive.name, positive.value.Expectation())
			}
		}
		if kind.IngressType.NamesService() {
			v.requirePositive("sessions.load_balancer_pool_size", float64(sessions.LoadBalancerPoolSize))
		}
	}
	v.requireValid(sessions.ConcurrentCount == sessionCount, "sessions.concurrent_count",
		"value is %d, but the session_count values sum to %d", sessions.ConcurrentCount, sessionCount)
	modes := &sessions.CloseModes
	if !v.document.Has("sessions.close_modes") {
		modes.ClientFIN = 1
	}
	v.requireUnitSum("sessions.close_modes", modes.ClientFIN+modes.GuestFIN+modes.HalfClose+modes.ClientReset)
	if reconnect := sessions.Reconnect; v.document.Has("sessions.reconnect") {
		v.requirePositive("sessions.reconnect.initial_backoff_ms", reconnect.InitialBackoffMs)
		v.requireValid(reconnect.MaxBackoffMs >= reconnect.InitialBackoffMs, "sessions.reconnect.max_backoff_ms",
			"value %v is less than initial_backoff_ms %v", reconnect.MaxBackoffMs, reconnect.InitialBackoffMs)
	}
}

func (v *validator) checkHotVMs() {
	names, sessionCounts := map[string]bool{}, map[string]int{}
	for index, hot := range v.Skew.HotVMs {
		field := fmt.Sprintf("skew.hot_vms[%d].", index)
		v.requireUnique(field+"name", hot.Name, names)
		v.requireValid(hot.Name != RandomVM, field+"name", "name %q is reserved", RandomVM)
		v.requireRange(field+"overlay_rank", hot.OverlayRank, 1, v.Fleet.OverlayCount)
		for _, name := range slices.Sorted(maps.Keys(hot.Sessions)) {
			kindIndex := v.Sessions.FindKind(name)
			if v.requireValid(kindIndex >= 0, field+"sessions."+name, "sessions.kinds has no kind %q", name); v.err != nil {
				return
			}
			sessionCounts[name] += hot.Sessions[name]
			limit := v.Sessions.Kinds[kindIndex].SessionCount
			v.requireValid(sessionCounts[name] <= limit, field+"sessions."+name,
				"hot VMs have %d sessions of this kind, more than its session_count %d", sessionCounts[name], limit)
		}
	}
}

func (v *validator) checkMigration() {
	abort := v.Migration.Abort
	sum := abort.BeforePauseFraction + abort.AfterPauseFraction
	v.requireValid(sum <= 1+fractionTolerance, "migration.abort", "fractions sum to %v, expected at most 1", sum)
	vmNames := []string{RandomVM}
	for _, hot := range v.Skew.HotVMs {
		vmNames = append(vmNames, hot.Name)
	}
	for index := range v.Migration.Scripted {
		scripted, field := &v.Migration.Scripted[index], fmt.Sprintf("migration.scripted[%d].", index)
		scripted.Outcome = cmp.Or(scripted.Outcome, OutcomeComplete)
		scripted.Destination = cmp.Or(scripted.Destination, DestinationRandom)
		v.requireValid(v.Fleet.HostCount > 1, field+"vm", "migrations need at least 2 hosts")
		v.requireInPhases(field+"at_s", scripted.AtS)
		requireOneOf(v, field+"vm", scripted.VM, vmNames...)
		requireOneOf(v, field+"outcome", scripted.Outcome, OutcomeComplete, OutcomeAbortAfterPause)
		requireOneOf(v, field+"destination", scripted.Destination, DestinationRandom, DestinationPrevious)
	}
}

func (v *validator) checkProbes() {
	if fractions := v.Probes.ModeFractions; v.document.Has("probes") {
		v.requireUnitSum("probes.mode_fractions", fractions.ClientOnly+fractions.GuestOnly+fractions.Both+fractions.Deferred)
		v.requireValid(fractions.Deferred == 0 || v.Probes.DeferredDelayS.IsSet(), "probes.deferred_delay_s", "field is required with mode deferred")
	}
}

func (v *validator) checkFaults() {
	types := slices.Sorted(maps.Keys(faultParameters))
	for index, fault := range v.Faults {
		field := fmt.Sprintf("faults[%d].", index)
		requireOneOf(v, field+"type", fault.Type, types...)
		v.requireInPhases(field+"at_s", fault.AtS)
		parameters := faultParameters[fault.Type]
		for _, name := range parameters.required {
			v.requireValid(v.document.Has(field+name), field+name, "field is required for type %s", fault.Type)
		}
		accepted := slices.Concat(parameters.required, parameters.optional)
		for _, otherType := range types {
			for _, name := range slices.Concat(faultParameters[otherType].required, faultParameters[otherType].optional) {
				v.requireValid(!v.document.Has(field+name) || slices.Contains(accepted, name), field+name,
					"unknown field for type %s, expected one of: %s", fault.Type, strings.Join(accepted, ", "))
			}
		}
		v.requireRange(field+"gateway", fault.Gateway, 0, v.Fleet.GatewayCount-1)
		switch fault.Type {
		case FaultControlPlaneOutage:
			requireOneOf(v, field+"mode", fault.Mode, OutageKill, OutagePartition)
		case FaultVMDeleteReuse:
			v.requireRange(field+"vm_count", fault.VMCount, 1, v.Fleet.VMCount-len(v.Skew.HotVMs))
			requireOneOf(v, field+"new_owner", fault.NewOwner, OwnerSameOverlay, OwnerOtherTenant)
			requireOneOf(v, field+"placement", fault.Placement, PlacementSameHost, PlacementPreviousHost, PlacementRandom)
		case FaultClientAddressChange, FaultClientConnectionReset:
			v.requirePositive(field+"fraction", fault.Fraction)
		case FaultGatewayTransferDrain:
			v.requireValid(fault.DurationS > 0 || !v.document.Has(field+"duration_s"), field+"duration_s", "value is 0, expected a positive number")
		case FaultConnectionBurst:
			v.requireValid(v.Sessions.FindKind(fault.Kind) >= 0, field+"kind", "sessions.kinds has no kind %q", fault.Kind)
		}
	}
}

func (v *validator) checkExpected() {
	for _, name := range slices.Sorted(maps.Keys(v.Expected.Counts)) {
		v.requireValid(slices.Contains(CountNames, name), "expected.counts."+name, "unknown field, expected one of: %s", strings.Join(CountNames, ", "))
	}
	var phaseNames []string
	for _, phase := range v.Timeline.Phases {
		phaseNames = append(phaseNames, phase.Name)
	}
	names := map[string]bool{}
	for index, phase := range v.Expected.Phases {
		field := fmt.Sprintf("expected.phases[%d].phase", index)
		requireOneOf(v, field, phase.Phase, phaseNames...)
		v.requireUnique(field, phase.Phase, names)
	}
}
