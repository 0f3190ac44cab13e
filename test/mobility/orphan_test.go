package mobility

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// The gateway sees no end of the dial's connection, and still waits for the paused guest when the client attaches.
func TestAbandonedDialEndsAtTheGateway(t *testing.T) {
	t.Parallel()
	cluster, network := startCluster(t)
	waitForSessionCount(t, cluster, 0)
	witness := cluster.OpenEchoSession("web", "")
	defer witness.Abort()
	resumed := make(chan error, 1)
	go func() {
		_, err := cluster.Migrate("web", 8*time.Second)
		resumed <- err
	}()
	waitForStalledSession(t, cluster)
	ctx, cancel := context.WithCancel(t.Context())
	failures := make(chan error, 1)
	go func() {
		_, err := network.newClient(cluster).Dial(ctx, client.Target{Name: "web", Port: harness.EchoPort})
		failures <- err
	}()
	waitForSessionCount(t, cluster, 2)
	network.isDown.Store(true)
	network.breakConnections(resetClientOnly)
	cancel()
	if err := <-failures; err == nil {
		t.Fatal("the dial has succeeded, expected an error")
	}
	network.isDown.Store(false)
	requireSuccess(t, <-resumed)
	waitForSessionCount(t, cluster, 1)
	harness.RequireEcho(t, witness)
}

// The client has the reply and the result in its socket. The successor keeps both until the client confirms them.
func TestStoppedClientConfirmsItsResultAtTheSuccessor(t *testing.T) {
	t.Parallel()
	const reply = "reply"
	fleet := startDuplexFleet(t, 2)
	fleet.RunOvgate("gateway", "drain", "gateway-1")
	command := fleet.NewOvgateCommand("connect", "web", strconv.Itoa(duplex.Port))
	output, err := command.StdoutPipe()
	requireSuccess(t, errors.Join(err, command.Start()))
	guest := fleet.Guest.AcceptAny()
	requireSuccess(t, guest.SetDeadline(time.Now().Add(harness.IOTimeout)))
	_, err = io.ReadAll(guest)
	requireSuccess(t, errors.Join(err, command.Process.Signal(syscall.SIGSTOP)))
	// The signal takes effect later. WUNTRACED reports the stop of all threads.
	_, err = syscall.Wait4(command.Process.Pid, nil, syscall.WUNTRACED, nil)
	requireSuccess(t, err)
	_, err = io.WriteString(guest, reply)
	requireSuccess(t, errors.Join(err, guest.Close()))
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if sessions := harness.DecodeRows[struct{ State string }](t, fleet.RunOvgate("session", "list", "--output", "json")); len(sessions) != 1 || sessions[0].State != "closing" {
			return fmt.Errorf("the sessions are %+v, expected one that is closing", sessions)
		}
		return nil
	})
	fleet.RunOvgate("gateway", "undrain", "gateway-1")
	retireGateway(t, fleet.Cluster, "gateway-0")
	waitForSessionCount(t, fleet.Cluster, 1)

	requireSuccess(t, command.Process.Signal(syscall.SIGCONT))
	received, err := io.ReadAll(output)
	if err = errors.Join(err, command.Wait()); err != nil || string(received) != reply {
		t.Errorf("connect printed %q with error %v, expected %q", received, err, reply)
	}
	waitForSessionCount(t, fleet.Cluster, 0)
}
