package directory

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A transferred session keeps the ingress address of its first holder, so that address stays in use after
// the holder's end. Each control node derives the uses from the gateways' reports, and stores none: a gateway
// repeats them, and a node that has just started counts every quarantine from the beginning.
// See journal/address-retention.md.

// maxReportSilence is the time without a report after which a gateway may have adopted sessions unnoticed.
// It exceeds the time until a crashed gateway's verdict, so that a crash loop retains no address.
const maxReportSilence = 10 * time.Second

// AddressReport is a gateway's list of the foreign addresses that its sessions had at BuiltAt.
type AddressReport struct {
	BuiltAt   time.Time
	Addresses []netip.Addr
}

// addressUse is what a Janitor knows about an address that is leased, retained or in quarantine.
type addressUse struct {
	// lastUse is not earlier than the end of the last use, unless isUsed is set.
	lastUse time.Time
	isUsed  bool
	// retainers names the gateways that have, or may have, transferred sessions with the address.
	retainers []string
}

func (use *addressUse) addRetainer(name string, now time.Time) {
	use.isUsed, use.lastUse, use.retainers = true, now, append(use.retainers, name)
}

func hasStopped(gateway *ovgatev1.StoredGateway) bool {
	return gateway.Verdict != nil && !MayStillRelay(gateway)
}

// ObserveAddresses determines the addresses in use. It precedes each FindExpired. reports has the latest one of each gateway, if any.
func (janitor *Janitor) ObserveAddresses(state *State, reports map[model.IncarnationID]AddressReport, now time.Time) {
	uses := map[netip.Addr]*addressUse{}
	getUse := func(address netip.Addr) *addressUse {
		if uses[address] == nil {
			uses[address] = &addressUse{lastUse: now}
			if previous := janitor.uses[address]; previous != nil && !previous.isUsed {
				uses[address].lastUse = previous.lastUse
			}
		}
		return uses[address]
	}
	for address, previous := range janitor.uses {
		if previous.isUsed || now.Sub(previous.lastUse) < janitor.quarantine {
			getUse(address)
		}
	}
	latestReports := map[model.IncarnationID]AddressReport{}
	for incarnation, gateway := range state.Gateways {
		if gateway.Released {
			continue
		}
		if use := getUse(getIngressAddress(gateway)); !hasStopped(gateway) {
			use.isUsed, use.lastUse = true, now
		}
		if hasStopped(gateway) || !gateway.Registration.AdoptsSessions {
			continue
		}
		// The last report outlasts both a silence and a verdict. Before the first, the silence counts from the first observation.
		report, isKnown := janitor.reports[incarnation]
		if latest, ok := reports[incarnation]; ok {
			report = latest
		} else if !isKnown {
			report.BuiltAt = now
		}
		latestReports[incarnation] = report
		for _, address := range report.Addresses {
			getUse(address).addRetainer(gateway.Registration.Name, now)
		}
	}
	// A report denies only the addresses whose last use preceded it. The margin covers a session that
	// has passed through another gateway between two of that one's reports.
	silence := min(maxReportSilence, janitor.quarantine/2)
	for incarnation, report := range latestReports {
		if now.Sub(report.BuiltAt) <= silence {
			continue
		}
		gateway := state.Gateways[incarnation]
		for address, use := range uses {
			if address != getIngressAddress(gateway) && report.BuiltAt.Sub(use.lastUse) < silence {
				use.addRetainer(gateway.Registration.Name, now)
			}
		}
	}
	janitor.uses, janitor.reports = uses, latestReports
}

// ListRetainers returns the sorted names of the gateways that have, or may have, transferred sessions, by address.
func (janitor *Janitor) ListRetainers() map[netip.Addr][]string {
	retainers := map[netip.Addr][]string{}
	for address, use := range janitor.uses {
		if len(use.retainers) > 0 {
			retainers[address] = slices.Compact(slices.Sorted(slices.Values(use.retainers)))
		}
	}
	return retainers
}

// ListReservedAddresses returns the addresses that are in use or in quarantine, also if the store has lost their leases.
func (janitor *Janitor) ListReservedAddresses(now time.Time) []netip.Addr {
	return slices.DeleteFunc(slices.Collect(maps.Keys(janitor.uses)), func(address netip.Addr) bool {
		use := janitor.uses[address]
		return !use.isUsed && now.Sub(use.lastUse) >= janitor.quarantine
	})
}

func (janitor *Janitor) isRetained(gateway *ovgatev1.StoredGateway) bool {
	use := janitor.uses[getIngressAddress(gateway)]
	return use != nil && len(use.retainers) > 0 && !gateway.Released
}
