package sshconfig

import (
	"errors"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/testenv"
)

const (
	proxyToHostName     = "ovgate connect --ssh-host -- '%h' %p"
	proxyToOriginalHost = "ovgate connect --ssh-host -- '%n' %p"

	userSettings = `Host database proxied
    HostName db.ovgate
Host old.ovgate
    HostName new.ovgate
Host fixed.ovgate
    HostName 10.1.0.2
Host staging db.staging.ovgate
    HostName db.ovgate
    ProxyCommand ovgate connect --tenant staging db 22
Host proxied
    ProxyJump bastion
Host bastion vm-legacy
    HostName bastion.corp.example
Host vm-* !vm-local
    HostName %h.ovgate
Host *.corp.example
    User deploy
    ForwardAgent yes
Host *
    ControlMaster auto
    ControlPath /tmp/shared-%h
`
)

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
		t.Fatal(err)
	}
}

// writeBlocks writes content with the blocks to a file in directory, and returns its path.
func writeBlocks(t *testing.T, directory, content string) (path string) {
	t.Helper()
	testenv.RequireProgram(t, "ssh")
	path = filepath.Join(directory, `the "user's" config`)
	writeFile(t, path, content)
	updated, err := WriteBlocks(content, Options{Home: "/home/missing", Path: path, Command: "ovgate connect"})
	if err != nil {
		t.Fatal(err)
	}
	writeFile(t, path, updated)
	return path
}

func getSettings(t *testing.T, path, host string) map[string]string {
	t.Helper()
	settings := querySettings("-F", path, host)
	if len(settings) == 0 {
		t.Fatalf("ssh refuses %s for host %s", path, host)
	}
	return settings
}

// expectRoute also requires that a host with a proxy of the blocks has no control socket.
func expectRoute(t *testing.T, path, host, expectedProxy string) {
	t.Helper()
	settings := getSettings(t, path, host)
	isManaged := expectedProxy == proxyToHostName || expectedProxy == proxyToOriginalHost
	if settings["proxycommand"] != expectedProxy || isManaged && settings["controlpath"] != "" {
		t.Errorf("%s has ProxyCommand %q and ControlPath %q, expected %q, and no socket with a proxy of the blocks", host, settings["proxycommand"], settings["controlpath"], expectedProxy)
	}
}

func TestBlocksSelectOnlyVMsAndTheirAliases(t *testing.T) {
	t.Parallel()
	for name, content := range map[string]string{
		"plain":            userSettings,
		"CRLF":             strings.ReplaceAll(userSettings, "\n", "\r\n"),
		"no final newline": strings.TrimSpace(userSettings),
		"tabs and case":    strings.NewReplacer("    HostName ", "\thostname\t", "Host ", "HOST\t ", "ProxyJump", "proxyjump").Replace(userSettings),
		"equals signs":     strings.NewReplacer("HostName ", "HostName=", "Host ", "Host = ").Replace(userSettings),
		"quotes":           strings.NewReplacer(" db.ovgate", ` "DB.ovgate"`, " database", ` "database"`, " new.ovgate", " 'new.ovgate'").Replace(userSettings),
		"comments":         "# Host bastion\n\n" + strings.NewReplacer(" db.ovgate\n", " db.ovgate # caf\xe9\n", "database proxied", "database proxied # bastion").Replace(userSettings),
		"general proxy":    userSettings + "Host * !database !vm-*\n    ProxyCommand corporate-proxy\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, originalPath := writeBlocks(t, t.TempDir(), content), filepath.Join(t.TempDir(), "config")
			writeFile(t, originalPath, content)
			for _, host := range []string{"bastion", "web.corp.example", "staging", "db.staging.ovgate", "proxied", "vm-legacy", "vm-local", "db", "db.ovgate.example"} {
				if settings, expected := getSettings(t, path, host), getSettings(t, originalPath, host); !maps.Equal(settings, expected) {
					maps.DeleteFunc(settings, func(name, value string) bool { return expected[name] == value })
					t.Errorf("the blocks changed the settings of %s to %v", host, settings)
				}
			}
			for _, host := range []string{"Web.ovgate", "database", "old.ovgate", "vm-1"} {
				expectRoute(t, path, host, proxyToHostName)
			}
			expectRoute(t, path, "fixed.ovgate", proxyToOriginalHost)
			first, _ := os.ReadFile(path)
			second, _ := os.ReadFile(writeBlocks(t, t.TempDir(), string(first)))
			if removed, err := RemoveBlocks(string(second)); err != nil || removed != content || string(first) != string(second) {
				t.Errorf("a second run changed %q to %q, or the removal left %q with error %v", first, second, removed, err)
			}
			if strings.Contains(string(first), "Match") {
				t.Errorf("the blocks have a Match line: %s", first)
			}
		})
	}
}

func TestPartlyOverlappingWildcardsKeepTheirOwnRoutes(t *testing.T) {
	t.Parallel()
	path := writeBlocks(t, t.TempDir(), `Host staging-*
    ProxyCommand staging-proxy
Host corp-* !*.ovgate
    ProxyCommand corp-proxy
Host *-old
    HostName legacy.example
Host fixed-*
    HostName 10.1.0.2
Host vm-*
    HostName %h.ovgate
Host * !vm-*
    ProxyCommand general-proxy
`)
	expectRoute(t, path, "staging-db.ovgate", "staging-proxy")
	expectRoute(t, path, "vm-1-old", "")
	expectRoute(t, path, "fixed-1.ovgate", proxyToOriginalHost)
	for _, host := range []string{"db.ovgate", "corp-db.ovgate", "vm-1"} {
		expectRoute(t, path, host, proxyToHostName)
	}
}

const matchSectionWithProxy = "Match originalhost db.staging.ovgate\nHostName db.ovgate\nProxyCommand staging-proxy\n"

func TestProxyInAMatchSectionKeepsItsHosts(t *testing.T) {
	t.Parallel()
	includedPath := filepath.Join(t.TempDir(), "included")
	writeFile(t, includedPath, "Host *\nHostName db.ovgate\nProxyCommand staging-proxy\n")
	for _, content := range []string{matchSectionWithProxy, "Match originalhost db.staging.ovgate\nInclude " + includedPath + "\n"} {
		expectRoute(t, writeBlocks(t, t.TempDir(), content), "db.staging.ovgate", "staging-proxy")
	}
	expectRoute(t, writeBlocks(t, t.TempDir(), "Match host other\nUser alice\n"), "db.ovgate", proxyToHostName)
}

func TestBlocksShareNoConnectionByDefault(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ssh")
	path := filepath.Join(t.TempDir(), "config")
	writeFile(t, path, userSettings)
	updated, err := WriteBlocks(userSettings, Options{Home: "/home/missing", Path: path, Command: "ovgate connect"})
	if err != nil {
		t.Fatal(err)
	}
	writeFile(t, path, updated)
	for _, arguments := range []string{"Web.ovgate", "fixed.ovgate", "database", "old.ovgate", "vm-1", "-oProxyCommand=staging-proxy db.ovgate", "-J bastion db.ovgate", "-oHostName=192.0.2.1 database"} {
		if settings := querySettings(append([]string{"-F", path}, strings.Fields(arguments)...)...); settings["controlmaster"] != "auto" || settings["controlpath"] != "" {
			t.Errorf("ssh %s has ControlMaster %q and ControlPath %q, expected auto and no control socket", arguments, settings["controlmaster"], settings["controlpath"])
		}
	}
}

func TestNameWithAQuoteReachesNoShell(t *testing.T) {
	t.Parallel()
	// Recent versions of ssh refuse such a name on the command line. A second pass matches the HostName instead.
	path := writeBlocks(t, t.TempDir(), "Match final all\n")
	for hostName, expected := range map[string]string{"a'b'.ovgate": "", "ab.ovgate": proxyToHostName} {
		settings := querySettings("-F", path, `-oHostName="`+hostName+`"`, "other")
		if settings["hostname"] != hostName || settings["proxycommand"] != expected {
			t.Errorf("HostName %q has ProxyCommand %q, expected %q for %s", settings["hostname"], settings["proxycommand"], expected, hostName)
		}
	}
}

func TestLaterProxyOfTheUserTakesPrecedence(t *testing.T) {
	t.Parallel()
	path := writeBlocks(t, t.TempDir(), "Host other\n")
	content, _ := os.ReadFile(path)
	writeFile(t, path, strings.Replace(string(content), "Host other\n", "Host test.ovgate\nProxyCommand staging-proxy\n", 1))
	if proxy := getSettings(t, path, "test.ovgate")["proxycommand"]; proxy != "staging-proxy" {
		t.Errorf("the host has ProxyCommand %q, expected its own", proxy)
	}
}

func TestSecondPassKeepsTheProxyOfAnAlias(t *testing.T) {
	t.Parallel()
	path := writeBlocks(t, t.TempDir(), "Host staging\nHostName db.ovgate\nProxyCommand staging-proxy\nMatch final all\nControlMaster auto\n")
	expectRoute(t, path, "staging", "staging-proxy")
}

func TestAliasesOfIncludedFilesAreFound(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	mainPath, blockPath := filepath.Join(home, ".ssh/config"), filepath.Join(home, ".ssh/config.d/ovgate")
	for name, content := range map[string]string{
		"config":        "Include config.d/* ~/.ssh/tilde missing config\nHost main\nHostName a.ovgate\nHost other\nInclude inactive\nMatch exec false\nHostName b.ovgate\n",
		"config.d/work": "Host work\nHostName a.ovgate\n", "config.d/.work.swp": "Host hidden\nHostName a.ovgate\n",
		"tilde": "Host tilde\nHostName a.ovgate\n", "inactive": "Host inactive\nHostName a.ovgate\n",
	} {
		writeFile(t, filepath.Join(home, ".ssh", name), content)
	}
	for _, path := range []string{mainPath, blockPath} {
		blocks, err := WriteBlocks("", Options{Home: home, Path: path, Command: "ovgate connect"})
		if expected := "\nHost work tilde main\n"; err != nil || strings.Count(blocks, expected) != 2 {
			t.Errorf("the blocks for %s are %q with error %v, expected %q in both", path, blocks, err, expected)
		}
	}
}

func TestBlockOfTheLastReleaseIsReplaced(t *testing.T) {
	t.Parallel()
	const previous = `# BEGIN ovgate (written by 'ovgate config-ssh'; changes inside are overwritten)
Match originalhost *.ovgate !exec "false"
    ProxyCommand previous
Host *
# END ovgate
`
	path := writeBlocks(t, t.TempDir(), previous+userSettings)
	content, _ := os.ReadFile(path)
	if expected, _ := os.ReadFile(writeBlocks(t, t.TempDir(), userSettings)); string(content) != string(expected) {
		t.Errorf("the file is %q, expected %q", content, expected)
	}
}

func TestDamagedFileIsRefused(t *testing.T) {
	const begin, end, lastBegin, lastEnd = "# BEGIN ovgate\n", "# END ovgate\n", "# BEGIN ovgate-proxy\n", "# END ovgate-proxy\n"
	for _, content := range []string{
		begin + "Host a\n", "Host a\n" + end, end + begin, begin + begin + end, begin + end + begin + end,
		lastBegin, lastEnd, begin + lastBegin + end + lastEnd, lastBegin + begin + end + lastEnd, "\xff\xfeH\x00o\x00",
	} {
		if _, err := RemoveBlocks(content); err == nil {
			t.Errorf("%q was accepted", content)
		}
	}
}

func TestFirstBlockReturnsToTheTop(t *testing.T) {
	t.Parallel()
	const addedLines, original = "ControlPath /tmp/shared-%h\nProxyJump bastion\nHost other\n    Port 2222\n", "User alice\n"
	content, _ := os.ReadFile(writeBlocks(t, t.TempDir(), original))
	path := writeBlocks(t, t.TempDir(), addedLines+string(content))
	expectRoute(t, path, "db.ovgate", proxyToHostName)
	// The option that followed the block must not become one of the section "Host other".
	if settings := getSettings(t, path, "third"); settings["user"] != "alice" || settings["port"] != "22" {
		t.Errorf("another host has User %q and Port %q, expected alice and 22", settings["user"], settings["port"])
	}
	updated, _ := os.ReadFile(path)
	if removed, err := RemoveBlocks(string(updated)); err != nil || removed != addedLines+"Host *\n"+original {
		t.Errorf("the file without the blocks is %q with error %v, expected the user's lines and one Host line", removed, err)
	}
}

func TestOnlyTheSocketsOfOneConfigurationAreRemoved(t *testing.T) {
	t.Chdir(t.TempDir())
	ownPrefix := ".ssh/" + formatDigest(3, "/own")
	own, other, file := ownPrefix+"0", ".ssh/"+formatDigest(3, "/other")+"0", ownPrefix+".pub"
	writeFile(t, file, "")
	for _, path := range []string{own, other} {
		listener, err := net.Listen("unix", path)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
	}
	if err := RemoveLegacySockets(".", "/own"); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{own, other, file} {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) != (path == own) {
			t.Errorf("Lstat of %s returned %v, expected only %s to be missing", path, err, own)
		}
	}
}

func FuzzReplaceBlocks(f *testing.F) {
	f.Add(byteOrderMark + "Host a\r\n# BEGIN ovgate\r\nold\r\n# END ovgate\r\nHost b")
	f.Fuzz(func(t *testing.T, content string) {
		expected, err := RemoveBlocks(content)
		if err != nil {
			return
		}
		added, _ := replaceBlocks(content, map[block][]string{firstBlock: {"x"}, lastBlock: {"y"}})
		if removed, err := RemoveBlocks(added); err != nil || removed != expected {
			t.Fatalf("adding and removing the blocks gives %q with error %v, expected %q", removed, err, expected)
		}
	})
}

func FuzzListSections(f *testing.F) {
	f.Add(userSettings)
	f.Fuzz(func(t *testing.T, content string) {
		if strings.Contains(strings.ToLower(content), "include") {
			return
		}
		config := &userConfig{}
		config.parseContent("config", content, condition{})
		_ = config.checkProxies(config.listNamesOfHost("db.ovgate"))
		for _, section := range config.listSections() {
			if _, words := splitLine("Host " + strings.Join(section.patterns, " ")); strings.Join(words, "\n") != strings.Join(section.patterns, "\n") {
				t.Fatalf("the patterns %q are read as %q", section.patterns, words)
			}
		}
	})
}
