package runner

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/usage"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	residentSampleInterval = 250 * time.Millisecond
	// A socket sample walks every socket of the machine, so it is less frequent.
	socketSampleInterval = 2 * time.Second
	leaseSampleInterval  = time.Second

	hostBufferMetric = "ovgate_host_buffered_bytes_peak"
	// clientRole names the client worker processes in the report.
	clientRole cluster.Role = "client"
)

// monitor samples the resource use of a run.
type monitor struct {
	cluster          *cluster.Cluster
	clientPIDs       []int
	gatewayAddresses map[netip.Addr]bool
	meters           map[cluster.Role]*usage.Meter
	metricsClient    http.Client

	baselineCPUSeconds   map[cluster.Role]float64
	baselineMemory       gatewayMemory
	baselineUDPDropCount float64

	mutex               sync.Mutex
	latestMemory        gatewayMemory
	peakMemory          gatewayMemory
	peakAddressCount    int
	peakHostBufferBytes float64
	leases              []checker.AddressLease
	// err is the first failure of a sample on which a limit depends.
	err error
}

// gatewayMemory is the memory of all gateway processes at one time.
type gatewayMemory struct {
	residentBytes int64
	sockets       usage.SocketMemory
}

func (memory gatewayMemory) getTotalBytes() int64 {
	return memory.residentBytes + memory.sockets.GetTotalBytes()
}

func newMonitor(c *cluster.Cluster, clientPIDs []int) *monitor {
	m := &monitor{
		cluster: c, clientPIDs: clientPIDs, gatewayAddresses: map[netip.Addr]bool{}, baselineCPUSeconds: map[cluster.Role]float64{},
		meters:        map[cluster.Role]*usage.Meter{cluster.RoleControl: {}, cluster.RoleGateway: {}, cluster.RoleHost: {}, clientRole: {}},
		metricsClient: http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
	}
	for _, node := range c.Nodes(cluster.RoleGateway) {
		m.gatewayAddresses[node.Address] = c.IsLocal(node.Name)
	}
	return m
}

// recordBaseline takes the samples before ramp-up, which the report subtracts.
func (m *monitor) recordBaseline() (err error) {
	m.sampleAllProcesses()
	for role, meter := range m.meters {
		m.baselineCPUSeconds[role] = meter.GetCPUSeconds()
	}
	m.sampleSocketMemory()
	m.sampleResidentMemory()
	m.baselineMemory = m.latestMemory
	m.baselineUDPDropCount, err = usage.ReadUDPDropCount()
	return cmp.Or(m.err, err)
}

// run samples until ctx ends.
func (m *monitor) run(ctx context.Context, samplesLeases bool) {
	var samplers sync.WaitGroup
	repeat := func(interval time.Duration, sample func()) {
		samplers.Go(func() {
			for sample(); wait.Sleep(ctx, interval); {
				sample()
			}
		})
	}
	repeat(residentSampleInterval, m.sampleResidentMemory)
	if len(m.cluster.LocalNames(cluster.RoleGateway)) > 0 {
		repeat(socketSampleInterval, m.sampleSocketMemory)
	}
	if samplesLeases {
		repeat(leaseSampleInterval, func() { m.sampleLeases(ctx) })
	}
	samplers.Wait()
}

// sampleNodes records the CPU time of nodes, which must happen before they are killed, and returns their resident memory.
func (m *monitor) sampleNodes(names ...string) (residentBytes int64) {
	processes, err := m.cluster.Processes(names...)
	for _, process := range processes {
		residentBytes += m.meters[process.Role].Sample([]int{process.PID})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.err = cmp.Or(m.err, err)
	return residentBytes
}

func (m *monitor) sampleAllProcesses() {
	m.sampleNodes(m.cluster.Names()...)
	m.meters[clientRole].Sample(m.clientPIDs)
}

func (m *monitor) sampleResidentMemory() {
	residentBytes := m.sampleNodes(m.cluster.Names(cluster.RoleGateway)...)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latestMemory.residentBytes = residentBytes
	if m.latestMemory.getTotalBytes() > m.peakMemory.getTotalBytes() {
		m.peakMemory = m.latestMemory
	}
}

func (m *monitor) sampleSocketMemory() {
	sockets, err := usage.ReadSocketMemory(m.gatewayAddresses)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latestMemory.sockets, m.err = sockets, cmp.Or(m.err, err)
}

// sampleLeases records nothing while the control plane is unavailable, when no lease changes either.
func (m *monitor) sampleLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	response, _ := m.cluster.Admin().ListLeases(ctx, &ovgatev1.ListLeasesRequest{})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.peakAddressCount = max(m.peakAddressCount, len(response.GetLeases()))
	for _, lease := range response.GetLeases() {
		// The store has lost that lease, and only sessions retain its address.
		if lease.Incarnation == "" {
			continue
		}
		address, addressErr := netip.ParseAddr(lease.Address)
		incarnation, incarnationErr := strconv.ParseUint(lease.Incarnation, 16, 64)
		m.err = cmp.Or(m.err, addressErr, incarnationErr)
		m.leases = append(m.leases, checker.AddressLease{Address: address, Incarnation: incarnation, Time: monotime.Now()})
	}
}

// sampleHostBuffers reads the high-water mark of a host's migration buffers, if the host answers in time.
func (m *monitor) sampleHostBuffers(ctx context.Context, name string) {
	processes, err := m.cluster.Processes(name)
	if err != nil || len(processes) == 0 {
		return
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, processes[0].MetricsURL, nil)
	if err != nil {
		return
	}
	response, err := m.metricsClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, metric := range families[hostBufferMetric].GetMetric() {
		m.peakHostBufferBytes = max(m.peakHostBufferBytes, metric.GetGauge().GetValue())
	}
}

// summarizeFigures returns the figures by their names in the report. Call it after run has returned.
func (m *monitor) summarizeFigures() (map[string]float64, error) {
	const mebibyte = 1 << 20
	m.sampleAllProcesses()
	dropCount, err := usage.ReadUDPDropCount()
	figures := map[string]float64{
		"kernel_udp_drop_count":       dropCount - m.baselineUDPDropCount,
		"ingress_address_peak_count":  float64(m.peakAddressCount),
		"host_buffer_peak_bytes":      m.peakHostBufferBytes,
		"gateway_baseline_memory_mib": float64(m.baselineMemory.getTotalBytes()) / mebibyte,
		"gateway_peak_resident_mib":   float64(m.peakMemory.residentBytes) / mebibyte,
		"gateway_peak_kernel_mib":     float64(m.peakMemory.sockets.GetTotalBytes()) / mebibyte,
		"client_process_count":        float64(len(m.clientPIDs)),
	}
	for role, meter := range m.meters {
		figures[getCPUFigureName(role)] = meter.GetCPUSeconds() - m.baselineCPUSeconds[role]
	}
	return figures, cmp.Or(m.err, err)
}

func getCPUFigureName(role cluster.Role) string { return string(role) + "_cpu_s" }
