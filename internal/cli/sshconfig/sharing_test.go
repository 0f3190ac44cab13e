package sshconfig

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/testenv"
)

var testScope = Scope{Token: "secret", Tenant: "production", VM: "web"}

// queryControlPath returns the socket that ssh uses for scope, with the user's arguments in trailing.
func queryControlPath(t *testing.T, scope Scope, trailing ...string) string {
	t.Helper()
	testenv.RequireProgram(t, "ssh")
	arguments, err := scope.ReplaceControlPath("/home/missing", []string{scope.VM + HostSuffix}, trailing)
	if err != nil {
		t.Fatal(err)
	}
	settings := querySettings(arguments...)
	if len(settings) == 0 {
		t.Fatalf("ssh refuses the arguments %q", arguments)
	}
	return settings["controlpath"]
}

func TestEveryControlPathGetsTheScope(t *testing.T) {
	t.Parallel()
	for line, expectedDirectory := range map[string]string{
		"-oControlPath=/a/s": "/a", "-S /a/%r@%h": "/a", "-TS/a/s uptime -S /b/s": "/a", "-o ControlPath=/a/s -S /b/s -S /c/s -- uptime": "/c",
		"-S /100%%/s -b -S": "/100%", "": "", "-S none": "", "uptime -S /a/s": "", "-S /" + strings.Repeat("d", 50) + "/s": "/" + strings.Repeat("d", 50),
		"-S /" + strings.Repeat("d", 70) + "/s": "",
	} {
		path := queryControlPath(t, testScope, append([]string{"-F", os.DevNull}, strings.Fields(line)...)...)
		if directory, _ := filepath.Split(path); strings.TrimSuffix(directory, "/") != expectedDirectory || testScope.HasSocket(path) != (expectedDirectory != "") {
			t.Errorf("ssh %s has ControlPath %q, expected the scope's socket only in directory %q", line, path, expectedDirectory)
		}
	}
}

func TestLongDirectoryIsAnErrorIfTheCommandNeedsAMaster(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ssh")
	for options, needsMaster := range map[string]bool{
		"-M -fN": true, "-fNMM": true, "-oControlMaster=yes": true, "-oControlMaster=ask": true, "-O exit": true,
		"": false, "-oControlMaster=auto": false, "-oControlMaster=autoask": false, "-M -S none": false, "uptime -M": false,
	} {
		for _, size := range []int{54, 55} {
			trailing := append([]string{"-F", os.DevNull, "-S", "/" + strings.Repeat("d", size-1) + "/s"}, strings.Fields(options)...)
			_, err := testScope.ReplaceControlPath("/home/missing", []string{testScope.VM + HostSuffix}, trailing)
			if expectsError := needsMaster && size > 54; (err != nil) != expectsError || err != nil && !strings.Contains(err.Error(), "55 bytes, expected at most 54") {
				t.Errorf("%q with a directory of %d bytes gave the error %v, expected one with the limit: %t", options, size, err, expectsError)
			}
		}
	}
}

func TestScopesHaveDifferentSockets(t *testing.T) {
	t.Parallel()
	path := queryControlPath(t, testScope, "-F", os.DevNull, "-S", "/a/s")
	for name, change := range map[string]func(*Scope){
		"Token": func(scope *Scope) { scope.Token = "other" }, "Tenant": func(scope *Scope) { scope.Tenant = "staging" }, "VM": func(scope *Scope) { scope.VM = "db" },
		"Failover": func(scope *Scope) { scope.Failover = true }, "ClientTimeout": func(scope *Scope) { scope.ClientTimeout = time.Minute },
	} {
		scope := testScope
		if change(&scope); scope.HasSocket(path) || queryControlPath(t, scope, "-F", os.DevNull, "-S", "/a/s") == path {
			t.Errorf("a scope with another %s has the socket %s too", name, path)
		}
	}
}

func TestSocketFlagSelectsAMasterWithoutItsUserAndPort(t *testing.T) {
	t.Parallel()
	for option, expectsOneSocket := range map[string]bool{"-S/a/s": true, "-S/a/%r": false, "-oControlPath=/a/s": false} {
		master := queryControlPath(t, testScope, "-F", os.DevNull, option, "-M", "-l", "alice", "-p", "2222")
		if path := queryControlPath(t, testScope, "-F", os.DevNull, option, "-O", "exit"); (path == master) != expectsOneSocket {
			t.Errorf("with %s, the master has the socket %s and -O has %s, expected one socket: %t", option, master, path, expectsOneSocket)
		}
	}
}

func TestControlPathOfTheUserOutranksTheBlocks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ content, option, expectedDirectory string }{
		{"ControlPath \"/a b/%C\"\n", "-T", "/a b/"},
		{"Host other\nControlPath /a/s\nMatch host *.ovgate\nControlPath /b/s\n", "-T", "/b/"},
		{"ControlPath /a/s\n", "-oControlPath=/b/s", "/b/"},
		{"ControlPath /a/s\n", "-oControlPath=none", ""},
		{"ControlPath /a/s\n", "-Snone", ""},
		{"Host web.ovgate\nControlPath none\nHost *\nControlPath /a/s\n", "-T", ""},
		{"Host other\nControlPath /a/s\n", "-T", ""},
	} {
		path := queryControlPath(t, testScope, "-F", writeBlocks(t, t.TempDir(), test.content), test.option, "uptime")
		if directory, _ := filepath.Split(path); directory != test.expectedDirectory {
			t.Errorf("%q with %s has ControlPath %q, expected a socket only in directory %q", test.content, test.option, path, test.expectedDirectory)
		}
	}
}

func TestReservationLastsUntilEachSessionReleasesIt(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "socket")
	var sessions sync.WaitGroup
	for range 8 {
		sessions.Go(func() {
			for range 100 {
				reservation, err := ReserveControlPath(path)
				if info, statErr := os.Stat(path); errors.Join(err, statErr) != nil || !info.IsDir() {
					t.Errorf("got errors %v and %v, expected a directory during the reservation", err, statErr)
				}
				reservation.Release()
			}
		})
	}
	sessions.Wait()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat after the last release returned %v, expected no file", err)
	}
}

func TestSocketOfAnotherMasterCannotBeReserved(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := net.Listen("unix", "socket")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if _, err := ReserveControlPath("socket"); err == nil {
		t.Error("the path was reserved, although its socket can disappear before ssh binds its own")
	}
}
