package gateway

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

type metrics struct {
	relay            *loop.Metrics
	refusals, closes *prometheus.CounterVec
	reattachments    *prometheus.CounterVec
	transfers        *prometheus.CounterVec
	failovers        *prometheus.CounterVec
	synFloods        prometheus.Counter
	healthChecks     prometheus.Counter
	resumptions      prometheus.Counter
	loopDelay        prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, current *atomic.Pointer[incarnation]) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, read func(*incarnation) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ovgate_gateway_" + name, Help: help}, func() float64 {
			if inc := current.Load(); inc != nil {
				return read(inc)
			}
			return 0
		})
	}
	addGauge("sessions", "Open sessions.", func(inc *incarnation) float64 { return float64(inc.gate.getStatus().sessionCount) })
	addGauge("session_capacity", "The most sessions that the process accepts.", func(inc *incarnation) float64 { return float64(inc.gate.capacity) })
	addGauge("stalled_sessions", "Sessions whose VM is paused or whose host is silent.", func(inc *incarnation) float64 { return float64(inc.stalledCount.Load()) })
	addGauge("overloaded", "1 while the process refuses sessions because of its event loops' delay.", func(inc *incarnation) float64 {
		if inc.gate.getStatus().isRefusing() {
			return 1
		}
		return 0
	})
	addGauge("degraded", "1 while the process moves its sessions because its network is far worse than that of the others.", func(inc *incarnation) float64 {
		if inc.degradation.getStatus().Reason != "" {
			return 1
		}
		return 0
	})
	addGauge("underlay_loss_ratio", "Share of the recent probes to other nodes without a timely answer.", func(inc *incarnation) float64 { return float64(inc.degradation.getSample().UnderlayLossPercent) / 100 })
	addGauge("client_loss_ratio", "Share of retransmissions in a sample of the recent segments to clients.", func(inc *incarnation) float64 { return float64(inc.degradation.getSample().ClientLossPercent) / 100 })
	addGauge("congestion_rate", "Recent receipts a second that showed a congested path to a host.", func(inc *incarnation) float64 { return float64(inc.congestionRate.Load()) })
	addGauge("heard_hosts", "Hosts that answer heartbeats.", func(inc *incarnation) float64 { return float64(len(inc.peers.heardHosts.Load().names)) })
	addGauge("feed_lag_seconds", "Age of the oldest gap or backlog in the directory feed.", func(inc *incarnation) float64 { return inc.subscription.Lag().Seconds() })
	newCounterOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "ovgate_gateway_" + name + "_total", Help: help}
	}
	factory.NewCounterFunc(newCounterOptions("send_errors", "Tunnel messages that the kernel refused to send."), func() float64 { return float64(tunnel.GetSendErrorCount()) })
	factory.NewCounterFunc(newCounterOptions("lost_audit_records", "Log records, audit records among them, dropped because stderr was blocked or closed."), daemon.GetLostLogRecordCount)
	closes := factory.NewCounterVec(newCounterOptions("closed_sessions", "Ended sessions."), []string{"reason"})
	// An alert on the increase of this series needs a sample from before the first event.
	closes.WithLabelValues("host_timeout")
	reattachments := factory.NewCounterVec(newCounterOptions("reattachments", "Client connections that asked to continue a session."), []string{"result"})
	transfers := factory.NewCounterVec(newCounterOptions("transfers", "Attempts to move a session to or from another gateway."), []string{"result"})
	failovers := factory.NewCounterVec(newCounterOptions("failovers", "Client connections that asked to recover a session of a lost gateway."), []string{"result"})
	// The rates of these series need one too.
	failovers.WithLabelValues("recovered")
	transfers.WithLabelValues(string(loop.TransferCommitted))
	reattachments.WithLabelValues("accepted")
	return &metrics{
		relay:         loop.NewMetrics(registerer),
		refusals:      factory.NewCounterVec(newCounterOptions("refusals", "Client connections that did not become sessions."), []string{"reason"}),
		closes:        closes,
		reattachments: reattachments,
		transfers:     transfers,
		healthChecks:  factory.NewCounter(newCounterOptions("health_checks", "Health checks of published services' backends that this process has started.")),
		failovers:     failovers,
		synFloods:     factory.NewCounter(newCounterOptions("syn_floods", "Periods of 20 s in which a SYN flood made public connections complete their handshake before replication.")),
		resumptions:   factory.NewCounter(newCounterOptions("resumed_handshakes", "Client connections that resumed a TLS session of a lost gateway.")),
		loopDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "ovgate_gateway_loop_delay_seconds",
			Help:    "Time for which input waits for an event loop, sampled 10 times a second for each loop.",
			Buckets: []float64{0.001, 0.005, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2},
		}),
	}
}
