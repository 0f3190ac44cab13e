package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// A migration's destination fetches the source's final replay records once the guest has run. Records that the
// source sent at a stop could be outdated, because the guest may continue there and stop again.
const (
	// replayBurstSize is the number of bytes that answer one request.
	replayBurstSize = wire.MaxFailoverAnswerCount * wire.MaxFailoverDataSize
	// replayRequestInterval separates the requests while the last part of a burst is missing.
	replayRequestInterval = 100 * time.Millisecond
	// replayPollInterval separates the checks for the end of a fetch.
	replayPollInterval = 10 * time.Millisecond
	// replayFetchTimeout limits the time without a new byte.
	replayFetchTimeout = 10 * time.Second
	// maxFetchedSize exceeds the replay budget of a VM, with the records' other fields.
	maxFetchedSize = 128 << 20
)

// replayFetchKey names the other host, and the ID of the requests.
type replayFetchKey struct {
	host string
	id   uint64
}

// replayFetches holds the fetches in progress. ctx ends with the agent.
type replayFetches struct {
	ctx     context.Context
	mutex   sync.Mutex
	pending map[replayFetchKey]*replayFetch
	// waitCount is the number of attachments that await records, from a source or from a local fetch.
	waitCount atomic.Int64
}

func (all *replayFetches) isActive() bool { return all.waitCount.Load() > 0 }

// setFetch takes nil at the fetch's end.
func (all *replayFetches) setFetch(key replayFetchKey, fetch *replayFetch) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if delete(all.pending, key); fetch != nil {
		all.pending[key] = fetch
	}
}

func (all *replayFetches) getFetch(key replayFetchKey) *replayFetch {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return all.pending[key]
}

// replayFetch puts the parts in order. It is safe for concurrent use.
type replayFetch struct {
	// burstEnded is notified for a new part that is the last of its burst.
	burstEnded wait.Signal

	mutex sync.Mutex
	// offset is that of the first byte that takeBytes has not returned. parts holds later ones by their offsets.
	offset uint32
	parts  map[uint32]*ovgatev1.ReplayPart
}

func (fetch *replayFetch) addPart(part *ovgatev1.ReplayPart) {
	fetch.mutex.Lock()
	defer fetch.mutex.Unlock()
	if part.Offset-fetch.offset < replayBurstSize && part.Size <= maxFetchedSize && fetch.parts[part.Offset] == nil {
		if fetch.parts[part.Offset] = part; part.IsLast {
			fetch.burstEnded.Notify()
		}
	}
}

// takeBytes appends the next contiguous bytes to data, and returns the offset after them.
func (fetch *replayFetch) takeBytes(data []byte) (appended []byte, offset uint32, isComplete bool) {
	fetch.mutex.Lock()
	defer fetch.mutex.Unlock()
	for part := fetch.parts[fetch.offset]; part != nil && !isComplete; part = fetch.parts[fetch.offset] {
		delete(fetch.parts, fetch.offset)
		data, fetch.offset = append(data, part.Data...), fetch.offset+uint32(len(part.Data))
		isComplete = fetch.offset >= part.Size
	}
	return data, fetch.offset, isComplete
}

// fetchReplays gives attached the final records of source, each as soon as it is complete. It continues after
// the guest's disconnection, because the guest's next attachment gets those records only from this one.
func (agent *Agent) fetchReplays(attached *datapath.Attachment, source model.Host) {
	all, key := &agent.replayFetches, replayFetchKey{source.Name, rand.Uint64()}
	fetch := &replayFetch{burstEnded: wait.NewSignal(), parts: map[uint32]*ovgatev1.ReplayPart{}}
	all.setFetch(key, fetch)
	defer all.setFetch(key, nil)
	id := attached.VM().ID
	request := &ovgatev1.ReplayRequest{Id: key.id, VmId: id[:], Epoch: uint64(attached.Epoch())}
	sendRequest := func() {
		agent.mesh.SendTo(source.Endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ReplayRequest{ReplayRequest: request}})
	}
	var pending []byte
	for progressAt := time.Now(); time.Since(progressAt) < replayFetchTimeout; {
		if sendRequest(); !fetch.burstEnded.WaitUntil(all.ctx, time.Now().Add(replayRequestInterval)) {
			return
		}
		data, offset, isComplete := fetch.takeBytes(pending)
		if offset != request.Offset {
			pending, request.Offset, progressAt = attached.AddFinalReplays(data), offset, time.Now()
		}
		if isComplete {
			if offset > 0 {
				sendRequest() // This lets the source release the records.
			}
			return
		}
	}
}

// waitForReplayFetches precedes an orderly exit, and leaves the guests connected. No later agent could continue a fetch.
func (agent *Agent) waitForReplayFetches() {
	for deadline := time.Now().Add(replayFetchTimeout); agent.replayFetches.isActive() && time.Now().Before(deadline); {
		time.Sleep(replayPollInterval)
	}
}

// handleReplayMessage reports whether message, from a host, is a ReplayRequest or its answer. It does not block.
func (agent *Agent) handleReplayMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) bool {
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_ReplayRequest:
		id, err := model.DecodeVMID(body.ReplayRequest.GetVmId())
		if err == nil {
			agent.goroutines.Go(func() { agent.answerReplayRequest(sender, id, body.ReplayRequest) })
		}
		return err == nil
	case *ovgatev1.MeshMessage_ReplayPart:
		if fetch := agent.replayFetches.getFetch(replayFetchKey{sender.Name, body.ReplayPart.GetId()}); fetch != nil {
			fetch.addPart(body.ReplayPart)
		}
		return true
	}
	return false
}

func (agent *Agent) answerReplayRequest(destination *mesh.Peer, id model.VMID, request *ovgatev1.ReplayRequest) {
	key, epoch := replayFetchKey{destination.Name, request.Id}, model.Epoch(request.Epoch)
	final := agent.finalReplays.findRequested(key, id, epoch)
	if final == nil {
		// This lock orders the search after a pause that has removed the attachment.
		agent.eventMutex.Lock()
		final = agent.finalReplays.findRequested(key, id, epoch)
		attached := agent.plane.GetAttachment(id)
		agent.eventMutex.Unlock()
		if final == nil && attached != nil {
			if hasReplays, _ := attached.DescribeReplays(); hasReplays {
				// The agent has missed the guest's stop. The next request finds the records.
				if follower := agent.followers.GetFollower(id); follower != nil {
					follower.HandleArrival(destination.Name, epoch)
				}
				return
			}
		}
	}
	var records []byte
	if final != nil {
		if final.isIncomplete() {
			return // The destination repeats its request.
		}
		records = final.encode()
	}
	if int(request.Offset) >= len(records) {
		agent.finalReplays.removeRequested(key)
	}
	for _, part := range listReplayParts(records, request.Offset) {
		part.Id = request.Id
		agent.mesh.Send(destination, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_ReplayPart{ReplayPart: part}})
	}
}

// listReplayParts returns the burst from offset on. That is one empty part at the end of records.
func listReplayParts(records []byte, offset uint32) (parts []*ovgatev1.ReplayPart) {
	size := uint32(len(records))
	rest := records[min(offset, size):]
	for data := range slices.Chunk(rest[:min(len(rest), replayBurstSize)], wire.MaxFailoverDataSize) {
		parts = append(parts, &ovgatev1.ReplayPart{Size: size, Offset: offset, Data: data})
		offset += uint32(len(data))
	}
	if len(parts) == 0 {
		parts = append(parts, &ovgatev1.ReplayPart{Size: size, Offset: offset})
	}
	parts[len(parts)-1].IsLast = true
	return parts
}
