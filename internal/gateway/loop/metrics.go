package loop

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are shared by all loops and incarnations of a process.
type Metrics struct {
	bytesToGuests, bytesToClients      prometheus.Counter
	packetsToGuests, packetsFromGuests prometheus.Counter
	retransmissionTimeouts, pathProbes prometheus.Counter
	rateLimits                         prometheus.Counter
	drops                              *prometheus.CounterVec
	stall, guestPacingDelay            prometheus.Histogram
}

// NewMetrics registers the metrics of the data path.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	bytes := factory.NewCounterVec(prometheus.CounterOpts{Name: "ovgate_gateway_bytes_total", Help: "Relayed payload bytes."}, []string{"direction"})
	packets := factory.NewCounterVec(prometheus.CounterOpts{Name: "ovgate_gateway_packets_total", Help: "Tunnel data packets."}, []string{"direction"})
	return &Metrics{
		bytesToGuests:     bytes.WithLabelValues("to_guest"),
		bytesToClients:    bytes.WithLabelValues("to_client"),
		packetsToGuests:   packets.WithLabelValues("to_guest"),
		packetsFromGuests: packets.WithLabelValues("from_guest"),
		retransmissionTimeouts: factory.NewCounter(prometheus.CounterOpts{
			Name: "ovgate_gateway_retransmission_timeouts_total",
			Help: "Expiries of the retransmission timer toward guests.",
		}),
		pathProbes: factory.NewCounter(prometheus.CounterOpts{Name: "ovgate_gateway_path_probes_total", Help: "Requests for a host agent's receipt."}),
		rateLimits: factory.NewCounter(prometheus.CounterOpts{Name: "ovgate_gateway_rate_limits_total", Help: "Messages that limit a VM after an overflow of a tunnel socket."}),
		drops:      factory.NewCounterVec(prometheus.CounterOpts{Name: "ovgate_gateway_dropped_packets_total", Help: "Dropped tunnel datagrams."}, []string{"reason"}),
		stall: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "ovgate_gateway_stall_seconds",
			Help:    "Time from learning of a resume until the guest acknowledges a session's held bytes.",
			Buckets: []float64{0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5},
		}),
		guestPacingDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "ovgate_gateway_guest_pacing_delay_seconds",
			Help:    "Delays of at least 0.1 s by a Linux guest's pacing timer, as its TCP timestamps show them.",
			Buckets: []float64{0.2, 0.5, 1, 2, 5, 10, 20, 50},
		}),
	}
}

// CountDrop records one dropped datagram.
func (metrics *Metrics) CountDrop(reason string) { metrics.drops.WithLabelValues(reason).Inc() }

// counters collects one iteration's counts, to keep shared cache lines out of the packet path.
type counters struct {
	bytesToGuests, bytesToClients      int
	packetsToGuests, packetsFromGuests int
	pathProbes                         int
}

func (c *counters) getByteCount() int { return c.bytesToGuests + c.bytesToClients }

func (c *counters) publishCounts(metrics *Metrics) {
	add := func(counter prometheus.Counter, count int) {
		if count > 0 {
			counter.Add(float64(count))
		}
	}
	add(metrics.bytesToGuests, c.bytesToGuests)
	add(metrics.bytesToClients, c.bytesToClients)
	add(metrics.packetsToGuests, c.packetsToGuests)
	add(metrics.packetsFromGuests, c.packetsFromGuests)
	add(metrics.pathProbes, c.pathProbes)
	*c = counters{}
}
