package loop

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreezeWithinAnIterationDeliversNothing(t *testing.T) {
	loop := newFuzzLoop(t)
	client := loop.openPlainClient(t)
	loop.finishIteration(0)
	client.sendFromGuest([]byte("before the freeze"))
	loop.peer.isFenced = true
	client.session.client.SendFin(0)
	if count, err := unix.Read(client.descriptor, make([]byte, 64)); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("the client read %d bytes with error %v, expected neither data nor an end of stream", count, err)
	}
	loop.finishIteration(0)
	if received := client.readAvailable(); len(received) > 0 || !client.session.isRemoved() {
		t.Errorf("the client got %q and the session's removal is %t, expected nothing and true", received, client.session.isRemoved())
	}
}
