package loop

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
)

// testSuccessor keeps the last store and its descriptor.
type testSuccessor struct {
	store      *ovgatev1.TransferStore
	descriptor int
}

func (*testSuccessor) ReserveTransfer() model.IncarnationID { return otherGateway }

func (successor *testSuccessor) SendStore(message *ovgatev1.TransferMessage, descriptor int) (err error) {
	successor.store = message.GetStore()
	successor.descriptor, err = unix.Dup(descriptor)
	return err
}

// freezePublishedSession returns the holder, the client, and the successor's duplicate of the session's socket.
func freezePublishedSession(t *testing.T) (*transferLoop, plainClient, int) {
	loop, successor := newTransferLoop(t), &testSuccessor{}
	client := loop.openPlainClient(t)
	s := client.session
	s.request.Client, s.guest.route.location.Host.Name = netip.MustParseAddrPort("192.0.2.1:1"), "host"
	s.startLocalTransfer(successor, otherGateway)
	loop.finishIteration(0)
	loop.key, loop.store = s.holding.key, successor.store
	return loop, client, successor.descriptor
}

func (loop *transferLoop) handleSocketEvents() (clientEventCount int) {
	events := slices.DeleteFunc(loop.waitForEvents(0), func(event unix.EpollEvent) bool {
		return int(event.Fd) == loop.config.Socket.Descriptor() || int(event.Fd) == loop.wakeDescriptor
	})
	loop.handleEvents(events)
	loop.finishIteration(0)
	return len(events)
}

func (client plainClient) write(t *testing.T, text string) {
	_, err := unix.Write(client.descriptor, []byte(text))
	requireSuccess(t, err)
}

func TestCommitLeavesTheSocketAndItsEventsToTheSuccessor(t *testing.T) {
	loop, client, duplicate := freezePublishedSession(t)
	defer unix.Close(duplicate)
	client.write(t, "frozen,")
	loop.handleSocketEvents()
	loop.receiveStep(transfer.KindStored)
	client.write(t, "committed")
	if count := loop.handleSocketEvents(); count > 0 {
		t.Errorf("the previous holder has %d events of the socket, expected none", count)
	}
	buffer := make([]byte, 64)
	if count, err := unix.Read(duplicate, buffer); err != nil || string(buffer[:count]) != "frozen,committed" {
		t.Errorf("the successor reads %q with the error %v, expected all input since the freeze", buffer[:max(0, count)], err)
	}
}

func TestCancellationRepeatsTheEventsOfTheFreeze(t *testing.T) {
	loop, client, duplicate := freezePublishedSession(t)
	unix.Close(duplicate)
	client.write(t, "frozen")
	loop.handleSocketEvents()
	loop.receiveStep(transfer.KindRefused)
	if count := loop.handleSocketEvents(); count != 1 {
		t.Errorf("the socket has %d events after the cancellation, expected 1, which could report a RST", count)
	}
	if offset := client.session.machine.ToGuest.Offset(); offset != 6 {
		t.Errorf("the session has read %d bytes, expected 6", offset)
	}
}

// endCounter is the observer of an arriving session.
type endCounter struct {
	plainClient
	endCount int
}

func (counter *endCounter) OnEnd() { counter.endCount++ }

func TestStoredPublishedSessionUsesItsSocketOnlyAfterTheCommit(t *testing.T) {
	for _, kind := range []transfer.MessageKind{transfer.KindCommit, transfer.KindCancel} {
		holder, client, duplicate := freezePublishedSession(t)
		loop, observer := newTransferLoop(t), &endCounter{}
		loop.config.IngressAddress, loop.key, loop.store = fuzzIngress.Next(), holder.key, holder.store
		loop.store.Session.Target.Location.Endpoint = loop.config.Socket.Endpoint().String()
		if loop.transfers.storeSession(otherGateway, loop.key, loop.store); len(loop.sessions) > 0 {
			t.Fatal("a published session is stored without its socket")
		}
		client.write(t, "stored")
		loop.HandleLocalStore(otherGateway, loop.key, loop.store, &PlainClient{Descriptor: duplicate, Observer: observer})
		loop.runTasks()
		loop.advanceTime(time.Second)
		s := loop.transfers.holdings[loop.key].session
		if loop.handleSocketEvents(); s.machine.ToGuest.Offset() != 0 {
			t.Fatal("the stored session has read from its socket")
		}
		loop.receiveStep(kind)
		loop.handleSocketEvents()
		if kind == transfer.KindCommit {
			if offset := s.machine.ToGuest.Offset(); offset != 6 {
				t.Errorf("the adopted session has read %d bytes, expected 6", offset)
			}
			s.evict(session.NewReset("test"), 0)
		}
		holder.receiveStep(transfer.KindStored)
		_, err := unix.SendmsgN(client.descriptor, []byte{0}, nil, nil, unix.MSG_NOSIGNAL)
		if count := loop.config.Counts.Published.Load(); observer.endCount != 1 || count != 0 || !errors.Is(err, unix.EPIPE) && !errors.Is(err, unix.ECONNRESET) {
			t.Errorf("after step %d, the session has ended %d times, %d are counted, and the client's write has the error %v; expected 1, 0 and a closed socket", kind, observer.endCount, count, err)
		}
	}
}
