package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

// Every write and every quorum round waits several times for the leader's disk, and for that of the
// member that takes the request. So each member measures its disk. One that is slow beside a fast
// majority gives up its leadership and reports ErrSlowDisk. See journal/slow-control-disk.md.

const (
	diskProbeFileName = "disk-probe"
	diskProbeInterval = 250 * time.Millisecond
	// diskSampleCount is the number of consecutive intervals for which a disk must be slow, or fast.
	diskSampleCount = 6
	// slowDiskLatency is the sync latency at which a write takes about 1 s.
	slowDiskLatency = 100 * time.Millisecond
	// A disk is fast if its slowest sample, times fastDiskFactor, is below the slow disk's fastest. So no two members can each prefer the other.
	fastDiskFactor   = 4
	diskQueryTimeout = 500 * time.Millisecond
	// transferInterval separates two transfers by one member, since writes wait during each.
	transferInterval = 5 * time.Second
)

// ErrSlowDisk reports that other members answer much sooner than this one.
var ErrSlowDisk = errors.New("this control node's disk is far slower than those of the other members")

// diskMonitor holds the recent sync latencies of a member's disk.
type diskMonitor struct {
	mutex sync.Mutex
	// samples is a ring. Each is the duration of the last probe, or the age of the running one if that is higher.
	samples        [diskSampleCount]time.Duration
	sampleCount    int
	lastDuration   time.Duration
	probeStart     time.Time // zero while no probe runs
	isOutperformed bool
}

// diskStatus is the answer to diskPath.
type diskStatus struct {
	MaximumLatency time.Duration `json:"maximum_latency_ns"`
}

// addSample reports whether the caller must start a probe.
func (monitor *diskMonitor) addSample(now time.Time) (needsProbe bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	sample := monitor.lastDuration
	if needsProbe = monitor.probeStart.IsZero(); needsProbe {
		monitor.probeStart = now
	} else {
		sample = max(sample, now.Sub(monitor.probeStart))
	}
	monitor.samples[monitor.sampleCount%diskSampleCount] = sample
	monitor.sampleCount++
	return needsProbe
}

func (monitor *diskMonitor) endProbe(now time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.lastDuration, monitor.probeStart = now.Sub(monitor.probeStart), time.Time{}
}

// getLatencyRange reports false until every sample stems from a probe.
func (monitor *diskMonitor) getLatencyRange() (minimum, maximum time.Duration, isKnown bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return slices.Min(monitor.samples[:]), slices.Max(monitor.samples[:]), monitor.sampleCount > diskSampleCount
}

func (monitor *diskMonitor) swapOutperformed(isOutperformed bool) (previous bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	previous, monitor.isOutperformed = monitor.isOutperformed, isOutperformed
	return previous
}

// CheckDisk returns ErrSlowDisk while a majority without this member has much faster disks. So at most a minority returns it.
func (s *Store) CheckDisk() error {
	if s.node == nil {
		return nil
	}
	s.node.disk.mutex.Lock()
	defer s.node.disk.mutex.Unlock()
	if s.node.disk.isOutperformed {
		return ErrSlowDisk
	}
	return nil
}

// probeDisk samples the latency until lifetime ends. A probe that hangs delays no sample.
func (n *node) probeDisk(lifetime context.Context) {
	for ; lifetime.Err() == nil; wait.Sleep(lifetime, diskProbeInterval) {
		if n.disk.addSample(time.Now()) {
			n.serving.Go(func() {
				// A failure says nothing about the latency, and etcd exits if it cannot write its log.
				_ = n.config.syncDiskProbe(filepath.Join(n.config.DataDirectory, diskProbeFileName))
				n.disk.endProbe(time.Now())
			})
		}
	}
}

func (config *Config) syncDiskProbe(path string) error {
	if config.delayDiskProbe != nil {
		config.delayDiskProbe()
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// sendDiskStatus fails unless this member could lead.
func (n *node) sendDiskStatus(writer io.Writer, etcd *etcdMember) error {
	_, maximum, isKnown := n.disk.getLatencyRange()
	if !isKnown || etcd.server.Leader() == 0 {
		return errors.New("this member has no leader, or has not measured its disk yet")
	}
	return json.NewEncoder(writer).Encode(diskStatus{MaximumLatency: maximum})
}

// collectDiskLatencies returns diskStatus.MaximumLatency by name. A member of 19bcf43 gives none.
func (c *peerClient) collectDiskLatencies(ctx context.Context) map[string]time.Duration {
	ctx, cancel := context.WithTimeout(ctx, diskQueryTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	latencies := map[string]time.Duration{}
	for _, peer := range c.config.listPeers() {
		requests.Go(func() {
			body, err := c.sendRequest(ctx, peer, diskPath)
			if err != nil {
				return
			}
			defer body.Close()
			var status diskStatus
			if json.NewDecoder(io.LimitReader(body, maximumMessageBytes)).Decode(&status) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				latencies[peer.Name] = status.MaximumLatency
			}
		})
	}
	requests.Wait()
	return latencies
}

// selectFastMembers returns the names of the members that are fast beside a disk with ownLatency, the fastest first.
func selectFastMembers(ownLatency time.Duration, latencies map[string]time.Duration) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(latencies)), func(name string) bool { return latencies[name] >= ownLatency/fastDiskFactor })
	slices.SortFunc(names, func(left, right string) int { return cmp.Compare(latencies[left], latencies[right]) })
	return names
}

// yieldToFastMembers compares a slow disk with those of the other members, until lifetime ends.
func (n *node) yieldToFastMembers(lifetime context.Context) {
	var transferredAt time.Time
	for etcd := n.etcd.Load(); wait.Sleep(lifetime, diskProbeInterval); {
		var fastNames []string
		latency, _, _ := n.disk.getLatencyRange()
		if latency >= slowDiskLatency {
			fastNames = selectFastMembers(latency, n.peerClient.collectDiskLatencies(lifetime))
		}
		isOutperformed := len(fastNames) > len(n.config.Members)/2
		if wasOutperformed := n.disk.swapOutperformed(isOutperformed); isOutperformed && !wasOutperformed {
			n.config.Logger.Warn("store disk is slow; leaving requests to the other members", "sync_latency", latency, "members", fastNames)
		} else if wasOutperformed && !isOutperformed {
			n.config.Logger.Info("store disk is no longer slower than those of a majority", "sync_latency", latency)
		}
		if len(fastNames) > 0 && etcd.isLeader() && time.Since(transferredAt) >= transferInterval {
			ctx, cancel := context.WithTimeout(lifetime, transferInterval)
			transferredAt = time.Now()
			err := etcd.server.MoveLeader(ctx, uint64(etcd.server.MemberID()), uint64(Member{Name: fastNames[0]}.computeID()))
			cancel()
			n.config.Logger.Warn("store leadership offered to a member with a faster disk", "member", fastNames[0], "sync_latency", latency, "error", err)
		}
	}
}
