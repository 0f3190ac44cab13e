package host

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/tunnel"
)

type metrics struct {
	inbound, outbound, forwarded trafficCounter
	drops, updates, events       *prometheus.CounterVec
	tickles, resets, stateErrors prometheus.Counter
	retransmissions              prometheus.Counter
}

type trafficCounter struct{ packets, bytes prometheus.Counter }

func (counter trafficCounter) countTraffic(packetCount, byteCount int) {
	counter.packets.Add(float64(packetCount))
	counter.bytes.Add(float64(byteCount))
}

func newMetrics(registry *prometheus.Registry, agent *Agent) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("ovgate_host_", registry))
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	// addGauge reads its value under Agent.mutex.
	addGauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			agent.mutex.Lock()
			defer agent.mutex.Unlock()
			return float64(read())
		})
	}
	addGauge("running_vms", "VMs that run on this host.", func() int { return len(agent.attachments) })
	addGauge("location_records", "VMs that run here, have left, are expected or were deleted recently.", func() int { return len(agent.table.ListEntries()) })
	addGauge("unreported_locations", "Locations that the control plane has not confirmed.", func() int { return len(agent.table.ListReports()) })
	addGauge("buffered_bytes", "Memory of the packets that wait for a resume.", func() int { return agent.buffers.size })
	addGauge("buffered_bytes_peak", "The maximum of ovgate_host_buffered_bytes since the start.", func() int { return agent.buffers.peakSize })
	addGauge("reduced_mtu_paths", "Paths from gateways' event loops whose MTU is below --mtu.", agent.countReducedPaths)
	addGauge("connections", "Tracked guest connections, including recently closed ones.", func() (count int) {
		for _, attached := range agent.attachments {
			count += attached.getConnectionCount()
		}
		return count
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "awaited_gateways", Help: "Gateways that have not acknowledged the departure of a VM."},
		func() float64 { return float64(len(agent.buildStatus().AwaitedGateways)) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "send_errors_total", Help: "Tunnel messages that the kernel refused to send."},
		func() float64 { return float64(tunnel.GetSendErrorCount()) })

	packets := newCounters("packets_total", "Data packets, by direction.", "direction")
	bytes := newCounters("bytes_total", "Bytes of inner IP packets, by direction.", "direction")
	newTrafficCounter := func(direction string) trafficCounter {
		return trafficCounter{packets.WithLabelValues(direction), bytes.WithLabelValues(direction)}
	}
	return &metrics{
		inbound:         newTrafficCounter("to_guest"),
		outbound:        newTrafficCounter("from_guest"),
		forwarded:       newTrafficCounter("forwarded"),
		drops:           newCounters("dropped_packets_total", "Dropped packets, by reason.", "reason"),
		updates:         newCounters("location_updates_total", "Location updates sent to gateways, by cause.", "cause"),
		events:          newCounters("events_total", "The hypervisor's events, by result.", "event", "result"),
		tickles:         newCounters("tickle_acks_total", "Tickle ACKs sent to guests.").WithLabelValues(),
		resets:          newCounters("resets_total", "Resets sent to guests for dead gateways.").WithLabelValues(),
		retransmissions: newCounters("retransmitted_packets_total", "Segments that the agent retransmitted for its guests.").WithLabelValues(),
		stateErrors:     newCounters("state_write_errors_total", "Failed writes of the state file or of a deletion file.").WithLabelValues(),
	}
}

func (metrics *metrics) countDrops(reason string, count int) {
	if count > 0 {
		metrics.drops.WithLabelValues(reason).Add(float64(count))
	}
}

func (metrics *metrics) countUpdate(cause ovgatev1.LocationCause) {
	metrics.updates.WithLabelValues(strings.ToLower(strings.TrimPrefix(cause.String(), "LOCATION_CAUSE_"))).Inc()
}

func (metrics *metrics) countEvent(event string, err error) {
	result := "ok"
	if err != nil {
		result = "refused"
	}
	metrics.events.WithLabelValues(event, result).Inc()
}
