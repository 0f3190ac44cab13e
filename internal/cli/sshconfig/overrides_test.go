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
		expectRoute(t, writeBlocks(t, t.TempDir(), line+"\nProxyCommand corp-proxy\n"+generalProxy), "db.ovgate", proxyToHostName)
	}
}

func TestEveryHostPatternKeepsItsProxy(t *testing.T) {
	t.Parallel()
	path := writeBlocks(t, t.TempDir(), "Host *-staging-* test.* qa?-*\nProxyCommand staging-proxy\n"+generalProxy)
	for _, host := range []string{"db-staging-1.ovgate", "test.ovgate", "test.db.ovgate", "qa1-db.ovgate"} {
		expectRoute(t, path, host, "staging-proxy")
	}
	expectRoute(t, path, "db-staging.ovgate", proxyToHostName)
}

func TestProxyThatIsAddedBelowTheBlocksIsNoticed(t *testing.T) {
	t.Parallel()
	// Each value is the host that the blocks' proxy gets for a name of that line, or empty if it gets none.
	for line, overriddenHost := range map[string]string{
		"Host db.staging.ovgate": "db.staging.ovgate", "Host database": "db.ovgate", "Host *-staging-*": "a-staging-1.ovgate", "Match originalhost db.ovgate": "db.ovgate",
		"Host I-*": "i-1.ovgate", "Host vm-2": "vm-2.ovgate", "Match host cache.ovgate": "cache.ovgate", "Host cache-b": "cache.ovgate",
		"Host other": "", "Host *.corp.example": "", "Host *": "", "Host corp-* !*.ovgate": "", "Match host *.corp.example": "",
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			path := writeBlocks(t, t.TempDir(), "Host database\nHostName DB.ovgate\nHost vm-*\nHostName %h.ovgate\nHost cache-?\nHostName cache.ovgate\n")
			content, _ := os.ReadFile(path)
			edited := string(content) + line + "\nProxyCommand staging-proxy\n"
			writeFile(t, path, edited)
			for _, host := range []string{"web.ovgate", "db.ovgate", "db.staging.ovgate", "a-staging-1.ovgate", "i-1.ovgate", "vm-1.ovgate", "vm-2.ovgate", "cache.ovgate"} {
				if err := CheckProxies("/home/missing", path, host); host == overriddenHost {
					expectRefusal(t, err, path)
				} else if err != nil {
					t.Errorf("host %s: %v", host, err)
				}
			}
			if strings.HasPrefix(line, "Host") {
				if err := CheckProxies("/home/missing", writeBlocks(t, t.TempDir(), edited), overriddenHost); err != nil {
					t.Errorf("after the blocks were written again: %v", err)
				}
			}
		})
	}
}
