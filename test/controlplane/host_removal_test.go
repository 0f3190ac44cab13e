package controlplane

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

func TestRemovedHostGetsNoBytesOfOpenSessions(t *testing.T) {
	test := startWebTest(t)
	session, host := test.OpenEchoSession("web", ""), test.GetNode("host-0")
	harness.RequireEcho(t, session)
	test.RunOvgate("node", "remove", host.Name, "--force")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if stalled := test.RunOvgate("session", "list", "--stalled"); !strings.Contains(stalled, "host_silent") {
			return fmt.Errorf("the stalled sessions are %q, expected one with host_silent", stalled)
		}
		return nil
	})
	// The other direction has the guest's retransmissions of its last echo, if the removal preceded the gateway's delayed ACK.
	sumGuestInput := func() float64 { return harness.SumMetric(t, host, "ovgate_host_bytes_total", `direction="to_guest"`) }
	previousByteCount := sumGuestInput()
	if previousByteCount == 0 {
		t.Fatal("the host has counted no bytes for the guest, expected the first message")
	}
	message, echo := bytes.Repeat([]byte("secret"), 100), make([]byte, 600)
	_, err := session.Write(message)
	requireSuccess(t, errors.Join(err, session.SetReadDeadline(time.Now().Add(2*time.Second))))
	if count, err := session.Read(echo); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes with error %v, expected the session to wait", count, err)
	}
	if byteCount := sumGuestInput() - previousByteCount; byteCount >= float64(len(message)) {
		t.Errorf("the removed host delivered %v bytes, expected no message", byteCount)
	}

	test.RunOvgate("node", "enroll", "--dir", filepath.Join(test.Directory, "credentials"), "--hosts", host.Name)
	requireSuccess(t, session.SetReadDeadline(time.Now().Add(harness.IOTimeout)))
	if _, err := io.ReadFull(session, echo); err != nil || !bytes.Equal(echo, message) {
		t.Fatalf("after the readmission, the echo is %q with error %v, expected the message", echo, err)
	}
}

func TestStatusNamesTheVMsOfARemovedHost(t *testing.T) {
	const problem = "VMs on host host-0, which is not registered: 1;"
	test := startWebTest(t)
	waitForProblem := func(isExpected bool) {
		t.Helper()
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if status := test.RunOvgate("status"); strings.Contains(status, problem) != isExpected {
				return fmt.Errorf("the status is %q, expected the presence of %q to be %t", status, problem, isExpected)
			}
			return nil
		})
	}
	harness.RequireEcho(t, test.OpenEchoSession("web", ""))
	waitForProblem(false)
	test.RunOvgate("node", "remove", "host-0", "--force")
	waitForProblem(true)
	// The removed host has not denied having the VM.
	if output := test.RunOvgate("status") + test.RunOvgate("vm", "list", "--misplaced"); strings.Contains(output, "web") {
		t.Errorf("the output is %q, expected no misplaced VM", output)
	}
	test.RunOvgate("vm", "delete", "web")
	waitForProblem(false)
}
