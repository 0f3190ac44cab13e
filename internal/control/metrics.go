package control

import (
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
)

var (
	quorumMetric     = prometheus.NewDesc("ovgate_control_quorum", "1 if this node has confirmed store quorum within 5 s.", nil, nil)
	subscriberMetric = prometheus.NewDesc("ovgate_control_feed_subscribers", "Open feed streams.", nil, nil)
	recordMetric     = prometheus.NewDesc("ovgate_control_records", "Records in the directory.", []string{"kind"}, nil)
	storeMetric      = prometheus.NewDesc("ovgate_control_store_used_bytes", "Size of the embedded store's database without its free pages. It is 0 while the store is not open, and with external etcd.", nil, nil)
	leaseMetric      = prometheus.NewDesc("ovgate_control_ingress_leases", "Ingress addresses by state: held or quarantine.", []string{"state"}, nil)
	gatewayMetric    = prometheus.NewDesc("ovgate_control_gateways", "Live gateway incarnations by state.", []string{"state"}, nil)
	lostMetric       = prometheus.NewDesc("ovgate_control_lost_gateways", "Gateway incarnations that were declared dead within the ingress quarantine, without those that retired.", nil, nil)
	misplacedMetric  = prometheus.NewDesc("ovgate_control_misplaced_vms", "VMs that their recorded host does not have, or that another host has attached without a grant.", nil, nil)
	coverageMetric   = prometheus.NewDesc("ovgate_control_vms", "VMs by the ready gateways that hear their host: full, partial, none or no_host.", []string{"coverage"}, nil)
)

// stateCollector derives the gauges from the node's state at each scrape.
type stateCollector struct{ *node }

func (collector stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(collector, descriptions)
}

// isRecentlyLost reports whether a gateway whose lease is not released has crashed, and recently so. Transferred
// sessions can retain a lease for weeks.
func isRecentlyLost(gateway *ovgatev1.StoredGateway, quarantine time.Duration) bool {
	// The verdict was verified before it was stored.
	verdict := &ovgatev1.Verdict{}
	if proto.Unmarshal(gateway.Verdict.Payload, verdict) != nil || verdict.Retired {
		return false
	}
	return directory.MayStillRelay(gateway) || verdict.IssuedUnix == 0 || time.Since(time.Unix(verdict.IssuedUnix, 0)) < quarantine+time.Minute
}

func (collector stateCollector) Collect(metrics chan<- prometheus.Metric) {
	var recordCounts, coverageCounts map[string]int
	var lostCount, misplacedCount int
	leaseCounts := map[string]int{"held": 0, "retained": 0, "quarantine": 0}
	retainers := collector.listRetainers()
	gatewayCounts := map[string]int{"starting": 0, "ready": 0, "draining": 0, "drained": 0, "unavailable": 0}
	collector.mirror.Read(func(state *directory.State) {
		recordCounts = map[string]int{
			"tenant": len(state.Tenants), "overlay": len(state.Overlays), "token": len(state.Tokens), "vm": len(state.VMs),
			"tombstone": len(state.Tombstones), "service": len(state.Services), "host": len(state.Hosts), "gateway": len(state.Gateways),
		}
		for _, gateway := range state.Gateways {
			if gateway.Verdict == nil {
				leaseCounts["held"]++
			} else if !gateway.Released {
				leaseState := "quarantine"
				if address, _ := netip.ParseAddr(gateway.Registration.IngressAddress); retainers[address] != nil {
					leaseState = "retained"
				}
				leaseCounts[leaseState]++
				if isRecentlyLost(gateway, collector.config.IngressQuarantine) {
					lostCount++
				}
			}
		}
		var readyGateways []broker.Gateway
		for _, gateway := range collector.fleet.ListGateways(state) {
			gatewayState := gateway.GetState(time.Now())
			gatewayCounts[gatewayState]++
			if gatewayState == "ready" {
				readyGateways = append(readyGateways, gateway)
			}
		}
		coverageCounts = countVMsByCoverage(state, readyGateways)
		misplacedCount = collector.inventory.CountMisplacedVMs(state)
	})
	for description, counts := range map[*prometheus.Desc]map[string]int{recordMetric: recordCounts, leaseMetric: leaseCounts, gatewayMetric: gatewayCounts, coverageMetric: coverageCounts} {
		for label, count := range counts {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count), label)
		}
	}
	metrics <- prometheus.MustNewConstMetric(lostMetric, prometheus.GaugeValue, float64(lostCount))
	metrics <- prometheus.MustNewConstMetric(misplacedMetric, prometheus.GaugeValue, float64(misplacedCount))
	hasQuorum := 0.0
	if _, err := collector.mirror.CheckQuorum(); err == nil {
		hasQuorum = 1
	}
	metrics <- prometheus.MustNewConstMetric(quorumMetric, prometheus.GaugeValue, hasQuorum)
	var usedBytes int64
	if openStore := collector.openStore.Load(); openStore != nil {
		usedBytes = openStore.GetUsedBytes()
	}
	metrics <- prometheus.MustNewConstMetric(storeMetric, prometheus.GaugeValue, float64(usedBytes))
	metrics <- prometheus.MustNewConstMetric(subscriberMetric, prometheus.GaugeValue, float64(collector.hub.CountSubscribers()))
}

func countVMsByCoverage(state *directory.State, readyGateways []broker.Gateway) map[string]int {
	gatewayCounts := map[string]int{} // by host
	for _, gateway := range readyGateways {
		for host := range gateway.HeardHosts {
			gatewayCounts[host]++
		}
	}
	counts := map[string]int{"full": 0, "partial": 0, "none": 0, "no_host": 0}
	for _, vm := range state.VMs {
		switch host := vm.Location.Host; {
		case host == "":
			counts["no_host"]++
		case gatewayCounts[host] == 0:
			counts["none"]++
		case gatewayCounts[host] < len(readyGateways):
			counts["partial"]++
		default:
			counts["full"]++
		}
	}
	return counts
}

// newReasonCounter registers a counter with the label "reason", and returns the function that increments it.
func (n *node) newReasonCounter(name, help string) func(reason string) {
	counter := promauto.With(n.registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"reason"})
	return func(reason string) { counter.WithLabelValues(reason).Inc() }
}
