package signon

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/cli/sso"
	"github.com/ovgate/ovgate/test/harness"
)

// runOnTerminal runs a command whose stdin and stderr are a terminal with input typed ahead, and returns the terminal's output.
func (l *laptop) runOnTerminal(input string, arguments ...string) (string, error) {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	check(l.t, err)
	defer master.Close()
	index, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	check(l.t, errors.Join(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0)))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", index), os.O_RDWR|unix.O_NOCTTY, 0)
	check(l.t, err)
	_, err = master.WriteString(input)
	check(l.t, err)
	command := l.newCommand(arguments...)
	command.Stdin, command.Stderr = terminal, terminal
	check(l.t, errors.Join(command.Start(), terminal.Close()))
	output, _ := io.ReadAll(master) // It ends with EIO once the command has exited.
	return string(output), command.Wait()
}

func TestFirstLoginNeedsAPinOrAConfirmation(t *testing.T) {
	t.Parallel()
	cluster, p, _ := startCluster(t)
	discovered, err := sso.Discover(t.Context(), p.issuer, clientID)
	check(t, err)
	grant, err := discovered.AuthorizeInBrowser(t.Context(), 0, newBrowser(t).submitPassword)
	path := filepath.Join(t.TempDir(), "token")
	check(t, errors.Join(err, os.WriteFile(path, []byte(grant.IDToken), 0o600)))
	user := newLaptop(t, cluster)
	arguments := []string{"login", "--broker", user.broker, "--tenant", "demo", "--id-token-file", path}

	for _, stdin := range []io.Reader{nil, strings.NewReader("yes\n")} {
		command := user.newCommand(arguments...)
		command.Stdin = stdin
		_, err = harness.Run(command)
		requireError(t, err, "unauthenticated", "needs --ca-pin or --ca-file")
	}
	const endOfFile = "\x04"
	for _, input := range []string{"no\n", "\n", endOfFile} {
		if output, err := user.runOnTerminal(input, arguments...); err == nil || !strings.Contains(output, "was not confirmed") {
			t.Errorf("the answer %q gave %v and %q, expected a refusal", input, err, output)
		}
	}
	if _, err := os.Stat(user.path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the configuration file returned %v, expected none after the refusals", err)
	}
	if tokens := cluster.RunOvgate("token", "list", "--tenant", "demo"); strings.Contains(tokens, email) {
		t.Errorf("the tokens are %s, expected that the server got no ID token", tokens)
	}
	if output, err := user.runOnTerminal("yes\n", arguments...); err != nil || !strings.Contains(output, user.pin) {
		t.Fatalf("the confirmed login gave %v and %q, expected success and the pin %s", err, output, user.pin)
	}
	check(t, user.checkEcho())
}
