package realclients

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const (
	fileSize = 1 << 30
	// copyRateKbit makes a copy of fileSize outlast the required migrations.
	copyRateKbit = "400000"
	// copyProofSize is twice OpenSSH's channel window, so buffered data alone cannot supply it.
	copyProofSize = 4 << 20
	// roundTripProofCount includes one round trip that started after the resume.
	roundTripProofCount = 2
	pgbenchClientCount  = 3
	pollInterval        = 2 * time.Millisecond
)

// stream is the progress of one session.
type stream struct {
	harness.Progress
	name string
	// proofCount is the progress that shows a working path in both directions.
	proofCount int64
	// endTime is set when the client has exited, or has been asked to.
	endTime atomic.Pointer[time.Time]
}

func (s *stream) markEnd() { s.endTime.CompareAndSwap(nil, new(time.Now())) }

// program is a running client. finish stops it if it is endless, and checks its result.
type program struct {
	streams []*stream
	finish  func() error
}

// startCommand starts command, and runs monitor until that returns.
// The result is that of both, and every stream has ended by then.
func startCommand(t *testing.T, command *exec.Cmd, streams []*stream, monitor func() error) <-chan error {
	t.Helper()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() {
		err := monitor()
		for _, s := range streams {
			s.markEnd()
		}
		result <- err
	}()
	return result
}

func requireResult[Value io.Closer](t *testing.T, open func() (Value, error)) Value {
	t.Helper()
	value, err := open()
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// startShell holds an interactive shell, which increments one of its variables in each round trip.
// The shell first runs setupCommand.
func startShell(t *testing.T, c *harness.Cluster, server harness.SSHServer, setupCommand string) program {
	s := &stream{name: "ssh shell", proofCount: roundTripProofCount}
	command := c.NewOvgateCommand("ssh", vmName, "-F", server.ClientConfigFile, "-tt", "sh")
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	input, output := requireResult(t, command.StdinPipe), bufio.NewScanner(requireResult(t, command.StdoutPipe))
	counterPattern := regexp.MustCompile(`counter:(\d+):`)
	converse := func() error {
		fmt.Fprintln(input, setupCommand)
		for expected := 1; s.endTime.Load() == nil; expected++ {
			fmt.Fprintln(input, "echo counter:$((counter += 1)):")
			var match []string
			for match == nil && output.Scan() {
				match = counterPattern.FindStringSubmatch(output.Text())
			}
			if match == nil || match[1] != strconv.Itoa(expected) {
				return fmt.Errorf("reply of the shell is %q, expected counter %d", match, expected)
			}
			s.Add(1)
			time.Sleep(pollInterval)
		}
		return nil
	}
	result := startCommand(t, command, []*stream{s}, func() error {
		err := converse()
		fmt.Fprintln(input, "exit 0")
		for output.Scan() {
		}
		if err = errors.Join(err, command.Wait()); err != nil {
			return fmt.Errorf("ssh: %w: %s", err, &errorOutput)
		}
		return nil
	})
	return program{[]*stream{s}, func() error {
		s.markEnd()
		return <-result
	}}
}

// sourceFile has fileSize random bytes.
type sourceFile struct {
	path string
	hash [sha256.Size]byte
}

func createSourceFile(t *testing.T) sourceFile {
	path := filepath.Join(t.TempDir(), "source")
	file := requireResult(t, func() (*os.File, error) { return os.Create(path) })
	defer file.Close()
	random, digest := rand.NewChaCha8([32]byte{}), sha256.New()
	// Each block is a random slice of one pool, which is fast under the race detector.
	const blockSize = 1 << 20
	pool := make([]byte, 2*blockSize)
	_, _ = random.Read(pool)
	for range fileSize / blockSize {
		if _, err := io.MultiWriter(file, digest).Write(pool[random.Uint64()%blockSize:][:blockSize]); err != nil {
			t.Fatal(err)
		}
	}
	return sourceFile{path, [sha256.Size]byte(digest.Sum(nil))}
}

func (source sourceFile) checkCopy(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	if size, err := io.Copy(digest, file); err != nil {
		return err
	} else if hash := digest.Sum(nil); !bytes.Equal(hash, source.hash[:]) {
		return fmt.Errorf("copy has %d bytes with SHA-256 %x, expected %d with %x", size, hash, fileSize, source.hash)
	}
	return nil
}

// startCopy runs scp. Its progress is the size of the destination file.
func startCopy(t *testing.T, c *harness.Cluster, server harness.SSHServer, source sourceFile, isUpload bool) program {
	path := filepath.Join(t.TempDir(), "copy")
	s, from, to := &stream{name: "scp download", proofCount: copyProofSize}, server.HostName+":"+source.path, path
	if isUpload {
		s.name, from, to = "scp upload", source.path, server.HostName+":"+path
	}
	command := c.NewCommand("scp", "-F", server.ClientConfigFile, "-l", copyRateKbit, from, to)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	result := startCommand(t, command, []*stream{s}, func() error {
		exited := make(chan error, 1)
		go func() { exited <- command.Wait() }()
		for ; len(exited) == 0; time.Sleep(pollInterval) {
			if info, err := os.Stat(path); err == nil {
				s.Add(info.Size() - s.GetTotal())
			}
		}
		return <-exited
	})
	return program{[]*stream{s}, func() error {
		if err := <-result; err != nil {
			return fmt.Errorf("%s: %w: %s", s.name, err, &errorOutput)
		}
		return source.checkCopy(path)
	}}
}

// startPgbench runs the TPC-B-like script through `ovgate forward`. The progress of each of its
// connections is the number of commits, which --debug reports at once.
func startPgbench(t *testing.T, c *harness.Cluster) program {
	address := c.StartForward(vmName, harness.PostgresPort)
	if _, err := harness.Run(c.NewPostgresCommand(address, "pgbench", "--initialize", "--scale", strconv.Itoa(pgbenchClientCount))); err != nil {
		t.Fatal(err)
	}
	// A second script without SQL bounds the load.
	sleepScript := filepath.Join(t.TempDir(), "sleep.sql")
	if err := os.WriteFile(sleepScript, []byte("\\sleep 2 ms\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	command := c.NewPostgresCommand(address, "pgbench", "--debug", "--time", "3600", "--client", strconv.Itoa(pgbenchClientCount),
		"--builtin", "tpcb-like", "--file", sleepScript)
	var report bytes.Buffer
	command.Stdout = &report
	streams, streamsByLine := []*stream{}, map[string]*stream{}
	for index := range pgbenchClientCount {
		streams = append(streams, &stream{name: fmt.Sprint("pgbench client ", index), proofCount: roundTripProofCount})
		streamsByLine[fmt.Sprintf("pgbench: client %d sending END;", index)] = streams[index]
	}
	log := bufio.NewScanner(requireResult(t, command.StderrPipe))
	result := startCommand(t, command, streams, func() (err error) {
		for log.Scan() {
			if s := streamsByLine[log.Text()]; s != nil {
				s.Add(1)
			} else if strings.Contains(log.Text(), "error") {
				err = errors.Join(err, errors.New(log.Text()))
			}
		}
		return errors.Join(err, command.Wait())
	})
	return program{streams, func() error {
		// SIGALRM is how pgbench learns that --time has elapsed.
		_ = command.Process.Signal(syscall.SIGALRM)
		if err := <-result; err != nil {
			return fmt.Errorf("pgbench: %w", err)
		}
		if !strings.Contains(report.String(), "\nnumber of failed transactions: 0 (") {
			return fmt.Errorf("pgbench reports failed transactions:\n%s", &report)
		}
		var commitCount int64
		for _, s := range streams {
			commitCount += s.GetTotal()
		}
		const query = "select count(*), sum(delta) = (select sum(abalance) from pgbench_accounts) from pgbench_history"
		output, err := harness.Run(c.NewPostgresCommand(address, "psql", "-XAtc", query))
		if expected := fmt.Sprintf("%d|t\n", commitCount); err == nil && output != expected {
			return fmt.Errorf("result of %q is %q, expected %q", query, output, expected)
		}
		return err
	}}
}
