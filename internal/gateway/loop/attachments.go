package loop

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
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
const maxEndedCount = MaxSessionCount

// Attachments finds the session that an Attach frame names, among all loops of an incarnation. It also keeps the
// result of a session that has ended while its client was away. The zero value is empty, and it is safe for concurrent use.
type Attachments struct {
	mutex    sync.Mutex
	sessions map[uint64]*relay
	ended    map[uint64]endedSession
	// endedOrder has the keys of ended, oldest first.
	endedOrder []uint64
}

type endedSession struct {
	key     *[ed25519.PublicKeySize]byte
	failure *ovgatev1.Failure
}

func (all *Attachments) addSession(s *relay) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.sessions == nil {
		all.sessions, all.ended = map[uint64]*relay{}, map[uint64]endedSession{}
	}
	all.sessions[s.request.ID] = s
}

func (s *relay) EndReattachment(failure *ovgatev1.Failure) {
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

// Attachment is an authenticated Attach frame with its session.
type Attachment struct {
	session *relay
	frame   *ovgatev1.Attach
}

// Authenticate returns the failure with which to refuse attach, unless the client of an open session has signed it for the connection.
func (all *Attachments) Authenticate(attach *ovgatev1.Attach, connection tls.ConnectionState) (Attachment, *ovgatev1.Failure) {
	all.mutex.Lock()
	s, found := all.sessions[attach.SessionId], all.ended[attach.SessionId]
	all.mutex.Unlock()
	if s != nil {
		found = endedSession{key: s.request.AttachKey}
	}
	if found.key == nil || frame.VerifyAttach(attach, connection, found.key) != nil {
		return Attachment{}, session.NewReset("the gateway no longer has the session")
	}
	return Attachment{s, attach}, found.failure
}

// Start makes conn the session's connection, or closes it. It returns the session's tenant and user once its loop has decided.
func (attachment Attachment) Start(conn *tls.Conn, transport *clientleg.Transport, client netip.AddrPort) (tenant, user string, err error) {
	s := attachment.session
	leg, err := s.loop.clientGroup.NewTLS(conn, transport, s, true)
	if err != nil {
		return "", "", err
	}
	err = errors.New("the event loop has stopped")
	s.loop.runTaskAndWait(func() {
		if err = s.machine.CheckAttach(attachment.frame.Counter); err == nil {
			s.attachClient(leg, attachment.frame, client)
		}
	})
	if err != nil {
		// A client that has no later connection tries again, and then gets the session's result.
		unix.Close(leg.Descriptor())
	}
	return s.request.Tenant, s.request.User, err
}

func (s *relay) attachClient(leg clientleg.Leg, attach *ovgatev1.Attach, client netip.AddrPort) {
	s.unwatchClient()
	s.releaseSubscriber()
	s.client, s.request.Client, s.witnessVersion = leg, client, 0
	watchErr := s.watchClient()
	// The message has a fixed size below the limit.
	attached, _ := frame.AppendMessage(nil, frame.TypeAttached, &ovgatev1.Attached{
		Upload: s.machine.ToGuest.State(), Incarnation: uint64(s.loop.config.Incarnation), Proof: frame.ComputeAttachedProof(attach, s.request.AttachKey),
	})
	leg.SendControl(attached)
	s.sendWitnesses()
	s.machine.Attach(leg, attach, s.loop.now)
	if watchErr != nil {
		s.evict(session.NewReset(fmt.Sprintf("watch the client's socket: %v", watchErr)), 0)
	}
	s.ScheduleTimer(s.loop.now + rtoCheckInterval)
	leg.Start()
}
