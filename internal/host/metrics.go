package host

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

type metrics struct {
	updates, events *prometheus.CounterVec
	stateErrors     prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, agent *Agent) *metrics {
	factory := promauto.With(registerer)
	addTableGauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			agent.mutex.Lock()
			defer agent.mutex.Unlock()
			return float64(read())
		})
	}
	addTableGauge("location_records", "VMs that run here, have left, are expected or were deleted recently.", func() int { return len(agent.table.ListEntries()) })
	addTableGauge("unreported_locations", "Locations that the control plane has not confirmed.", func() int { return len(agent.table.ListReports()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "awaited_gateways", Help: "Gateways that have not acknowledged the departure of a VM."},
		func() float64 { return float64(len(agent.buildStatus().AwaitedGateways)) })
	return &metrics{
		updates:     factory.NewCounterVec(prometheus.CounterOpts{Name: "location_updates_total", Help: "Location updates sent to gateways, by cause."}, []string{"cause"}),
		events:      factory.NewCounterVec(prometheus.CounterOpts{Name: "events_total", Help: "The hypervisor's events, by result."}, []string{"event", "result"}),
		stateErrors: factory.NewCounter(prometheus.CounterOpts{Name: "state_write_errors_total", Help: "Failed writes of the state file or of a deletion file."}),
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
