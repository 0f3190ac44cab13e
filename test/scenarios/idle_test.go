package scenarios

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/testenv"
)

// TestIdleSessionOutlastsEveryTimeout lowers the configurable timeouts, and waits for the fixed
// ones: a ticket's 15 s, and the 60 s of a host's record of a departed VM with its 30 s sweep.
func TestIdleSessionOutlastsEveryTimeout(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const shortTimeout, idleTime = "20s", 95 * time.Second
	c := startCluster(t, "--hosts", "4", "--host-timeout", shortTimeout, "--client-timeout", shortTimeout, "--control-flag=--ingress-quarantine="+shortTimeout)
	g := createGuest(t, c, "box")
	token := strings.TrimSpace(c.RunOvgate("token", "create", "--tenant", "demo", "--ttl", shortTimeout))
	command := c.NewOvgateCommand("connect", "--client-timeout", shortTimeout, g.name, strconv.Itoa(guestPort))
	command.Env = append(command.Env, "OVGATE_TOKEN="+token)
	user := startConnect(t, command)
	upload, download := newTransfers(user, g.accept(t))
	// A guest's packet can reveal its location, so the guest speaks first on another VM.
	other := createGuest(t, c, "other")
	otherUser := openWithForward(t, c, other.name)
	otherUpload, otherDownload := newTransfers(otherUser, other.accept(t))

	start := time.Now()
	for index, offset := range []time.Duration{0, 25 * time.Second, 70 * time.Second} {
		time.Sleep(time.Until(start.Add(offset)))
		for _, vm := range []string{g.name, other.name} {
			c.RequireMigration(vm, 300*time.Millisecond, "--to", "host-"+strconv.Itoa(index+1))
		}
	}
	time.Sleep(time.Until(start.Add(idleTime)))
	for index, x := range []*transfer{upload, download, otherDownload, otherUpload} {
		start := time.Now()
		require(t, errors.Join(x.send(1), x.receive(1)))
		if delay := time.Since(start); delay > maxImmediateDelay {
			t.Errorf("byte %d arrived after %s, expected at most %s", index, delay, maxImmediateDelay)
		}
	}
	require(t, errors.Join(upload.run(0), download.run(0), user.wait()))
}
