package published

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// webServerArgument makes the test binary a web server, for a linux VM.
const webServerArgument = "serve-http"

func generateDownload() []byte {
	data := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	if len(os.Args) == 2 && os.Args[1] == webServerArgument {
		download := generateDownload()
		http.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "ok") })
		http.HandleFunc("/download", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(download) })
		fmt.Fprintln(os.Stderr, http.ListenAndServe(":80", nil))
		os.Exit(1)
	}
	if len(os.Args) == 4 && os.Args[1] == siteServerArgument {
		fmt.Fprintln(os.Stderr, serveSite(os.Args[2], os.Args[3]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func TestRealClientsThroughMigrations(t *testing.T) {
	testenv.RequireRoot(t)
	for _, program := range []string{"curl", "wrk", "psql"} {
		testenv.RequireProgram(t, program)
	}
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "2")
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	c.RunSim("vm", "create", "server", "--kind", "linux")
	c.RunSim("vm", "create", "stopped")
	c.StartInVM("server", executable, webServerArgument)
	c.StartPostgres("server")
	// The second backend refuses every connection, and the health checks run during the pauses.
	web, webEndpoints := publishService(t, c, "web", 80, []string{"server", "stopped"}, 2, "--health-interval", "500ms")
	_, databaseEndpoints := publishService(t, c, "db", harness.PostgresPort, []string{"server"}, 2, "--health-interval", "500ms")
	newCurl := func(path string, flags ...string) *exec.Cmd {
		host := net.JoinHostPort(web.DNSName, fmt.Sprint(web.Port))
		return c.NewCommand("curl", append(flags, "-sSf", "--noproxy", "*", "--resolve", host+":"+webEndpoints[0].Addr().String(), "http://"+host+path)...)
	}
	harness.WaitUntil(t, waitTimeout, func() error {
		_, err := harness.Run(newCurl("/"))
		return err
	})

	// Under the race detector, a buffer for stdout can take longer to grow than the command's WaitDelay.
	download, downloadPath := sha256.Sum256(generateDownload()), filepath.Join(t.TempDir(), "download")
	isDownloadExact := func(string) bool {
		content, err := os.ReadFile(downloadPath)
		return err == nil && sha256.Sum256(content) == download
	}
	const queryCount = 100
	psql := c.NewPostgresCommand(databaseEndpoints[1].String(), "psql", "-XAtq", "-v", "ON_ERROR_STOP=1")
	psql.Stdin = strings.NewReader(strings.Repeat("select 42 from pg_sleep(0.08);\n", queryCount))
	isWrkClean := func(output string) bool {
		t.Log(output)
		return strings.Contains(output, "Requests/sec") && !strings.Contains(output, " 0 requests") && !strings.Contains(output, "Socket errors") && !strings.Contains(output, "Non-2xx")
	}
	newWrk := func(flags ...string) *exec.Cmd {
		return c.NewCommand("wrk", append(flags, "-t1", "-d12s", "--timeout", "10s", "http://"+webEndpoints[1].String())...)
	}
	var clients sync.WaitGroup
	for command, isExpected := range map[*exec.Cmd]func(string) bool{
		newCurl("/download", "--limit-rate", "3M", "--output", downloadPath): isDownloadExact,
		newWrk("-c16"):                           isWrkClean,
		newWrk("-c2", "-H", "Connection: close"): isWrkClean,
		psql:                                     func(output string) bool { return output == strings.Repeat("42\n", queryCount) },
	} {
		clients.Go(func() {
			if output, err := harness.Run(command); err != nil || !isExpected(output) {
				t.Errorf("%s returned error %v and %d bytes: %.600q", command, err, len(output), output)
			}
		})
	}
	defer clients.Wait()
	for _, blackoutMs := range []time.Duration{50, 300, 3100, 50, 1000, 50, 100, 50, 300, 50} {
		time.Sleep(300 * time.Millisecond)
		c.RequireMigration("server", blackoutMs*time.Millisecond)
	}
}
