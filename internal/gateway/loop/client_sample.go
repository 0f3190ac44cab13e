package loop

import (
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/health"
)

// A loop selects its sample among sampleCandidateCount random sessions, with up to maxTenantSampleSize of one tenant.
const (
	sampleCandidateCount = 2048
	maxTenantSampleSize  = 16
)

// ClientSample holds the counters of some client sockets of one loop, from one call of SampleClients to the next.
type ClientSample struct{ sockets []sampledSocket }

type sampledSocket struct {
	session                                   *relay
	descriptor                                int
	sentCount, retransmitCount, receivedCount uint32
	isUnanswered                              bool
}

func readSampledSocket(s *relay) (socket sampledSocket, isOpen bool) {
	if s.isRemoved() || s.client.Descriptor() < 0 {
		return socket, false
	}
	info, err := unix.GetsockoptTCPInfo(s.client.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return socket, false
	}
	return sampledSocket{s, s.client.Descriptor(), info.Data_segs_out, info.Total_retrans, info.Segs_in, info.Retransmits > 0}, true
}

// ClientActivity describes the sampled sockets of all loops in one interval.
type ClientActivity struct {
	// Tenants holds the data segments to each tenant's clients.
	Tenants map[string]health.LossCount
	// HasInput is set if a socket has received a segment, and HasSilentClient if a session waits for its client.
	HasInput, HasSilentClient bool
}

// SampleClients adds the sockets of sample to activity, and replaces them with up to size others.
func (loop *Loop) SampleClients(sample *ClientSample, size int, activity *ClientActivity) {
	loop.runTaskAndWait(func() {
		for _, before := range sample.sockets {
			// A session that has reattached has another socket, possibly with the same descriptor.
			after, isOpen := readSampledSocket(before.session)
			sentCount, retransmitCount := int(int32(after.sentCount-before.sentCount)), int(int32(after.retransmitCount-before.retransmitCount))
			if !isOpen || after.descriptor != before.descriptor || retransmitCount < 0 || sentCount < retransmitCount {
				continue
			}
			activity.HasInput = activity.HasInput || after.receivedCount != before.receivedCount
			activity.HasSilentClient = activity.HasSilentClient || after.isUnanswered
			count := activity.Tenants[before.session.request.Tenant]
			count.Add(health.LossCount{SentCount: sentCount, LostCount: retransmitCount})
			activity.Tenants[before.session.request.Tenant] = count
		}
		clear(sample.sockets)
		sample.sockets = sample.sockets[:0]
		candidateCount, sampleSizes := 0, map[string]int{}
		for s := range loop.sessions {
			if candidateCount++; candidateCount > sampleCandidateCount || len(sample.sockets) == size {
				return
			}
			activity.HasSilentClient = activity.HasSilentClient || s.machine.IsDetached()
			if sampleSizes[s.request.Tenant] == maxTenantSampleSize {
				continue
			}
			if socket, isOpen := readSampledSocket(s); isOpen {
				sampleSizes[s.request.Tenant]++
				sample.sockets = append(sample.sockets, socket)
			}
		}
	})
}
