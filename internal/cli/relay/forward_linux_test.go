package relay

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
)

const testTimeout = 30 * time.Second

// pausedVM answers no OpenSession, until the test takes the attempt and calls its refuse.
type pausedVM struct {
	address  string
	attempts chan attempt
	messages chan error
}

type attempt struct {
	ctx    context.Context
	refuse func()
}

func startForwarder(t *testing.T, clientTimeout time.Duration) (*Forwarder, pausedVM) {
	return startForwarderWithSlots(t, clientTimeout, make(SessionSlots, 2*maxAbortedSessions))
}

func startForwarderWithSlots(t *testing.T, clientTimeout time.Duration, slots SessionSlots) (*Forwarder, pausedVM) {
	t.Parallel()
	listeners, err := ListenLoopback(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	vm := pausedVM{listeners[0].Addr().String(), make(chan attempt, 2*maxAbortedSessions), make(chan error, 2*maxAbortedSessions)}
	forwarder := &Forwarder{ClientTimeout: clientTimeout, Slots: slots, ReportError: func(err error) { vm.messages <- err }}
	forwarder.OpenSession = func(ctx context.Context) (*client.Conn, error) {
		ctx, refuse := context.WithCancel(ctx)
		vm.attempts <- attempt{ctx, refuse}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for _, listener := range listeners {
		go forwarder.Serve(t.Context(), listener)
	}
	return forwarder, vm
}

func receiveValue[Value any](t *testing.T, values <-chan Value, description string) Value {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no %s within %v", description, testTimeout)
		panic("unreachable")
	}
}

func (vm pausedVM) dial(t *testing.T) *net.TCPConn {
	conn, err := net.Dial("tcp", vm.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn.(*net.TCPConn)
}

func (vm pausedVM) sendAndReset(t *testing.T, message string) attempt {
	conn := vm.dial(t)
	opening := receiveValue(t, vm.attempts, "session")
	if _, err := conn.Write([]byte(message)); errors.Join(err, conn.SetLinger(0), conn.Close()) != nil {
		t.Fatal(err)
	}
	return opening
}

func TestResetWithoutBytesEndsAnOpeningSession(t *testing.T) {
	_, vm := startForwarder(t, time.Hour)
	receiveValue(t, vm.sendAndReset(t, "").ctx.Done(), "end of the session")
}

func TestBytesBeforeAResetWaitForTheClientTimeout(t *testing.T) {
	const clientTimeout = 2 * time.Second
	_, vm := startForwarder(t, clientTimeout)
	start := time.Now()
	receiveValue(t, vm.sendAndReset(t, "request").ctx.Done(), "end of the session")
	if elapsed := time.Since(start); elapsed < clientTimeout {
		t.Errorf("the session ended after %v, expected at least %v", elapsed, clientTimeout)
	}
}

func TestAbortedSessionsAreBounded(t *testing.T) {
	forwarder, vm := startForwarder(t, time.Hour)
	var aborted []attempt
	for range maxAbortedSessions {
		aborted = append(aborted, vm.sendAndReset(t, "request"))
	}
	for deadline := time.Now().Add(testTimeout); forwarder.abortedCount.Load() < maxAbortedSessions; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d aborted sessions wait, expected %d", forwarder.abortedCount.Load(), maxAbortedSessions)
		}
	}
	vm.dial(t)
	if err := receiveValue(t, vm.messages, "message"); client.GetCode(err) != client.CodeResourceExhausted {
		t.Errorf("the message is %v, expected resource_exhausted", err)
	}
	select {
	case <-vm.attempts:
		t.Fatal("a session was opened beyond the limit")
	case <-time.After(2 * resetPollInterval):
	}
	for index, session := range aborted {
		if session.ctx.Err() != nil {
			t.Fatalf("the bytes of session %d were discarded", index)
		}
	}
	aborted[0].refuse()
	receiveValue(t, vm.attempts, "session for the waiting connection")
}

func TestNewSessionsLeaveDescriptorsForRecovery(t *testing.T) {
	const descriptorLimit, listenerCount, expectedCount = 80, 2, 6
	_, vm := startForwarderWithSlots(t, time.Hour, make(SessionSlots, countSessionSlots(descriptorLimit, listenerCount)))
	var last attempt
	for range expectedCount {
		vm.dial(t)
		last = receiveValue(t, vm.attempts, "session")
	}
	vm.dial(t)
	select {
	case <-vm.attempts:
		t.Fatalf("more than %d sessions were opened", expectedCount)
	case err := <-vm.messages:
		if client.GetCode(err) != client.CodeResourceExhausted {
			t.Errorf("the message is %v, expected resource_exhausted", err)
		}
	}
	last.refuse()
	receiveValue(t, vm.attempts, "session for the waiting connection")
}
