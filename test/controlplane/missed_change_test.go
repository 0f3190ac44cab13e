package controlplane

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// startMissedCAReplacement returns a session whose client is offline until endOutage, and has missed a replacement of the CA.
func startMissedCAReplacement(t *testing.T) (test webTest, session *client.Conn, endOutage func()) {
	test = startWebTest(t, "--gateway-flag=--reattach-timeout=10m") // The gateway sees the close, unlike that of a sleeping client.
	// The client's sockets close at the end of firstNetwork, and it opens none until the end of outage.
	firstNetwork, startOutage := context.WithCancel(t.Context())
	defer startOutage()
	outage, endOutage := context.WithCancel(t.Context())
	t.Cleanup(endOutage)
	dialer := test.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		isFirst := firstNetwork.Err() == nil
		if !isFirst && outage.Err() == nil {
			return nil, errors.New("the network is down")
		}
		socket, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err == nil && isFirst {
			context.AfterFunc(firstNetwork, func() { socket.Close() })
		}
		return socket, err
	}})
	session, err := dialer.Dial(t.Context(), client.Target{Name: "web", Port: harness.EchoPort})
	requireSuccess(t, err)
	t.Cleanup(func() { session.Abort() })
	harness.RequireEcho(t, session)

	startOutage()
	adminDirectory := test.copyClusterDirectory()
	test.runRotationStep(adminDirectory, "add")
	test.logIn()
	test.runRotationStep(adminDirectory, "activate")
	test.waitForEcho("web")
	return test, session, endOutage
}

func TestSessionReattachesAfterAMissedCAReplacementWithoutTheControlPlane(t *testing.T) {
	test, session, endOutage := startMissedCAReplacement(t)
	test.RunSim("node", "kill", "controls")
	endOutage()
	harness.RequireEcho(t, session)
}

func TestVerdictIsAcceptedAfterAMissedCAReplacementWithoutTheControlPlane(t *testing.T) {
	test, session, endOutage := startMissedCAReplacement(t)
	test.RunSim("node", "kill", session.Info().Gateway)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if !strings.Contains(test.RunOvgate("gateway", "list"), "dead") {
			return errors.New("the gateway has no verdict")
		}
		return nil
	})
	test.RunSim("node", "kill", "controls")
	endOutage()
	select {
	case <-session.Done():
		if failure, isFailure := errors.AsType[*client.Error](session.Err()); !isFailure || failure.Code != client.CodeGatewayLost {
			t.Errorf("the session ended with %v, expected gateway_lost", session.Err())
		}
	case <-time.After(harness.IOTimeout):
		t.Error("the session of the dead gateway is still open")
	}
}

func TestRestoredSuspensionEndsSessionsOnlyAtTheConfirmation(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("tenant", "update", "demo", "--suspend")
	restoreBackup := test.takeUnconfirmedBackup()
	test.RunOvgate("tenant", "update", "demo", "--resume")
	session := test.OpenEchoSession("web", "gateway-0")
	restoreBackup()
	test.waitForStatus(fenceNotice, true)
	// The feed is ordered, so a gateway that confirms this has the restored records.
	test.RunOvgate("gateway", "drain", "gateway-0")
	test.RunOvgate("gateway", "undrain", "gateway-0")
	select {
	case <-session.Done():
		t.Fatalf("the session ended with %v", session.Err())
	case <-time.After(2 * time.Second):
	}
	harness.RequireEcho(t, session)
	test.RunOvgate("confirm-restore", "--force")
	select {
	case <-session.Done():
	case <-time.After(harness.IOTimeout):
		t.Error("the session of the suspended tenant is still open after the confirmation")
	}
}
