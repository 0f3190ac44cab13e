package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// monitoringClient ignores the proxy settings of the environment.
var monitoringClient = &http.Client{Transport: &http.Transport{}, Timeout: 10 * time.Second}

func (node Node) fetchPage(path string) (string, error) {
	response, err := monitoringClient.Get("http://" + node.getEndpoint(metricsPort) + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("get %s of %s: status is %s, expected 200", path, node, response.Status)
	}
	return string(body), err
}

func (node Node) isReady() bool {
	_, err := node.fetchPage("/readyz")
	return err == nil
}

// sumMetric returns the sum of the series whose name and labels match the regular expression pattern.
func (node Node) sumMetric(pattern string) (sum float64, err error) {
	page, err := node.fetchPage("/metrics")
	expression := regexp.MustCompile(pattern)
	for line := range strings.Lines(page) {
		if index := strings.LastIndexByte(line, ' '); index > 0 && line[0] != '#' && expression.MatchString(line[:index]) {
			value, parseErr := strconv.ParseFloat(strings.TrimSpace(line[index:]), 64)
			sum, err = sum+value, errors.Join(err, parseErr)
		}
	}
	return sum, err
}

// countControlDrops returns the datagrams that the gateways' current sockets and queues for control messages have dropped.
func countControlDrops(gateways ...Node) (count float64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	sockets, err := proc.NetUDP()
	for _, socket := range sockets {
		for _, gateway := range gateways {
			if socket.LocalPort == clusterPort && socket.LocalAddr.Equal(net.IP(gateway.getAddress().AsSlice())) {
				count += float64(*socket.Drops)
			}
		}
	}
	for _, gateway := range gateways {
		queueDropCount, metricErr := gateway.sumMetric(`"control_queue_full"`)
		count, err = count+queueDropCount, errors.Join(err, metricErr)
	}
	return count, err
}

// usage holds rates, or the counters from which they derive.
type usage struct {
	// cores holds the mean of a control node and of a gateway, and the sum of all hosts.
	cores map[role]float64
	// residentMiB holds each role's largest process.
	residentMiB        map[role]float64
	idlePercent, mbits float64
}

func (fleet *Fleet) readCounters() (counters usage, err error) {
	counters = usage{cores: map[role]float64{}, residentMiB: map[role]float64{}}
	addProcess := func(processRole role, pid int, weight float64) {
		process, processErr := procfs.NewProc(pid)
		status, statusErr := process.Stat()
		err = errors.Join(err, processErr, statusErr)
		counters.cores[processRole] += weight * status.CPUTime()
		counters.residentMiB[processRole] = max(counters.residentMiB[processRole], float64(status.ResidentMemory()>>20))
	}
	for node, command := range fleet.processes {
		addProcess(node.Role, command.Process.Pid, 1/float64(map[role]int{roleControl: controlCount, roleGateway: len(fleet.gateways)}[node.Role]))
	}
	for _, group := range fleet.hostGroups {
		addProcess(roleHost, group.command.Process.Pid, 1)
	}
	self, selfErr := procfs.Self()
	devices, devicesErr := self.NetDev()
	counters.mbits = float64(devices["lo"].RxBytes) * 8e-6
	return counters, errors.Join(err, selfErr, devicesErr)
}

// measureUsage returns the rates during the next duration.
func (fleet *Fleet) measureUsage(ctx context.Context, duration time.Duration) (usage, error) {
	cpus, cpusErr := testbed.GetAllowedCPUs()
	firstSnapshot, firstErr := testbed.TakeCPUSnapshot()
	before, beforeErr := fleet.readCounters()
	wait.Sleep(ctx, duration)
	lastSnapshot, lastErr := testbed.TakeCPUSnapshot()
	rates, afterErr := fleet.readCounters()
	seconds := lastSnapshot.Time.Sub(firstSnapshot.Time).Seconds()
	for processRole, cpuSeconds := range before.cores {
		rates.cores[processRole] = (rates.cores[processRole] - cpuSeconds) / seconds
	}
	rates.mbits = (rates.mbits - before.mbits) / seconds
	rates.idlePercent = 100 * (1 - lastSnapshot.ComputeBusySeconds(firstSnapshot, cpus)/seconds/float64(len(cpus)))
	return rates, errors.Join(cpusErr, firstErr, beforeErr, lastErr, afterErr)
}

// recordUsage adds the figures of measureUsage, with names that begin with phase.
func (fleet *Fleet) recordUsage(ctx context.Context, phase string, duration time.Duration) error {
	rates, err := fleet.measureUsage(ctx, duration)
	fleet.addFigure(phase+"_gateway_cpu", "cores", rates.cores[roleGateway])
	fleet.addFigure(phase+"_control_cpu", "cores", rates.cores[roleControl])
	fleet.addFigure(phase+"_all_hosts_cpu", "cores", rates.cores[roleHost])
	fleet.addFigure(phase+"_traffic", "Mbit/s", rates.mbits)
	fleet.addFigure(phase+"_idle_cpu", "%", rates.idlePercent)
	return err
}
