package daemon

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ovgate/ovgate/internal/net/admission"
)

// maxMonitoringConnectionCount keeps the monitoring listener from taking the descriptors of the others.
const maxMonitoringConnectionCount = 64

// NewRegistry returns a metrics registry with the Go runtime and process collectors, and the
// expiry of the node's current certificate.
func NewRegistry(getCertificateExpiry func() time.Time) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "ovgate_certificate_expiry_timestamp_seconds", Help: "The end of the node certificate's validity."},
		func() float64 { return float64(getCertificateExpiry().Unix()) }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "ovgate_lost_log_records_total", Help: "Log records dropped because stderr was blocked or closed."}, GetLostLogRecordCount))
	return registry
}

// StartMonitoring serves /healthz, /readyz, /metrics and CPU and memory profiles at address, until
// the caller closes the server. checkReady returns the reason why the daemon is not ready, or nil.
// The server's Addr is the bound address.
func StartMonitoring(address string, registry *prometheus.Registry, checkReady func() error) (*http.Server, error) {
	listener, err := ListenForMonitoring(address)
	if err != nil {
		return nil, err
	}
	server := NewMonitoring(registry, checkReady)
	ServeMonitoring(server, listener)
	return server, nil
}

// ListenForMonitoring is the first step of StartMonitoring.
func ListenForMonitoring(address string) (*net.TCPListener, error) {
	listener, err := net.Listen("tcp", cmp.Or(address, "127.0.0.1:0"))
	if err != nil {
		return nil, WrapSettingError("metrics-listen", err)
	}
	return listener.(*net.TCPListener), nil
}

// NewMonitoring returns the server of StartMonitoring without a listener.
func NewMonitoring(registry *prometheus.Registry, checkReady func() error) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
}

// ServeMonitoring serves on listener until server is closed.
func ServeMonitoring(server *http.Server, listener net.Listener) {
	server.Addr = listener.Addr().String()
	go func() {
		_ = server.Serve(admission.LimitConnections(listener, maxMonitoringConnectionCount))
	}()
}
