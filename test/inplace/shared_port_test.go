package inplace

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
)

// queryWitness returns the incarnation in whose name endpoint answers a query about subject.
func queryWitness(t *testing.T, endpoint string, subject model.IncarnationID) (witness model.IncarnationID) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		socket, err := net.Dial("udp4", endpoint)
		if err != nil {
			return err
		}
		defer socket.Close()
		_ = socket.SetDeadline(time.Now().Add(time.Second))
		if _, err := socket.Write(frame.EncodeVerdictQuery(subject)); err != nil {
			return err
		}
		datagram := make([]byte, frame.QuerySize)
		size, err := socket.Read(datagram)
		if err != nil {
			return err
		}
		answer, err := frame.ParseVerdictAnswer(datagram[:size])
		witness = model.IncarnationID(answer.GetWitness())
		return err
	})
	return witness
}

// A client takes another witness at its gateway's endpoint for the end of that gateway.
func TestSharedPortAnswersForBothProcessesUntilTheFinish(t *testing.T) {
	const unknownSubject, queryCount = 1, 100
	s := startSite(t, 1)
	endpoint := s.GetNodeFlag(gatewayName, "listen")
	// The upgrade cannot finish while this client cannot connect to the new process.
	var isBlocked atomic.Bool
	session, err := s.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isBlocked.Load() {
			return nil, syscall.EPERM
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}).Dial(t.Context(), client.Target{Name: "server", Port: harness.EchoPort})
	if err != nil {
		t.Fatal(err)
	}
	defer session.Abort()
	isBlocked.Store(true)
	previous := queryWitness(t, endpoint, unknownSubject)
	process, next := s.startSuccessor(), previous
	waitForLog(t, process.logPath, "accepting in the place of the previous process")
	harness.WaitUntil(t, waitTimeout, func() error {
		if next = queryWitness(t, endpoint, unknownSubject); next == previous {
			return fmt.Errorf("only incarnation %s answers", previous)
		}
		return nil
	})
	for range queryCount {
		for _, subject := range []model.IncarnationID{previous, next} {
			if witness := queryWitness(t, endpoint, subject); witness != subject {
				t.Fatalf("the answer about %s has the witness %s, expected the same", subject, witness)
			}
		}
	}
	isBlocked.Store(false)
	waitForExit(t, s.node.PID)
	harness.RequireEcho(t, session)
	if witness := queryWitness(t, endpoint, previous); witness != next {
		t.Errorf("the witness is %s after the finish, expected %s", witness, next)
	}
}
