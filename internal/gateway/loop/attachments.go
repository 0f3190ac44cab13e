package loop

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// maxEndedCount bounds the memory for the results that clients have not fetched, at about 200 bytes each.
const maxEndedCount = 1 << 16

// Presence is what a gateway has of a session.
type Presence uint8

// The kinds of Presence.
const (
	PresenceUnknown Presence = iota
	// PresenceHeld includes a frozen session, whose transfer an Attach frame cancels, and an unopened one, which that frame ends.
	PresenceHeld
	// PresenceInTransfer is a stored session that awaits its commit.
	PresenceInTransfer
	PresenceMoved
	// PresenceEnded is a session that has failed while its client was away.
	PresenceEnded
)

// FoundSession is the result of Attachments.Find. Its fields must not be modified.
type FoundSession struct {
	Presence Presence
	// Key verifies the session's Attach frames. It is nil for PresenceUnknown.
	Key *[ed25519.PublicKeySize]byte
	// Redirect is set for PresenceMoved, and Failure for PresenceEnded. Redirect has no name if the holder was no peer.
	Redirect *ovgatev1.Redirect
	Failure  *ovgatev1.Failure
	// Changed is closed at the end of PresenceInTransfer.
	Changed <-chan struct{}
	session *relay
}

// Attachments finds the session that an Attach frame names, among all loops of an incarnation. It also keeps the
// result of a session that has ended while its client was away. It is safe for concurrent use.
type Attachments struct {
	mutex    sync.Mutex
	sessions map[uint64]*relay
	stored   map[uint64]storedSession
	moved    map[uint64]movedSession
	ended    map[uint64]endedSession
	// endedOrder has the keys of ended, oldest first.
	endedOrder []uint64
}

type storedSession struct {
	key     *[ed25519.PublicKeySize]byte
	changed chan struct{}
}

type movedSession struct {
	key      *[ed25519.PublicKeySize]byte
	redirect *ovgatev1.Redirect
}

type endedSession struct {
	key     *[ed25519.PublicKeySize]byte
	failure *ovgatev1.Failure
}

// NewAttachments returns an Attachments without sessions.
func NewAttachments() *Attachments {
	return &Attachments{sessions: map[uint64]*relay{}, stored: map[uint64]storedSession{}, moved: map[uint64]movedSession{}, ended: map[uint64]endedSession{}}
}

func (all *Attachments) addSession(s *relay) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.sessions[s.request.ID] = s
}

func (all *Attachments) addStored(s *relay) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.stored[s.request.ID] = storedSession{s.request.AttachKey, make(chan struct{})}
}

func (all *Attachments) removeStored(s *relay, isHeld bool) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	id := s.request.ID
	if stored, isFound := all.stored[id]; isFound {
		close(stored.changed)
		delete(all.stored, id)
	}
	delete(all.moved, id)
	if isHeld {
		all.sessions[id] = s
	}
}

// setMoved takes a nil redirect at the end of a tombstone. A redirect without a name does not replace one with
// a name: that earlier holder redirects the client in turn, or its verdict starts the client's search.
func (all *Attachments) setMoved(h *holding, redirect *ovgatev1.Redirect) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if id := uint64(h.key.Session); redirect == nil || h.attachKey == nil {
		delete(all.moved, id)
	} else if redirect.Gateway != "" || all.moved[id].redirect.GetGateway() == "" {
		delete(all.sessions, id)
		all.moved[id] = movedSession{h.attachKey, redirect}
	}
}

func (s *relay) EndReattachment(failure *ovgatev1.Failure) {
	s.sendReplayNotice(true)
	all := s.loop.config.Attachments
	all.mutex.Lock()
	defer all.mutex.Unlock()
	delete(all.sessions, s.request.ID)
	if failure == nil {
		return
	}
	if len(all.endedOrder) == maxEndedCount {
		delete(all.ended, all.endedOrder[0])
		all.endedOrder = all.endedOrder[1:]
	}
	all.ended[s.request.ID] = endedSession{s.request.AttachKey, failure}
	all.endedOrder = append(all.endedOrder, s.request.ID)
}

// Find describes the session with id. It does not wait for a loop.
func (all *Attachments) Find(id uint64) FoundSession {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if s := all.sessions[id]; s != nil {
		return FoundSession{Presence: PresenceHeld, Key: s.request.AttachKey, session: s}
	}
	if stored, isFound := all.stored[id]; isFound {
		return FoundSession{Presence: PresenceInTransfer, Key: stored.key, Changed: stored.changed}
	}
	if ended, isFound := all.ended[id]; isFound {
		return FoundSession{Presence: PresenceEnded, Key: ended.key, Failure: ended.failure}
	}
	if moved, isFound := all.moved[id]; isFound {
		return FoundSession{Presence: PresenceMoved, Key: moved.key, Redirect: moved.redirect}
	}
	return FoundSession{}
}

// Start makes conn the connection of a session with PresenceHeld, or closes it. The caller has verified attach.
// It returns the session's tenant and user once its loop has decided.
func (found FoundSession) Start(attach *ovgatev1.Attach, conn *clientleg.Conn, client netip.AddrPort) (tenant, user string, err error) {
	s := found.session
	leg, err := s.loop.clientGroup.NewTLS(conn, s, true)
	if err != nil {
		return "", "", err
	}
	err = errStopped
	s.loop.runTaskAndWait(func() {
		if err = s.machine.CheckAttach(attach.Counter); err == nil {
			s.attachClient(leg, attach, client)
		} else if !s.hasOpened() && !s.isRemoved() {
			// Only a client that has given up its dial attaches before Opened.
			s.OnClientLoss(session.LossAbort)
		}
	})
	if err != nil {
		// A client that has no later connection tries again, and then gets the session's result or its successor.
		unix.Close(leg.Descriptor())
	}
	return s.request.Tenant, s.request.User, err
}

func (s *relay) attachClient(leg clientleg.Leg, attach *ovgatev1.Attach, client netip.AddrPort) {
	s.cancelTransfer()
	s.unwatchClient()
	s.releaseSubscriber()
	s.client, s.request.Client, s.witnessVersion = leg, client, 0
	watchErr := s.watchClient()
	// The message has a fixed size below the limit.
	attached, _ := frame.AppendMessage(nil, frame.TypeAttached, &ovgatev1.Attached{
		Upload: s.machine.ToGuest.State(), Incarnation: uint64(s.loop.config.Incarnation), Proof: frame.ComputeAttachedProof(attach, s.request.AttachKey),
		ClientTimeoutMs: uint32(s.loop.config.Limits.ClientTimeout.Milliseconds()),
	})
	leg.SendControl(attached)
	s.sendWitnesses()
	s.machine.Attach(leg, attach, s.loop.now)
	if s.holding != nil {
		s.holding.protection.ticketKeyPair = nil
		s.sendFailoverTicket()
	}
	if watchErr != nil {
		s.evict(session.NewReset(fmt.Sprintf("watch the client's socket: %v", watchErr)), 0)
	}
	s.ScheduleTimer(s.loop.now + rtoCheckInterval)
	leg.Start()
}
