package promises

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	commandConnect = "connect"
	commandForward = "forward"
	// unknownGateway stands for the gateway of a command's session, so no gateway's fault excuses its end.
	unknownGateway = "unknown"
)

var errorCodePattern = regexp.MustCompile(`[a-z]+_[a-z]+`)

// connectConn is `ovgate connect` with one non-blocking socket as its stdin and stdout.
type connectConn struct {
	*net.UnixConn
	command     *exec.Cmd
	waitForExit func() error
}

// Read returns the command's failure if it has exited with unread input.
func (c *connectConn) Read(buffer []byte) (int, error) {
	count, err := c.UnixConn.Read(buffer)
	return count, c.convertError(err)
}

func (c *connectConn) Write(data []byte) (int, error) {
	count, err := c.UnixConn.Write(data)
	return count, c.convertError(err)
}

func (c *connectConn) convertError(err error) error {
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return cmp.Or(c.Close(), err)
	}
	return err
}

// Close returns the command's failure. It leaves the socket open, since its close would be the end of the command's input.
func (c *connectConn) Close() error {
	timeout := time.AfterFunc(hangTimeout, c.Abort)
	err := c.waitForExit()
	if !timeout.Stop() {
		return os.ErrDeadlineExceeded
	}
	return err
}

func (c *connectConn) Abort() {
	_ = c.command.Process.Kill()
	_ = c.waitForExit()
	_ = c.UnixConn.Close()
}

func (r *run) startConnect(vm *virtualMachine) (sessionConn, error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	localEnd, commandEnd := os.NewFile(uintptr(descriptors[0]), "local"), os.NewFile(uintptr(descriptors[1]), "command")
	defer localEnd.Close()
	defer commandEnd.Close()
	socket, err := net.FileConn(localEnd)
	if err != nil {
		return nil, err
	}
	var errorOutput bytes.Buffer
	command := r.cluster.NewOvgateCommand(commandConnect, vm.name, strconv.Itoa(guestPort))
	command.Stdin, command.Stdout = commandEnd, commandEnd
	command.Stderr = &errorOutput
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &connectConn{socket.(*net.UnixConn), command, sync.OnceValue(func() error {
		if command.Wait() == nil {
			return nil
		}
		return &client.Error{Code: client.Code(errorCodePattern.Find(errorOutput.Bytes())), Message: errorOutput.String()}
	})}, nil
}

func dialForward(vm *virtualMachine) (sessionConn, error) {
	socket, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp4", vm.forwardAddress)
	if err != nil {
		return nil, err
	}
	return &plainConn{TCPConn: socket.(*net.TCPConn)}, nil
}

// runCommandClient opens one session after another through command.
func (r *run) runCommandClient(ctx context.Context, random *rand.Rand, command string, drawPlan planFunc) {
	openSession := dialForward
	if command == commandConnect {
		openSession = r.startConnect
	}
	for ctx.Err() == nil {
		vm, plan := r.drawVM(random), drawPlan(random)
		record := r.newSessionRecord(vm.name, plan)
		connection, err := openSession(vm)
		if err != nil {
			r.reportError(err)
			return
		}
		record.Command, record.Gateway = command, unknownGateway
		record.Dial.End = time.Now()
		r.finishSession(ctx, runTraffic(ctx, record, connection, plan))
	}
}
