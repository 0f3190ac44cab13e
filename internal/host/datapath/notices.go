package datapath

import (
	"maps"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// noticeRetention outlasts the failover of a sender that has died. A live one repeats its notice during a pause.
	noticeRetention = 2 * model.FailoverTimeout
	// maxHeldNoticeCount applies to each VM.
	maxHeldNoticeCount = 1 << 16
)

// replayNotice holds the arguments of conntrack.Table.ApplyReplayNotice, and the uptime at its arrival.
type replayNotice struct {
	gateway    model.IncarnationID
	claim      model.SessionClaim
	hasEnded   bool
	receivedAt time.Duration
}

// heldNotices keeps the notices whose record may not have arrived. Applying one again has no effect. The zero value is ready for concurrent use.
type heldNotices struct {
	mutex sync.Mutex
	byVM  map[model.VMID]map[model.SessionID]replayNotice
}

func (held *heldNotices) addNotice(id model.VMID, notice replayNotice) {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	if held.byVM == nil {
		held.byVM = map[model.VMID]map[model.SessionID]replayNotice{}
	}
	if held.byVM[id] == nil {
		held.byVM[id] = map[model.SessionID]replayNotice{}
	}
	notices := held.byVM[id]
	previous := notices[notice.claim.Session]
	if len(notices) < maxHeldNoticeCount && !previous.hasEnded && previous.claim.Term <= notice.claim.Term {
		notices[notice.claim.Session] = notice
	}
}

func (held *heldNotices) removeExpired(now time.Duration) {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	maps.DeleteFunc(held.byVM, func(_ model.VMID, notices map[model.SessionID]replayNotice) bool {
		maps.DeleteFunc(notices, func(_ model.SessionID, notice replayNotice) bool { return now-notice.receivedAt > noticeRetention })
		return len(notices) == 0
	})
}

// ApplyReplayNotice is conntrack.Table.ApplyReplayNotice for the VM id, which may be paused or on its way here.
func (plane *Plane) ApplyReplayNotice(gateway model.IncarnationID, id model.VMID, claim model.SessionClaim, hasEnded bool) {
	notice := replayNotice{gateway, claim, hasEnded, plane.getUptime()}
	attached := plane.GetAttachment(id)
	if attached == nil {
		plane.notices.addNotice(id, notice)
		// Connect may just have read the held notices.
		if attached = plane.GetAttachment(id); attached == nil {
			return
		}
	}
	attached.deliveryMutex.Lock()
	defer attached.deliveryMutex.Unlock()
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	if attached.connections.IsAwaitingReplays() {
		plane.notices.addNotice(id, notice)
	}
	attached.connections.ApplyReplayNotice(gateway, claim, hasEnded)
	attached.countReplaySizeLocked()
}

func (attached *Attachment) applyHeldNotices() {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	attached.applyHeldNoticesLocked()
	attached.countReplaySizeLocked()
}

func (attached *Attachment) applyHeldNoticesLocked() {
	held := &attached.plane.notices
	held.mutex.Lock()
	defer held.mutex.Unlock()
	for _, notice := range held.byVM[attached.vm.ID] {
		attached.connections.ApplyReplayNotice(notice.gateway, notice.claim, notice.hasEnded)
	}
}
