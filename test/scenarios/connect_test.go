package scenarios

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	digestPort   = 9
	greetingPort = 79
)

func TestConnectExitsWithEveryKindOfStdin(t *testing.T) {
	t.Parallel()
	shared := startCluster(t)
	shared.RunSim("vm", "create", "web")
	content := getContent()
	path := filepath.Join(t.TempDir(), "input")
	require(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require(t, err)
	t.Cleanup(func() { file.Close() })
	for name, test := range map[string]struct {
		stdin    io.Reader
		expected []byte
	}{
		"pipe": {bytes.NewReader(content), content}, "file": {file, content}, "empty pipe": {bytes.NewReader(nil), nil}, "null device": {nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			command := shared.WithTest(t).NewOvgateCommand("connect", "web", strconv.Itoa(digestPort))
			command.Stdin = test.stdin
			output, err := harness.Run(command)
			if expected := fmt.Sprintf("%x\n", sha256.Sum256(test.expected)); err != nil || output != expected {
				t.Errorf("connect returned %q and %v, expected %q", output, err, expected)
			}
		})
	}
	t.Run("open pipe after the guest's close", func(t *testing.T) {
		c := shared.WithTest(t)
		g := createGuest(t, c, "box")
		user := openWithConnect(t, c, g.name)
		server := g.accept(t)
		_, download := newTransfers(user, server)
		require(t, errors.Join(download.send(100), server.Close(), download.receiveRest(100), user.wait()))
	})
}

// attachTerminal gives command a controlling terminal, and returns the side that shows its prompts.
func attachTerminal(t *testing.T, command *exec.Cmd) (screen, terminal *os.File) {
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require(t, err)
	require(t, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN)
	require(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require(t, err)
	t.Cleanup(func() { _, _ = screen.Close(), terminal.Close() })
	command.ExtraFiles = []*os.File{terminal}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: 3}
	return screen, terminal
}

func TestDebugLogStaysOffStdout(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.RunSim("vm", "create", "web")
	c.RunOvgate("gateway", "drain", "gateway-0")
	command := c.NewOvgateCommand("connect", "--log-level", "debug", "--connect-timeout", "1m", "web", strconv.Itoa(harness.EchoPort))
	screen, terminal := attachTerminal(t, command)
	logPath := filepath.Join(t.TempDir(), "stderr")
	log, err := os.Create(logPath)
	require(t, err)
	defer log.Close()
	command.Stderr = log
	user := startConnect(t, command)
	echo := &transfer{sender: user, receiver: user}
	// A prompt on stdin would consume these bytes.
	require(t, echo.send(100))
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if text, _ := os.ReadFile(logPath); !bytes.Contains(text, []byte("retrying")) || !bytes.Contains(text, []byte("ingress_unavailable")) {
			return fmt.Errorf("stderr is %q, expected a retry after ingress_unavailable", text)
		}
		return nil
	})
	c.RunOvgate("gateway", "undrain", "gateway-0")
	require(t, echo.receive(100))
	waitForSender := runAsync(func() error { return echo.sendAndClose(16 * mebibyte) })
	require(t, echo.receive(mebibyte))
	c.RequireMigration("web", 300*time.Millisecond)
	require(t, errors.Join(echo.receiveRest(100+16*mebibyte), waitForSender(), user.wait(), terminal.Close()))
	// The read ends with EIO, because no process has the terminal open.
	if text, _ := io.ReadAll(screen); len(text) > 0 {
		t.Errorf("connect wrote %q to its terminal, expected nothing", text)
	}
}

func TestRefusalsHaveDistinctMessages(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.RunOvgate("tenant", "create", "other")
	c.RunOvgate("overlay", "create", "private", "--tenant", "other", "--cidr", "10.0.0.0/24")
	c.RunSim("vm", "create", "web")
	c.RunSim("vm", "create", "foreign", "--tenant", "other", "--overlay", "private")
	token := strings.TrimSpace(c.RunOvgate("token", "create", "--tenant", "demo"))
	expiredToken := strings.TrimSpace(c.RunOvgate("token", "create", "--tenant", "demo", "--ttl", "1s"))
	time.Sleep(2 * time.Second)

	requireRefusal := func(token, vm, port, code string) string {
		t.Helper()
		command := c.NewOvgateCommand("connect", vm, port)
		command.Env = append(command.Env, "OVGATE_TOKEN="+token)
		var output, message strings.Builder
		command.Stdout, command.Stderr = &output, &message
		err := command.Run()
		if err == nil || output.Len() > 0 || strings.Count(message.String(), "\n") != 1 || !strings.HasPrefix(message.String(), "ovgate: "+code+": ") {
			t.Errorf("connect %s %s returned %v with stdout %q and stderr %q, expected one line with code %s", vm, port, err, &output, &message, code)
		}
		return message.String()
	}
	if message := requireRefusal(expiredToken, "web", "7", "unauthenticated"); !strings.Contains(message, "expired") {
		t.Errorf("message for an expired token is %q, expected it to say so", message)
	}
	requireRefusal(token, "web", "8", "connection_refused")
	unknown, foreign := requireRefusal(token, "unknown", "7", "not_found"), requireRefusal(token, "foreign", "7", "not_found")
	if strings.ReplaceAll(foreign, "foreign", "unknown") != unknown {
		t.Errorf("message for another tenant's VM is %q, expected that for an unknown one, %q", foreign, unknown)
	}
}

// singleReadConn makes one read of the socket after the Open frame, and never another.
type singleReadConn struct {
	net.Conn
	writeCount int
	// getInput blocks until that read is allowed.
	getInput func() io.Reader
}

func (conn *singleReadConn) Write(data []byte) (int, error) {
	if !conn.hasSentOpen() {
		conn.writeCount++
	}
	return conn.Conn.Write(data)
}

// hasSentOpen is true after the client's two handshake flights and its Open frame.
func (conn *singleReadConn) hasSentOpen() bool { return conn.writeCount == 3 }

func (conn *singleReadConn) Read(buffer []byte) (int, error) {
	if conn.hasSentOpen() {
		return conn.getInput().Read(buffer)
	}
	return conn.Conn.Read(buffer)
}

func TestGreetingSharesAReadWithTheOpenReply(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.RunSim("vm", "create", "web")
	gateway, hasSentGreeting := c.GetNode("gateway-0"), make(chan struct{})
	silence, _ := createPipe(t)
	operator := c.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || network != "tcp" || !strings.HasPrefix(address, gateway.Address+":") {
			return socket, err
		}
		return &singleReadConn{Conn: socket, getInput: sync.OnceValue(func() io.Reader {
			select {
			case <-hasSentGreeting:
			case <-t.Context().Done():
			}
			buffer := make([]byte, chunkSize)
			_ = socket.SetReadDeadline(time.Time{})
			count, _ := socket.Read(buffer)
			return io.MultiReader(bytes.NewReader(buffer[:count]), silence)
		})}, nil
	}})
	var greeting string
	waitForGreeting := runAsync(func() error {
		connection, err := operator.Dial(t.Context(), client.Target{Name: "web", Port: greetingPort})
		if err != nil {
			return err
		}
		defer connection.Abort()
		_ = connection.SetDeadline(time.Now().Add(maxImmediateDelay))
		greeting, err = bufio.NewReader(connection).ReadString('\n')
		return err
	})
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if harness.SumMetric(t, gateway, "ovgate_gateway_bytes_total", `direction="to_client"`) == 0 {
			return errors.New("the gateway has not relayed the greeting")
		}
		return nil
	})
	close(hasSentGreeting)
	if err := waitForGreeting(); err != nil || !strings.HasPrefix(greeting, "web demo ") {
		t.Errorf("greeting is %q with error %v, expected the VM's name and tenant", greeting, err)
	}
}
