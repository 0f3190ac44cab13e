package loop

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unique"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// maxForwardingDelay keeps a stalled stream from delivering a packet after its sequence numbers have recurred.
const maxForwardingDelay = time.Second

var errOwnership = errors.New("the session or its connection is in use here, or its holder has a verdict")

// storeSession answers holder, unless the loop is stopping.
func (all *transfers) storeSession(holder model.IncarnationID, key transfer.Key, store *ovgatev1.TransferStore) {
	all.storeWithClient(holder, key, store, nil)
}

// storeWithClient takes over client if it reports true. That is nil unless the session is published.
func (all *transfers) storeWithClient(holder model.IncarnationID, key transfer.Key, store *ovgatev1.TransferStore, client *PlainClient) (isStored bool) {
	if all.loop.isStopping {
		return false
	}
	s, err := all.importSession(holder, key, store, client)
	record := transfer.Session{Key: key, Term: model.Term(store.GetTerm())}
	if err == nil && s.guest != nil {
		record.HasGuest = true
		record.InitialSequence, _ = s.guest.conn.GetInitialSequence()
	}
	all.table.Store(holder, store.GetAttempt(), record, func() bool {
		if err == nil {
			err = all.AdmitTransfer(&s.request)
		}
		if isStored = err == nil; isStored {
			all.addStoredSession(s, holder, record)
			s.holding.hostWaitStart -= min(max(0, time.Duration(store.Session.HostWaitNs)), all.loop.config.HostTimeout)
		}
		return isStored
	})
	if isStored {
		return true
	}
	if s != nil {
		s.releaseImport()
	}
	if err == nil {
		err = errOwnership
	}
	all.ReportTransfer(TransferRefused, holder, nil, err)
	return false
}

// importSession returns a session that nothing refers to yet, or nil and the reason.
func (all *transfers) importSession(holder model.IncarnationID, key transfer.Key, store *ovgatev1.TransferStore, client *PlainClient) (*relay, error) {
	loop, snapshot := all.loop, store.GetSession()
	request, err := decodeRequest(key, snapshot)
	if err != nil {
		return nil, err
	}
	if term := model.Term(store.Term); term <= model.FirstTerm {
		return nil, fmt.Errorf("the term is %d, expected more than %d", term, model.FirstTerm)
	}
	request.IsInherited = holder == loop.config.Predecessor && holder != 0
	shift := timerwheel.NewShift(snapshot.FrozenAtNs, loop.now)
	s := &relay{
		loop: loop, request: request, tenant: unique.Make(request.Tenant), ingressAddress: key.Gateway, ingressPort: key.GatewayPort,
		startedAt: shift.ConvertTime(snapshot.StartedAtNs), migrationCount: snapshot.MigrationCount,
	}
	if err := s.importClient(snapshot, client); err != nil {
		return nil, err
	}
	err = s.machine.Import(snapshot.Streams, snapshot.Guest, shift, s.client, s, loop.config.Limits.GetAccount(request.Tenant))
	// A refused transfer leaves the session with its holder. A failover has none.
	if errors.Is(err, session.ErrNoMemory) && (request.IsInherited || holder == 0 && s.machine.CanExceedAccount()) {
		s.machine.ExceedAccount()
	} else if err != nil {
		return nil, err
	}
	if snapshot.Guest == nil {
		return s, nil
	}
	leg := &guestLeg{loop: loop, session: s, connection: key.Connection, guestAddress: s.getTarget().Address.As4(), isSuspended: true}
	if leg.conn, err = loop.stack.Import(leg.getIngressEndpoint(), leg.getGuestEndpoint(), snapshot.Guest, shift, leg); err != nil {
		s.releaseImport()
		return nil, err
	}
	leg.conn.Scheduler, s.guest = &leg.flow, leg
	return s, nil
}

func decodeRequest(key transfer.Key, snapshot *ovgatev1.SessionSnapshot) (Request, error) {
	target := snapshot.GetTarget()
	location, locationErr := wire.DecodeLocation(target.GetLocation())
	address, addressErr := netip.ParseAddr(target.GetAddress())
	client, clientErr := netip.ParseAddrPort(snapshot.GetClientEndpoint())
	switch err := errors.Join(locationErr, addressErr, clientErr); {
	case err != nil:
		return Request{}, err
	case !address.Is4() || location.VM != key.VM:
		return Request{}, fmt.Errorf("the target is VM %s at %s, expected VM %s at an IPv4 address", location.VM, address, key.VM)
	case snapshot.PlainClient == nil && len(snapshot.AttachKey) != ed25519.PublicKeySize:
		return Request{}, fmt.Errorf("the attach key has %d bytes, expected %d", len(snapshot.AttachKey), ed25519.PublicKeySize)
	}
	request := Request{
		ID: uint64(key.Session), Tenant: snapshot.Tenant, User: snapshot.User, Service: snapshot.Service, Token: snapshot.Token, Port: key.GuestPort, Client: client,
		Targets: []Target{{Name: target.Name, VNI: model.VNI(target.Vni), Address: address, Location: location}}, AllowsFailover: snapshot.AllowsFailover,
		Principal: snapshot.Principal,
	}
	if request.Principal == nil {
		request.Principal = wire.InferPrincipal(request.User, time.Now().Add(time.Duration(snapshot.StartedAtNs-snapshot.FrozenAtNs)))
	}
	if snapshot.PlainClient == nil {
		request.AttachKey = (*[ed25519.PublicKeySize]byte)(snapshot.AttachKey)
	}
	return request, nil
}

// releaseImport undoes importSession.
func (s *relay) releaseImport() {
	s.machine.Vacate()
	if s.guest != nil {
		s.guest.conn.Release()
		s.guest = nil
	}
}

// addStoredSession makes s visible to listings. Its guest leg has no route until the commit.
func (all *transfers) addStoredSession(s *relay, holder model.IncarnationID, record transfer.Session) {
	loop := all.loop
	s.transit = &transit{phase: phaseStored, peer: holder}
	h := all.attachHolding(record.Key, s)
	h.transferCount, h.hostWaitStart = uint32(record.Term-model.FirstTerm), loop.now
	loop.sessions[s] = -1
	loop.sessionCount.Add(1)
	s.countImmovable(1)
	if s.request.AttachKey != nil {
		loop.config.Attachments.addStored(s)
	}
	loop.config.Counts.Arrivals.Add(1)
}

func (s *relay) discardStoredSession() {
	holder := s.transit.peer
	s.RecordSummary()
	s.releaseImport()
	s.client.Close()
	s.holding.session, s.holding, s.transit = nil, nil, nil
	s.loop.config.Attachments.removeStored(s, false)
	s.loop.transfers.ReportTransfer(TransferDiscarded, holder, s.summary, nil)
	s.Release(ReasonDiscarded)
}

// continueStoredSession follows the commit.
func (s *relay) continueStoredSession() {
	loop, h, holder := s.loop, s.holding, s.transit.peer
	s.transit, h.adoptedAt, h.retryDelay = nil, loop.now, 0
	s.startMetering(false)
	if leg := s.guest; leg != nil {
		h.leg, leg.holding = leg, h
		loop.addLeg(leg, &h.target, h.tenant)
		if s.request.AllowsFailover {
			leg.protectSession()
		}
	} else {
		s.RecordSummary() // A session that has its result does not call it again.
		s.announceAdoption()
	}
	loop.config.Attachments.removeStored(s, s.machine.CanReattach())
	result := TransferAdopted
	if holder == 0 {
		result = TransferRecovered
	}
	loop.transfers.ReportTransfer(result, holder, s.buildSummary(), nil)
	s.ScheduleTimer(loop.now)
	s.continueClient()
	if s.guest != nil && s.guest.route.isDeleted() {
		s.failAttempt(newVMGoneFailure(h.target.Name))
	}
}

func (all *transfers) acceptForwardedPacket(key transfer.Key, data []byte) {
	if h := all.holdings[key]; h != nil && h.leg != nil && all.loop.now-h.adoptedAt < maxForwardingDelay {
		h.leg.acceptPacket(data)
	}
}

// acceptPacket takes a guest's packet that a frozen session has kept.
func (leg *guestLeg) acceptPacket(data []byte) {
	var inner packet.Packet
	if leg.conn != nil && packet.Parse(data, &inner) == nil && inner.TCP != nil && inner.Source == leg.guestAddress && getConnection(leg.connection.VM, &inner) == leg.connection {
		leg.handleSegment(inner.Data)
	}
}

func (all *transfers) acceptClientLoss(key transfer.Key, message *ovgatev1.TransferClientLoss) {
	if h := all.holdings[key]; h != nil && h.session != nil && h.session.isOwned() && message.GetLoss() <= uint32(session.LossEnd) {
		if s := h.session; s.machine.GetAttachCounter() == message.AttachCounter {
			s.cancelTransfer()
			s.acceptLateInput(message)
			s.machine.OnEarlierClientLoss(session.Loss(message.Loss), all.loop.now)
		}
	}
}
