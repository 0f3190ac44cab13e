package commands_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// formatLegacySocketName returns a name that release 0.2.0 gives a socket for the configuration file at path.
func formatLegacySocketName(path string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "[%q]", path))
	return fmt.Sprintf("%x-master", digest[:3])
}

func TestLoginAndLogoutRemoveTheSocketsOfRelease020(t *testing.T) {
	testenv.RequireRoot(t)
	cluster := startCluster(t)
	configPath, sockets := filepath.Join(t.TempDir(), "config.yaml"), createSocketDirectory(t)
	createSocket := func(path string) string {
		listener, err := net.Listen("unix", filepath.Join(sockets, formatLegacySocketName(path)))
		check(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener.Addr().String()
	}
	otherSocket := createSocket("/other.yaml")
	for _, arguments := range [][]string{{"login", "--token-stdin", "--broker", cluster.GetNodeFlag("control-0", "listen")}, {"logout"}} {
		ownSocket := createSocket(configPath)
		// OpenSSH takes the home directory from the password database, so the command gets a private mount of ~/.ssh.
		const script = `directory=$(getent passwd "$(id -u)" | cut -d: -f6)/.ssh; mkdir -p "$directory"; mount --bind "$0" "$directory"; exec "$@"`
		command := cluster.NewCommand("unshare", append([]string{"--mount", "sh", "-ec", script, sockets, harness.GetBinary(t, "ovgate"), "--config", configPath}, arguments...)...)
		command.Stdin = strings.NewReader(cluster.RunOvgate("token", "create", "--tenant", "demo"))
		runProgram(t, command)
		if _, err := os.Lstat(ownSocket); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Lstat of the socket after %s returned %v, expected no file", arguments[0], err)
		}
	}
	if _, err := os.Lstat(otherSocket); err != nil {
		t.Errorf("Lstat of another configuration's socket returned %v, expected no error", err)
	}
}
