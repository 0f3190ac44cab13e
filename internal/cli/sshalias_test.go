package cli

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/test/testenv"
)

const userSSHConfig = `Host database proxied
    HostName db.ovgate
Host old.ovgate
    HostName new.ovgate
Host fixed.ovgate
    HostName 10.1.0.2
Host staging db.staging.ovgate
    HostName db.ovgate
    ProxyCommand ovgate connect --tenant staging db 22
Host bastion
    HostName bastion.corp.example
Host *.corp.example
    User deploy
    ForwardAgent yes
Match originalhost release user deploy
    HostName db.ovgate
Host * !database !old.ovgate !other !release
    ProxyCommand corporate-proxy
Host *
    ControlMaster auto
    ControlPath /tmp/shared-%h
`

func TestManagedBlockSelectsOnlyVMsAndTheirAliases(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	directory := t.TempDir()
	t.Chdir(directory)
	path := filepath.Join(directory, `the "user's" config`)
	if err := os.WriteFile(path, []byte(userSSHConfig), 0o600); err != nil {
		t.Fatal(err)
	}
	getSettings := func(arguments ...string) map[string]string {
		settings, _ := querySSHSettings(nil, append([]string{"-F", path}, arguments...)...)
		return settings
	}
	original := map[string]map[string]string{}
	for _, host := range []string{"bastion", "web.corp.example", "staging", "db.staging.ovgate", "-oHostName=db.ovgate staging", "proxied", "-oProxyCommand=staging-proxy db.ovgate", "-J bastion db.ovgate", "-oHostName=192.0.2.1 database", "-oHostName=a'$(>injected)' database", "a'$(>injected)'", "$(>injected)"} {
		original[host] = getSettings(strings.Fields(host)...)
	}
	if status, _, stderr := runCommand(t, "config-ssh", "--ssh-config", path, "--config", "config.yaml"); status != 0 {
		t.Fatal(stderr)
	}
	for host, expected := range original {
		if settings := getSettings(strings.Fields(host)...); !maps.Equal(settings, expected) {
			maps.DeleteFunc(settings, func(name, value string) bool { return expected[name] == value })
			t.Errorf("the block changed the settings of %q to %v", host, settings)
		}
	}
	if _, err := os.Stat("injected"); err == nil {
		t.Error("the shell interpreted a host name")
	}
	// Without a login, no scope has a shared connection.
	for arguments, token := range map[string]string{"Web.ovgate": "%n", "fixed.ovgate": "%n", "database": "%h", "old.ovgate": "%h", "-o HostName=db.ovgate other": "%h"} {
		settings := getSettings(strings.Fields(arguments)...)
		if proxy, socket := settings["proxycommand"], settings["controlpath"]; !strings.HasSuffix(proxy, " --ssh-host -- '"+token+"' %p") || socket != "" {
			t.Errorf("ssh %s has ProxyCommand %q and ControlPath %q, expected a session to %s and no control socket", arguments, proxy, socket, token)
		}
	}
}

func TestSecondPassLeavesAnAliasWithAProxyAlone(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	path := filepath.Join(t.TempDir(), "config")
	if err := os.WriteFile(path, []byte("Host staging\nHostName db.ovgate\nProxyCommand staging-proxy\nMatch final all\nControlPath /own\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if status, _, stderr := runCommand(t, "config-ssh", "--ssh-config", path, "--config", path+".yaml"); status != 0 {
		t.Fatal(stderr)
	}
	if settings, _ := querySSHSettings(nil, "-F", path, "staging"); settings["controlpath"] != "/own" {
		t.Errorf("the alias has ControlPath %q, expected its own", settings["controlpath"])
	}
}

func TestControlPathThatCannotFitIsNotUsed(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	for size, expectedPrefix := range map[int]string{40: `ControlPath="/ddd`, 70: `ControlPath="none"`} {
		options := scopeControlPath([]string{"-F", os.DevNull, "-oControlPath=/" + strings.Repeat("d", size) + "/s", "web.ovgate"}, "scope", "web")
		if len(options) != 2 || !strings.HasPrefix(options[1], expectedPrefix) {
			t.Errorf("the options for a directory of %d characters are %q, expected %s", size, options, expectedPrefix)
		}
	}
}

// ssh derives a control socket's name from the HostName, which does not select the VM of VM.ovgate.
func TestVMsWithOneHostNameShareNoConnection(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	t.Chdir(t.TempDir())
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"ssh": "Host prod.ovgate\n    HostName 10.1.0.5\n", "ca.pem": string(authority.CertificatePEM()),
		"config.yaml": "brokers: ['127.0.0.1:1']\nca_file: ca.pem\ntoken: secret\n",
	} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if status, _, stderr := runCommand(t, "config-ssh", "--ssh-config", "ssh", "--config", "config.yaml"); status != 0 {
		t.Fatal(stderr)
	}
	for arguments, isShared := range map[string]bool{"web.ovgate": true, "Web.ovgate": true, "prod.ovgate": false, "-oHostName=10.1.0.5 web.ovgate": false} {
		settings, _ := querySSHSettings(nil, strings.Fields("-F ssh "+arguments)...)
		if socket := settings["controlpath"]; (socket != "") != isShared || !hasProxy(settings) {
			t.Errorf("ssh %s has ControlPath %q and ProxyCommand %q, expected a proxy and a control socket: %t", arguments, socket, settings["proxycommand"], isShared)
		}
	}
}
