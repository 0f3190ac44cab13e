package sshconfig

import (
	"os/exec"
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
	paramikoScript = `import sys
sys.modules["invoke"] = None  # It is optional.
import paramiko
print(paramiko.SSHConfig.from_path(sys.argv[1]).lookup(sys.argv[2]).get("proxycommand", ""), end="")`
)

// getLibraryProxyCommands returns the ProxyCommand for host by the name of the library.
func getLibraryProxyCommands(t *testing.T, path, host string) map[string]string {
	testenv.RequireFile(t, "/usr/share/rubygems-integration/all/gems/net-ssh-*")
	testenv.RequireFile(t, "/usr/lib/*/libssh.so.4")
	testenv.RequireFile(t, "/usr/lib/python3/dist-packages/paramiko")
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

func TestLibrariesReachOnlyVMsAndTheirAliases(t *testing.T) {
	t.Parallel()
	path := writeBlocks(t, t.TempDir(), `Host database
    HostName db.ovgate
Host staging db.staging.ovgate
    HostName db.ovgate
    ProxyCommand staging-proxy
`)
	for host, expected := range map[string]string{
		"db": "", "db.ovgate.example": "", "192.0.2.1": "", "a'b'.ovgate": "", "staging": "staging-proxy", "db.staging.ovgate": "staging-proxy",
		"db.ovgate": proxyToHostName, "database": proxyToHostName,
	} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			for library, command := range getLibraryProxyCommands(t, path, host) {
				// paramiko has already expanded the tokens.
				if command != expected && (expected != proxyToHostName || command != "ovgate connect --ssh-host -- 'db.ovgate' 22") {
					t.Errorf("%s selected the ProxyCommand %q, expected %q", library, command, expected)
				}
			}
		})
	}
}
