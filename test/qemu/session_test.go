package qemu

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const (
	// echoInterval separates a line's echo from the next line.
	echoInterval = 5 * time.Millisecond
	// connectTimeout is the time for which a gateway waits for the SYN-ACK of a running guest.
	connectTimeout = 5 * time.Second
)

// echoSession is an SSH session that sends numbered lines through cat, one at a time.
type echoSession struct {
	mutex sync.Mutex
	// sentTimes and echoTimes have one element for each line that has returned unchanged.
	sentTimes, echoTimes []time.Time
	err                  error
}

// newSSHCommand runs remoteCommand in the guest, through ovgate.
func (s *site) newSSHCommand(remoteCommand string) *exec.Cmd {
	return s.newOvgateCommand(append(append([]string{"ssh", "root@web-1"}, s.image.listSSHOptions()...), remoteCommand)...)
}

// newNeighborSSHCommand runs remoteCommand in the guest, over the provider's bridge.
func (s *site) newNeighborSSHCommand(remoteCommand string) *exec.Cmd {
	return s.newCommand(s.neighbor, append(append([]string{"ssh", "root@" + guestAddress}, s.image.listSSHOptions()...), remoteCommand)...)
}

// requireWaitingDial checks that the suspended guest is listed as paused, and that a new session waits for resumeGuest.
func (h *host) requireWaitingDial(t *testing.T, resumeGuest func()) {
	t.Helper()
	h.waitForListing(t, "paused")
	result := startCommand(h.site.newSSHCommand("true"))
	time.Sleep(connectTimeout + time.Second)
	resumeGuest()
	requireNoError(t, <-result)
}

func (s *site) startEchoSession(t *testing.T, command *exec.Cmd) *echoSession {
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	requireNoError(t, command.Start())
	session := &echoSession{}
	var exchanger sync.WaitGroup
	s.owner.Cleanup(exchanger.Wait)
	exchanger.Go(func() {
		err := session.exchangeLines(input, bufio.NewReader(output))
		input.Close()
		exitErr := command.Wait()
		session.mutex.Lock()
		defer session.mutex.Unlock()
		session.err = fmt.Errorf("the session has ended: %w; ssh: %w: %s", err, exitErr, &errorOutput)
	})
	session.waitForEcho(t, time.Now())
	return session
}

func (session *echoSession) exchangeLines(input io.Writer, output *bufio.Reader) error {
	for number := 0; ; number++ {
		expected, sentAt := fmt.Sprintln("line", number), time.Now()
		if _, err := io.WriteString(input, expected); err != nil {
			return err
		}
		if line, err := output.ReadString('\n'); err != nil {
			return err
		} else if line != expected {
			return fmt.Errorf("the echo is %q, expected %q", line, expected)
		}
		session.mutex.Lock()
		session.sentTimes, session.echoTimes = append(session.sentTimes, sentAt), append(session.echoTimes, time.Now())
		session.mutex.Unlock()
		time.Sleep(echoInterval)
	}
}

// waitForEcho waits until a line that was sent after start has returned. The result is the
// longest time without an echo from start until then.
func (session *echoSession) waitForEcho(t *testing.T, start time.Time) (stall time.Duration) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		requireNoError(t, session.err)
		previous := start
		for index, echoedAt := range session.echoTimes {
			if echoedAt.After(start) {
				stall, previous = max(stall, echoedAt.Sub(previous)), echoedAt
			}
			if session.sentTimes[index].After(start) {
				return nil
			}
		}
		return fmt.Errorf("no line that was sent after %s has returned", start.Format(time.StampMilli))
	})
	return stall
}

// requireShortStall checks promise P1 for a resume at start.
func (session *echoSession) requireShortStall(t *testing.T, start time.Time) {
	t.Helper()
	stall := session.waitForEcho(t, start)
	t.Logf("stall %s", stall.Round(100*time.Microsecond))
	if stall > maxStall {
		t.Errorf("the stall is %s, expected at most %s", stall, maxStall)
	}
}

// getLongestGap returns the longest time between two echoes that ended after start.
func (session *echoSession) getLongestGap(start time.Time) (gap time.Duration) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for index, echoedAt := range session.echoTimes[1:] {
		if echoedAt.After(start) {
			gap = max(gap, echoedAt.Sub(session.echoTimes[index]))
		}
	}
	return gap
}

func (session *echoSession) checkVMGone() error {
	if err := session.getError(); err == nil || !strings.Contains(err.Error(), "vm_gone") {
		return fmt.Errorf("expected the session to end with vm_gone: %w", err)
	}
	return nil
}

func (session *echoSession) getEchoCount() int {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return len(session.echoTimes)
}

func (session *echoSession) getError() error {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return session.err
}
