package mesh

import (
	"bytes"
	"net/netip"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// VerdictRetention exceeds the client timeout, so that a client that returns finds the verdict.
	VerdictRetention = model.IdleClientTimeout + time.Hour
	// verdictRepeatCount is the number of broadcasts after the first. A node that misses all of them asks.
	verdictRepeatCount = 2
)

type storedVerdict struct {
	signed *ovgatev1.Signed
	// subject is the dead peer, if it was known, so that it can be told when it wakes up.
	subject      *Peer
	issuedUnix   int64
	isRetirement bool
	// wasHeard is set if this node has had a message from the subject, which so has outlived its start.
	wasHeard      bool
	learnedAt     time.Duration
	repeatCount   int
	nextBroadcast time.Duration
	// confirmedHosts names the hosts that have sent this verdict.
	confirmedHosts map[string]bool
}

// GetVerdict returns the verdict on incarnation, or nil.
func (mesh *Mesh) GetVerdict(incarnation model.IncarnationID) *ovgatev1.Signed {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	if stored := mesh.verdicts[incarnation]; stored != nil {
		return stored.signed
	}
	return nil
}

// GetVerdictAge returns the time since the verdict on incarnation, or 0 without one. It uses
// the issuer's wall clock only for a verdict that seems to precede the start of this node.
func (mesh *Mesh) GetVerdictAge(incarnation model.IncarnationID) time.Duration {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	stored := mesh.verdicts[incarnation]
	if stored == nil {
		return 0
	}
	if age := time.Since(time.Unix(stored.issuedUnix, 0)); stored.issuedUnix != 0 && !stored.wasHeard && age > mesh.getTime() {
		return age
	}
	return mesh.getTime() - stored.learnedAt
}

// AddVerdict verifies and applies a verdict from the feed, a handoff or a peer.
func (mesh *Mesh) AddVerdict(signed *ovgatev1.Signed) error {
	unverified := &ovgatev1.Verdict{}
	if proto.Unmarshal(signed.GetPayload(), unverified) == nil && mesh.prefersKnownVerdict(model.IncarnationID(unverified.Incarnation), signed) {
		return nil
	}
	verdict, err := mesh.credentials.VerifyVerdict(signed)
	if err == nil {
		mesh.applyVerdict(verdict, signed, 0)
	}
	return err
}

// prefersKnownVerdict reports false once the signer of a verdict is removed or expired, because clients then refuse it.
// So it does if offered signs it again with a newer certificate, because this node may be the last to retire the older one's CA.
func (mesh *Mesh) prefersKnownVerdict(incarnation model.IncarnationID, offered *ovgatev1.Signed) bool {
	known := mesh.GetVerdict(incarnation)
	if known == nil {
		return false
	}
	knownAt, err := mesh.credentials.CheckCertificate(known.Certificate)
	if err != nil || !bytes.Equal(known.Payload, offered.GetPayload()) {
		return err == nil
	}
	offeredAt, err := mesh.credentials.CheckCertificate(offered.GetCertificate())
	return err != nil || !offeredAt.After(knownAt)
}

// IssueVerdict declares the registered gateway incarnation dead, and tells every peer.
// A gateway calls it on its own registration when it ends.
func (mesh *Mesh) IssueVerdict(subject *ovgatev1.Registration, retired bool) error {
	verdict := &ovgatev1.Verdict{Incarnation: subject.Incarnation, Gateway: subject.Name, IngressAddress: subject.IngressAddress, Retired: retired, IssuedUnix: time.Now().Unix()}
	signed, err := mesh.credentials.Sign(verdict)
	if err != nil {
		return err
	}
	peer := mesh.GetPeer(model.IncarnationID(subject.Incarnation))
	if mesh.applyVerdict(verdict, signed, verdictRepeatCount) {
		mesh.Send(peer, newVerdictMessage(signed))
		mesh.broadcastVerdict(signed)
	}
	return nil
}

// applyVerdict reports whether the verdict is new.
func (mesh *Mesh) applyVerdict(verdict *ovgatev1.Verdict, signed *ovgatev1.Signed, repeatCount int) bool {
	incarnation, now := model.IncarnationID(verdict.Incarnation), mesh.getTime()
	mesh.mutex.Lock()
	subject := mesh.peers.byIncarnation[incarnation]
	isNew := mesh.verdicts[incarnation] == nil && (subject == nil || subject.Role == ovgatev1.Role_ROLE_GATEWAY)
	if isNew {
		mesh.verdicts[incarnation] = &storedVerdict{signed: signed, subject: subject, issuedUnix: verdict.IssuedUnix, isRetirement: verdict.Retired, wasHeard: mesh.monitor.HasSpoken(incarnation), learnedAt: now, repeatCount: repeatCount, nextBroadcast: now + liveness.PeerInterval}
		if subject != nil {
			mesh.removeLocked(subject)
		}
	} else if stored := mesh.verdicts[incarnation]; stored != nil {
		stored.signed = signed
	}
	mesh.mutex.Unlock()
	if isNew && mesh.callbacks.Verdict != nil {
		mesh.callbacks.Verdict(verdict, signed)
	}
	return isNew
}

// tickVerdictsLocked expires old verdicts and returns those whose broadcast is due again.
func (mesh *Mesh) tickVerdictsLocked() (repeated []*ovgatev1.Signed) {
	now := mesh.getTime()
	for incarnation, stored := range mesh.verdicts {
		if now-stored.learnedAt > VerdictRetention {
			delete(mesh.verdicts, incarnation)
		} else if stored.repeatCount > 0 && now >= stored.nextBroadcast {
			stored.repeatCount--
			stored.nextBroadcast = now + liveness.PeerInterval
			repeated = append(repeated, stored.signed)
		}
	}
	return repeated
}

func newVerdictMessage(signed *ovgatev1.Signed) *ovgatev1.MeshMessage {
	return &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_Verdict{Verdict: signed}}
}

func (mesh *Mesh) broadcastVerdict(signed *ovgatev1.Signed) {
	message := newVerdictMessage(signed)
	// The nodes that clients ask come first.
	for _, peer := range append(mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_CONTROL), mesh.ListPeers(ovgatev1.Role_ROLE_HOST)...) {
		mesh.Send(peer, message)
	}
}

// sendVerdict sends nothing unless a verdict on subject is known.
func (mesh *Mesh) sendVerdict(peer *Peer, subject model.IncarnationID) {
	if signed := mesh.GetVerdict(subject); signed != nil {
		mesh.Send(peer, newVerdictMessage(signed))
	}
}

// notifyDeadSender tells a dead incarnation its verdict, and reports whether it is dead.
func (mesh *Mesh) notifyDeadSender(sender model.IncarnationID, source netip.AddrPort) bool {
	mesh.mutex.RLock()
	stored := mesh.verdicts[sender]
	mesh.mutex.RUnlock()
	if stored != nil && stored.subject != nil && stored.subject.Endpoint == source && mesh.helloOutput.Allow() {
		mesh.Send(stored.subject, newVerdictMessage(stored.signed))
	}
	return stored != nil
}
