package mesh

import (
	"math/rand/v2"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A gateway's heartbeat tells a host up to which time it has the directory's changes. The time is on the host's
// clock, which each answer carries. An answer's delay makes it earlier, so no delay makes the statement false.

const (
	// maxCurrentFeedLag is the lag beyond which a gateway asks the hosts for all locations.
	maxCurrentFeedLag = 3 * time.Second
	// fleetRepeatRate is the number of repeated locations that all hosts together may send a gateway in a second,
	// apart from those of its own sessions. Their signatures take up to 0.4 cores.
	fleetRepeatRate = 2000
)

// FeedLagFunc returns the age below which the local gateway may lack changes of the directory.
// Without hasSnapshot, it awaits all of them.
type FeedLagFunc func() (lag time.Duration, hasSnapshot bool)

// fillFeedStatus completes a heartbeat request of the local gateway to host. It reuses a previous status.
func (mesh *Mesh) fillFeedStatus(heartbeat *ovgatev1.Heartbeat, host *Peer, sparesHost bool) {
	if mesh.getFeedLag == nil {
		return
	}
	if heartbeat.FeedStatus == nil {
		heartbeat.FeedStatus = &ovgatev1.FeedStatus{}
	}
	status, now, hostCount := heartbeat.FeedStatus, mesh.getTime(), max(int(mesh.hostCount.Load()), 1)
	lag, hasSnapshot := mesh.getFeedLag()
	status.Current = !hasSnapshot || lag <= maxCurrentFeedLag
	// The rounding is random, since a fleet may have more hosts than repeats.
	status.RepeatLimit = uint32((fleetRepeatRate + rand.IntN(hostCount)) / hostCount)
	if status.HostLate = sparesHost; sparesHost {
		// An overload delays the directory too. The locations for every gateway would then multiply the host's load.
		status.Current, status.RepeatLimit = true, 0
	}
	status.HostClockNs = 0
	if offset := host.clockOffset.Load(); hasSnapshot && offset != 0 {
		status.HostClockNs = uint64(max(offset+int64(now-lag), 0))
	}
}

// GetFeedTime returns the local time before which the sender of status has received every change of the directory, or zero.
func (mesh *Mesh) GetFeedTime(status *ovgatev1.FeedStatus) time.Time {
	if status.GetHostClockNs() == 0 {
		return time.Time{}
	}
	return mesh.startTime.Add(time.Duration(status.HostClockNs))
}
