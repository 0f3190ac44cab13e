package control

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ovgate/ovgate/internal/control/directory"
)

var (
	quorumMetric     = prometheus.NewDesc("ovgate_control_quorum", "1 if this node has confirmed store quorum within 5 s.", nil, nil)
	subscriberMetric = prometheus.NewDesc("ovgate_control_feed_subscribers", "Open feed streams.", nil, nil)
	recordMetric     = prometheus.NewDesc("ovgate_control_records", "Records in the directory.", []string{"kind"}, nil)
	leaseMetric      = prometheus.NewDesc("ovgate_control_ingress_leases", "Ingress addresses by state: held or quarantine.", []string{"state"}, nil)
	gatewayMetric    = prometheus.NewDesc("ovgate_control_gateways", "Live gateway incarnations by state.", []string{"state"}, nil)
	hostMetric       = prometheus.NewDesc("ovgate_control_hosts", "Hosts by how many ready gateways hear them: full, partial or none.", []string{"coverage"}, nil)
)

// stateCollector derives the gauges from the node's state at each scrape.
type stateCollector struct{ *node }

func (collector stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(collector, descriptions)
}

func (collector stateCollector) Collect(metrics chan<- prometheus.Metric) {
	var recordCounts map[string]int
	leaseCounts := map[string]int{"held": 0, "quarantine": 0}
	gatewayCounts := map[string]int{"starting": 0, "ready": 0, "draining": 0, "drained": 0, "unavailable": 0}
	hostCounts := map[string]int{"full": 0, "partial": 0, "none": 0}
	collector.mirror.Read(func(state *directory.State) {
		recordCounts = map[string]int{
			"tenant": len(state.Tenants), "overlay": len(state.Overlays), "token": len(state.Tokens), "vm": len(state.VMs),
			"tombstone": len(state.Tombstones), "service": len(state.Services), "host": len(state.Hosts), "gateway": len(state.Gateways),
		}
		for _, gateway := range state.Gateways {
			if gateway.Verdict == nil {
				leaseCounts["held"]++
			} else if !gateway.Released {
				leaseCounts["quarantine"]++
			}
		}
		hearerCounts := map[string]int{}
		for _, gateway := range collector.fleet.ListGateways(state) {
			gatewayState := gateway.GetState(time.Now())
			gatewayCounts[gatewayState]++
			if gatewayState == "ready" {
				for host := range gateway.HeardHosts {
					hearerCounts[host]++
				}
			}
		}
		for host := range state.Hosts {
			switch hearerCounts[host] {
			case 0:
				hostCounts["none"]++
			case gatewayCounts["ready"]:
				hostCounts["full"]++
			default:
				hostCounts["partial"]++
			}
		}
	})
	for description, counts := range map[*prometheus.Desc]map[string]int{recordMetric: recordCounts, leaseMetric: leaseCounts, gatewayMetric: gatewayCounts, hostMetric: hostCounts} {
		for label, count := range counts {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count), label)
		}
	}
	hasQuorum := 0.0
	if _, err := collector.mirror.CheckQuorum(); err == nil {
		hasQuorum = 1
	}
	metrics <- prometheus.MustNewConstMetric(quorumMetric, prometheus.GaugeValue, hasQuorum)
	metrics <- prometheus.MustNewConstMetric(subscriberMetric, prometheus.GaugeValue, float64(collector.hub.CountSubscribers()))
}

// newReasonCounter registers a counter with the label "reason", and returns the function that increments it.
func (n *node) newReasonCounter(name, help string) func(reason string) {
	counter := promauto.With(n.registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"reason"})
	return func(reason string) { counter.WithLabelValues(reason).Inc() }
}
