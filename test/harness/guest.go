package harness

import (
	"fmt"
	"io"
	"net"
	"os"
)

// echoServerCommand is the argument that makes a test binary serve an echo.
const echoServerCommand = "serve-echo"

// StartLinuxEchoServer serves EchoPort inside the named linux VM, until the test ends. The test's
// TestMain must call RunGuestProgramIfRequested.
func (c *Cluster) StartLinuxEchoServer(vm string) {
	c.t.Helper()
	// The directory identifies the process as this cluster's.
	StartProcess(c.t, c.NewSimCommand("vm", "exec", vm, "--", os.Args[0], echoServerCommand, c.Directory))
}

// RunGuestProgramIfRequested returns at once, unless StartLinuxEchoServer started this process.
func RunGuestProgramIfRequested() {
	if len(os.Args) < 2 || os.Args[1] != echoServerCommand {
		return
	}
	listener, err := net.Listen("tcp", fmt.Sprint(":", EchoPort))
	if err == nil {
		fmt.Println("listening")
	}
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}
