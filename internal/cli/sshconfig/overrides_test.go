package sshconfig

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const generalProxy = "Host *\nProxyCommand general-proxy\n"

func expectRefusal(t *testing.T, err error, path string) {
	t.Helper()
	if expected := `"ProxyCommand staging-proxy" in ` + path; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v, expected one with %s", err, expected)
	}
}

// The blocks' proxy must precede the general one, and so would precede the Match section too.
func TestBlocksThatWouldOverrideAMatchSectionAreRefused(t *testing.T) {
	t.Parallel()
	for _, section := range []string{matchSectionWithProxy, "Match exec true\nProxyCommand staging-proxy\n", "Match user alice HOST corp,*-staging*\nProxyCommand staging-proxy\n"} {
		path := filepath.Join(t.TempDir(), "config")
		writeFile(t, path, section+generalProxy)
		_, err := WriteBlocks(section+generalProxy, Options{Home: "/home/missing", Path: path, Command: "ovgate connect"})
		expectRefusal(t, err, path)
	}
	for _, line := range []string{"Match host *.corp.example", "Match exec true originalhost *,!*.ovgate"} {
		expectRoute(t, writeBlocks(t, t.TempDir(), line+"\nProxyCommand corp-proxy\n"+generalProxy), "db.ovgate", proxyToHostName, false)
	}
}

func TestEveryHostPatternKeepsItsProxy(t *testing.T) {
	t.Parallel()
	path := writeBlocks(t, t.TempDir(), "Host *-staging-* test.* qa?-*\nProxyCommand staging-proxy\n"+generalProxy)
	for _, host := range []string{"db-staging-1.ovgate", "test.ovgate", "test.db.ovgate", "qa1-db.ovgate"} {
		expectRoute(t, path, host, "staging-proxy", false)
	}
	expectRoute(t, path, "db-staging.ovgate", proxyToHostName, true)
}

func TestProxyThatIsAddedBelowTheBlocksIsNoticed(t *testing.T) {
	t.Parallel()
	for line, isOverridden := range map[string]bool{
		"Host db.staging.ovgate": true, "Host database": true, "Host *-staging-*": true, "Match originalhost db.ovgate": true,
		"Host other": false, "Host *.corp.example": false, "Host *": false, "Host corp-* !*.ovgate": false, "Match host *.corp.example": false,
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			path := writeBlocks(t, t.TempDir(), "Host database\nHostName db.ovgate\n")
			content, _ := os.ReadFile(path)
			edited := string(content) + line + "\nProxyCommand staging-proxy\n"
			writeFile(t, path, edited)
			if err := CheckProxies("/home/missing", path); isOverridden {
				expectRefusal(t, err, path)
			} else if err != nil {
				t.Error(err)
			}
			if strings.HasPrefix(line, "Host") {
				if err := CheckProxies("/home/missing", writeBlocks(t, t.TempDir(), edited)); err != nil {
					t.Errorf("after the blocks were written again: %v", err)
				}
			}
		})
	}
}
