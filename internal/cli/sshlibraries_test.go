package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/testenv"
)

// Each script prints the ProxyCommand that its library selects. Its arguments are a configuration file and a host.
const (
	netSSHScript = `require "net/ssh"
print Net::SSH::Config.for(ARGV[1], [ARGV[0]])[:proxy]&.command_line_template`
	libSSHScript = `import ctypes, sys
OPTION_HOST, OPTION_PROXY_COMMAND = 0, 19
library = ctypes.CDLL("libssh.so.4")
library.ssh_new.restype = ctypes.c_void_p
session, command = ctypes.c_void_p(library.ssh_new()), ctypes.c_char_p(b"")
if library.ssh_options_set(session, OPTION_HOST, sys.argv[2].encode()) != 0:
    sys.exit()  # It refuses the name.
assert library.ssh_options_parse_config(session, sys.argv[1].encode()) == 0
library.ssh_options_get(session, OPTION_PROXY_COMMAND, ctypes.byref(command))
print(command.value.decode(), end="")`
	paramikoScript = `import paramiko, sys
print(paramiko.SSHConfig.from_path(sys.argv[1]).lookup(sys.argv[2]).get("proxycommand", ""), end="")`
)

func writeManagedBlock(t *testing.T, userConfig string) (path string) {
	testenv.RequireProgram(t, "ssh")
	directory := t.TempDir()
	path = filepath.Join(directory, "config")
	if err := os.WriteFile(path, []byte(userConfig), 0o600); err != nil {
		t.Fatal(err)
	}
	if status, _, stderr := runCommand(t, "config-ssh", "--ssh-config", path, "--config", filepath.Join(directory, "config.yaml")); status != 0 {
		t.Fatal(stderr)
	}
	return path
}

// getLibraryProxyCommands returns the ProxyCommand for host by the name of the library.
func getLibraryProxyCommands(t *testing.T, path, host string) map[string]string {
	testenv.RequireFile(t, "/usr/share/rubygems-integration/all/gems/net-ssh-*")
	testenv.RequireFile(t, "/usr/lib/*/libssh.so.4")
	testenv.RequireFile(t, "/usr/lib/python3/dist-packages/paramiko")
	testenv.RequireFile(t, "/usr/lib/python3/dist-packages/invoke")
	proxyCommands := map[string]string{}
	for library, command := range map[string]*exec.Cmd{
		"Net::SSH": exec.Command(testenv.RequireProgram(t, "ruby"), "-e", netSSHScript, path, host),
		"libssh":   exec.Command(testenv.RequireProgram(t, "python3"), "-c", libSSHScript, path, host),
		"paramiko": exec.Command("/usr/bin/python3", "-c", paramikoScript, path, host),
	} {
		output, err := command.Output()
		if err != nil {
			t.Fatalf("look up %s with %s: %v", host, library, err)
		}
		proxyCommands[library] = string(output)
	}
	return proxyCommands
}

// libSSHCommandSuffix has the only token for a host that libssh expands.
const libSSHCommandSuffix = "--ssh-host -- '%h' %p"

func TestSSHLibrariesUseTheBlockOnlyForVMs(t *testing.T) {
	path := writeManagedBlock(t, "")
	for _, host := range []string{"db", "db.ovgate.example", "192.0.2.1", "a'b'.ovgate"} {
		for library, command := range getLibraryProxyCommands(t, path, host) {
			if command != "" {
				t.Errorf("%s selected the ProxyCommand %q for %s, expected none", library, command, host)
			}
		}
	}
	if command := getLibraryProxyCommands(t, path, "db.ovgate")["libssh"]; !strings.HasSuffix(command, libSSHCommandSuffix) {
		t.Errorf("libssh selected the ProxyCommand %q for a VM, expected that of the block", command)
	}
}

func TestKnownOnlyLibSSHIgnoresTheProxyOfAnAliasWithTheSuffix(t *testing.T) {
	for library, command := range getLibraryProxyCommands(t, writeManagedBlock(t, userSSHConfig), "db.staging.ovgate") {
		expectedSuffix := "--tenant staging db 22"
		if library == "libssh" {
			expectedSuffix = libSSHCommandSuffix
		}
		if !strings.HasSuffix(command, expectedSuffix) {
			t.Errorf("%s selected the ProxyCommand %q, expected the suffix %q", library, command, expectedSuffix)
		}
	}
}

func TestKnownParamikoNeedsInvokeForTheBlock(t *testing.T) {
	testenv.RequireFile(t, "/usr/lib/python3/dist-packages/paramiko")
	output, err := exec.Command("/usr/bin/python3", "-c", "import sys; sys.modules['invoke'] = None\n"+paramikoScript, writeManagedBlock(t, ""), "other").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "import of invoke halted") {
		t.Fatalf("the lookup ended with error %v, expected the known failure to import invoke: %s", err, output)
	}
}
