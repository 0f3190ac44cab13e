package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/testenv"
)

func TestIncludedBlockFindsTheAliasesOfTheSelectedFile(t *testing.T) {
	testenv.RequireProgram(t, "ssh")
	directory := t.TempDir()
	t.Chdir(directory)
	blockPath := filepath.Join(directory, "block")
	if err := os.WriteFile("main", []byte("Include "+blockPath+"\n"+userSSHConfig), 0o600); err != nil {
		t.Fatal(err)
	}
	if status, _, stderr := runCommand(t, "config-ssh", "--ssh-config", blockPath, "--config", "config.yaml"); status != 0 {
		t.Fatal(stderr)
	}
	if settings, _ := querySSHSettings(nil, "-F", "main", "-oProxyCommand=own", "database"); settings["controlpath"] != "/tmp/shared-db.ovgate" {
		t.Errorf("with a proxy on the command line, the alias has ControlPath %q, expected its own", settings["controlpath"])
	}
	for _, shell := range []string{"/bin/sh", "/bin/bash"} {
		for _, arguments := range []string{"-F main database", "-F main deploy@release", "-F none -lFred database -CFmain ls -F none", "-F main -- database -F none"} {
			settings, _ := querySSHSettings([]string{"SHELL=" + shell}, strings.Fields(arguments)...)
			if proxy := settings["proxycommand"]; !strings.HasSuffix(proxy, " --ssh-host -- '%h' %p") {
				t.Errorf("with %s, ssh %s has ProxyCommand %q, expected that of an alias", shell, arguments, proxy)
			}
		}
	}
}
