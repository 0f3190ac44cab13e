package datapath

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/fastpath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

type metrics struct {
	inbound, outbound, forwarded     trafficCounter
	fastPackets                      *prometheus.CounterVec
	drops, claims                    *prometheus.CounterVec
	tickles, resets, retransmissions prometheus.Counter
}

type trafficCounter struct{ packets, bytes prometheus.Counter }

func (counter trafficCounter) countTraffic(packetCount, byteCount int) {
	counter.packets.Add(float64(packetCount))
	counter.bytes.Add(float64(byteCount))
}

func newMetrics(plane *Plane) *metrics {
	factory := promauto.With(plane.Registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	// addGauge reads its value under Plane.mutex.
	addGauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			plane.mutex.Lock()
			defer plane.mutex.Unlock()
			return float64(read())
		})
	}
	addGauge("running_vms", "VMs that run on this host.", func() int { return len(plane.attachments) })
	addGauge("buffered_bytes", "Memory of the packets that wait for a resume.", func() int { return plane.buffers.size })
	addGauge("buffered_bytes_peak", "The maximum of ovgate_host_buffered_bytes since the start.", func() int { return plane.buffers.peakSize })
	addGauge("reduced_mtu_paths", "Paths from gateways' event loops whose MTU is below --mtu.", plane.countReducedPaths)
	addGauge("connections", "Tracked guest connections, including recently closed ones.", func() (count int) {
		for _, attached := range plane.attachments {
			count += attached.GetConnectionCount()
		}
		return count
	})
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
		fastPackets:     newCounters("fast_path_packets_total", "The part of ovgate_host_packets_total that the kernel has carried.", "direction"),
		drops:           newCounters("dropped_packets_total", "Dropped packets, by reason.", "reason"),
		claims:          newCounters("session_claims_total", "Gateways' claims on guest connections, by outcome.", "outcome"),
		tickles:         newCounters("tickle_acks_total", "Tickle ACKs sent to guests.").WithLabelValues(),
		resets:          newCounters("resets_total", "Resets sent to guests for dead gateways.").WithLabelValues(),
		retransmissions: newCounters("retransmitted_packets_total", "Segments that the agent retransmitted for its guests.").WithLabelValues(),
	}
}

func (m *metrics) countFastPathTraffic(toGuest, fromGuest fastpath.Traffic) {
	m.inbound.countTraffic(toGuest.PacketCount, toGuest.ByteCount)
	m.outbound.countTraffic(fromGuest.PacketCount, fromGuest.ByteCount)
	m.fastPackets.WithLabelValues("to_guest").Add(float64(toGuest.PacketCount))
	m.fastPackets.WithLabelValues("from_guest").Add(float64(fromGuest.PacketCount))
}

func (m *metrics) countClaim(outcome model.ClaimOutcome) {
	m.claims.WithLabelValues(strings.ToLower(strings.TrimPrefix(ovgatev1.ClaimOutcome(outcome).String(), "CLAIM_OUTCOME_"))).Inc()
}

// CountDrops records count dropped datagrams or frames.
func (plane *Plane) CountDrops(reason string, count int) {
	if count > 0 {
		plane.metrics.drops.WithLabelValues(reason).Add(float64(count))
	}
}
