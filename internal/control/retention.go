package control

import (
	"net/netip"
	"time"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// listAddressReports returns the foreign addresses in each live gateway's latest report.
func (n *node) listAddressReports(state *directory.State) map[model.IncarnationID]directory.AddressReport {
	reports := map[model.IncarnationID]directory.AddressReport{}
	for _, gateway := range n.fleet.ListGateways(state) {
		if gateway.Report == nil {
			continue
		}
		report := directory.AddressReport{BuiltAt: gateway.GetReportTime()}
		for _, encoded := range gateway.Report.ForeignAddresses {
			if address, ok := netip.AddrFromSlice(encoded); ok {
				report.Addresses = append(report.Addresses, address)
			}
		}
		reports[model.IncarnationID(gateway.Record.Registration.Incarnation)] = report
	}
	return reports
}

// observeAddressesLocked brings the janitor up to date, since a report may have arrived after its last run.
func (n *node) observeAddressesLocked() {
	n.mirror.Read(func(state *directory.State) {
		n.janitor.ObserveAddresses(state, n.listAddressReports(state), time.Now())
	})
}

func (n *node) listReservedAddresses() []netip.Addr {
	n.janitorMutex.Lock()
	defer n.janitorMutex.Unlock()
	n.observeAddressesLocked()
	return n.janitor.ListReservedAddresses(time.Now())
}

func (n *node) listRetainers() map[netip.Addr][]string {
	n.janitorMutex.Lock()
	defer n.janitorMutex.Unlock()
	n.observeAddressesLocked()
	return n.janitor.ListRetainers()
}
