package loop

import (
	"errors"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
)

// A published client cannot reattach, so its session moves only to a process on the same machine, with the socket.
// Both processes have the socket from the store on. The holder uses it until the freeze and after a cancellation,
// and the successor after the commit. The other one's close has no effect on it.

var errClientKind = errors.New("the snapshot's parts and the stream on which it came disagree on whether the session is published")

// LocalSuccessor is a process on this machine. The methods are called from every loop and must not block.
type LocalSuccessor interface {
	// ReserveTransfer returns the successor, or zero if no further transfer may start now.
	ReserveTransfer() model.IncarnationID
	// SendStore is Fleet.SendToGateway with a duplicate of descriptor, unless that is -1.
	SendStore(message *ovgatev1.TransferMessage, descriptor int) error
}

// PlainClient is the client of a published session that arrives.
type PlainClient struct {
	// Descriptor is -1 if the socket has closed.
	Descriptor int
	// Observer gets only OnEnd.
	Observer Observer
}

// Release ends a client that no session has taken over.
func (client *PlainClient) Release() {
	if client.Descriptor >= 0 {
		unix.Close(client.Descriptor)
	}
	client.Observer.OnEnd()
}

// StartLocalTransfers starts up to maxCount transfers of published sessions, and reports whether more could start.
func (loop *Loop) StartLocalTransfers(successor LocalSuccessor, maxCount int) (hasMore bool) {
	loop.runTaskAndWait(func() {
		for s := range loop.sessions {
			if s.transit != nil || !clientleg.CanExport(s.client) || !s.canTransfer() {
				continue
			}
			var peer model.IncarnationID
			if maxCount--; maxCount >= 0 {
				peer = successor.ReserveTransfer()
			}
			if hasMore = peer == 0; hasMore {
				return
			}
			s.startLocalTransfer(successor, peer)
		}
	})
	return hasMore
}

// startLocalTransfer needs no Prepare frame, since the client has no part in the transfer.
func (s *relay) startLocalTransfer(successor LocalSuccessor, peer model.IncarnationID) {
	s.transit = &transit{phase: phaseReady, peer: peer, local: successor}
	s.loop.transfers.ready = append(s.loop.transfers.ready, s)
}

// HandleLocalStore is HandleTransferMessage for the store of a published session. It takes over client.
func (loop *Loop) HandleLocalStore(sender model.IncarnationID, key transfer.Key, store *ovgatev1.TransferStore, client *PlainClient) {
	if !loop.postTask(func() {
		if !loop.transfers.storeWithClient(sender, key, store, client) {
			client.Release()
		}
	}) {
		client.Release()
	}
}

// ListHeld returns the IDs of the sessions with PresenceHeld.
func (all *Attachments) ListHeld() []uint64 {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return slices.Collect(maps.Keys(all.sessions))
}

// TransferAwaitedSession moves the session with id to successor, where its client waits already, so it needs no Ready frame.
// countTransfer takes the place of a SelectSuccessor if this call starts the transfer.
func (all *Attachments) TransferAwaitedSession(id uint64, successor model.IncarnationID, countTransfer func()) {
	s := all.Find(id).session
	if s == nil {
		return
	}
	s.loop.postTask(func() {
		if s.transit == nil && s.holding != nil {
			s.holding.retryAt = 0 // The delay only spares the client a handshake.
		}
		if s.transit == nil && s.request.IsTransferable() && s.canTransfer() {
			countTransfer()
			s.prepareTransfer(successor)
		}
		s.markReady(successor)
	})
}

// importClient gives a stored session its client leg, which gets no event before continueClient.
func (s *relay) importClient(snapshot *ovgatev1.SessionSnapshot, client *PlainClient) (err error) {
	isPlain := client != nil
	if isPlain != (snapshot.PlainClient != nil) || isPlain != (snapshot.Streams.GetPublished() != nil) || isPlain && snapshot.Streams.Attachment != nil {
		return errClientKind
	}
	if !isPlain {
		s.client = s.loop.clientGroup.NewClosed(s)
		return nil
	}
	s.request.Plain = &Plain{Observer: client.Observer}
	s.client, err = s.loop.clientGroup.ImportPlain(client.Descriptor, snapshot.PlainClient, s)
	return err
}

// continueClient follows the commit. The watch reports the socket's present state as an event.
func (s *relay) continueClient() {
	if s.client.Descriptor() < 0 {
		return
	}
	s.deferWork()
	if err := s.watchClient(); err != nil {
		s.evict(session.NewReset("watch the client's socket: "+err.Error()), 0)
	}
}

// repeatEvents makes a watched client's socket report its present state again.
func (loop *Loop) repeatEvents(descriptor int) {
	// The call fails only for a descriptor that is not watched.
	_ = unix.EpollCtl(loop.epollDescriptor, unix.EPOLL_CTL_MOD, descriptor, &unix.EpollEvent{Events: clientleg.Events, Fd: int32(descriptor)})
}

func (loop *Loop) unwatchDescriptor(descriptor int) {
	_ = unix.EpollCtl(loop.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // A stored session's socket is not watched.
}
