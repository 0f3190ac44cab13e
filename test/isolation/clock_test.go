package isolation

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// buildWithWallOffset builds ovgate and ovgate-sim with a package time whose wall clock, and only
// that, has an offset. No kernel facility does this for one process, and Go programs bypass libc.
func buildWithWallOffset(t *testing.T) (directory string) {
	directory = t.TempDir()
	root, err := harness.Run(exec.Command("go", "env", "GOROOT"))
	requireSuccess(t, err)
	originalPath := filepath.Join(strings.TrimSpace(root), "src", "time", "time.go")
	original, err := os.ReadFile(originalPath)
	requireSuccess(t, err)
	addition, err := os.ReadFile("testdata/wall_offset.go.txt")
	requireSuccess(t, err)
	patched := strings.NewReplacer(
		"sec, nsec, mono := runtimeNow()\n", "sec, nsec, mono := runtimeNow()\nsec += *wallOffset\n",
		`_ "unsafe"`, `"syscall"; "unsafe"`,
	).Replace(string(original)) + string(addition)
	patchedPath, overlayPath := filepath.Join(directory, "time.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {originalPath: patchedPath}})
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(patchedPath, []byte(patched), 0o600))
	requireSuccess(t, os.WriteFile(overlayPath, overlay, 0o600))
	// Nearly every package is compiled again, on all cores, beside tests that check deadlines.
	build := exec.CommandContext(t.Context(), "nice", "-n", "19", "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", directory+"/", "./cmd/ovgate", "./cmd/ovgate-sim")
	build.Dir = harness.GetRepositoryRoot(t)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with a wall clock offset: %v\n%s", err, output)
	}
	return directory
}

// wallClock is the clock of the processes that newCommand starts, and of their children.
type wallClock struct {
	test            isolationTest
	binaryDirectory string
	file            *os.File
}

func newWallClock(test isolationTest, binaryDirectory string, offset time.Duration) wallClock {
	file, err := os.Create(filepath.Join(test.t.TempDir(), "offset"))
	requireSuccess(test.t, err)
	test.t.Cleanup(func() { file.Close() })
	clock := wallClock{test, binaryDirectory, file}
	clock.setOffset(offset)
	return clock
}

func (clock wallClock) setOffset(offset time.Duration) {
	_, err := clock.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(offset/time.Second)), 0)
	requireSuccess(clock.test.t, err)
}

func (clock wallClock) newCommand(program string, arguments ...string) *exec.Cmd {
	command := clock.test.NewCommand(filepath.Join(clock.binaryDirectory, program), arguments...)
	command.Env = append(command.Env, "WALL_OFFSET_FILE="+clock.file.Name())
	return command
}

var logTimePattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+(Z|[+-]\d\d:\d\d)`)

// requireLogOffset confirms from the node's last log line that its clock has the offset.
func requireLogOffset(t *testing.T, node harness.Node, expected time.Duration) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		content, err := os.ReadFile(node.LogFile)
		requireSuccess(t, err)
		timestamps := logTimePattern.FindAll(content, -1)
		last, err := time.Parse(time.RFC3339, string(timestamps[len(timestamps)-1]))
		if offset := time.Until(last); err == nil && (offset-expected).Abs() > harness.IOTimeout {
			return fmt.Errorf("the log of %s is %s ahead, expected %s", node.Name, offset, expected)
		}
		return err
	})
}

func TestClockSkew(t *testing.T) {
	t.Parallel()
	binaryDirectory := buildWithWallOffset(t)
	for name, sign := range map[string]time.Duration{"gateway ahead": 1, "gateway behind": -1} {
		t.Run(name, func(t *testing.T) {
			test := startIsolationTest(t, "--gateways=1")
			test.RunSim("vm", "create", "web")
			gatewayOffset := sign * 2 * time.Minute
			gatewayClock, clientClock := newWallClock(test, binaryDirectory, gatewayOffset), newWallClock(test, binaryDirectory, -sign*15*time.Minute)
			test.RunSim("node", "kill", "gateway-0")
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if state := test.ListGateways()[0].State; state != "dead" {
					return fmt.Errorf("the killed incarnation is %s, expected dead", state)
				}
				return nil
			})
			_, err := harness.Run(gatewayClock.newCommand("ovgate-sim", "--dir", test.Directory, "node", "start", "gateway-0"))
			requireSuccess(t, err)
			session := test.OpenEchoSession("web", "")
			requireLogOffset(t, test.GetNode("gateway-0"), gatewayOffset)

			forward := harness.StartProcess(t, clientClock.newCommand("ovgate", "forward", "web", "0:7"))
			forwarded, err := net.Dial("tcp", strings.TrimPrefix(forward, "listening on "))
			requireSuccess(t, err)
			defer forwarded.Close()
			harness.RequireEcho(t, forwarded)
			used := test.getOffer("web", "gateway-0")
			test.requireResult("first use", used.Endpoint, used.Ticket, opened)
			for _, offset := range []time.Duration{-gatewayOffset, 30 * gatewayOffset, gatewayOffset} {
				offer := test.getOffer("web", "gateway-0")
				gatewayClock.setOffset(offset)
				clientClock.setOffset(-offset)
				// Every periodic task of the gateway runs at least once with the new offset.
				test.RunSim("vm", "migrate", "web", "--blackout=1s")
				harness.RequireEcho(t, session)
				harness.RequireEcho(t, forwarded)
				test.requireResult("a ticket from before the step", offer.Endpoint, offer.Ticket, opened)
				requireLogOffset(t, test.GetNode("gateway-0"), offset)
				if result := test.presentTicket(used.Endpoint, used.Ticket); !strings.Contains(result, "the ticket has") {
					t.Errorf("a replay after a step returned %q, expected a used or expired ticket", result)
				}
			}

			// The resets take the second half of a drain's deadline.
			const deadline = 8 * time.Second
			drainTime := time.Now()
			test.RunOvgate("gateway", "drain", "gateway-0", "--deadline="+deadline.String())
			select {
			case <-session.Done():
			case <-time.After(harness.IOTimeout):
			}
			if elapsed := time.Since(drainTime); client.GetCode(session.Err()) == "" || elapsed < deadline/2-time.Second {
				t.Errorf("%s after a drain with a deadline of %s, the session's error is %v", elapsed, deadline, session.Err())
			}
		})
	}
}
