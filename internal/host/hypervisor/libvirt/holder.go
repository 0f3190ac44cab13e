package libvirt

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
)

// holdSocket keeps socket open in a child process until release, or for subscriptionTimeout if the agent is
// killed. The daemon can then answer a subscription in progress. Without a sleep program, it does nothing.
func holdSocket(socket net.Conn) (release func()) {
	release = func() {}
	unixSocket, isUnix := socket.(*net.UnixConn)
	path, err := exec.LookPath("sleep")
	if !isUnix || err != nil {
		return release
	}
	raw, err := unixSocket.SyscallConn()
	if err != nil {
		return release
	}
	_ = raw.Control(func(descriptor uintptr) {
		// Package exec would make the socket blocking.
		pid, err := syscall.ForkExec(path, []string{"sleep", fmt.Sprint(subscriptionTimeout.Seconds())}, &syscall.ProcAttr{Files: []uintptr{descriptor}})
		if err != nil {
			return
		}
		holder, _ := os.FindProcess(pid) // It never fails on Unix.
		release = func() {
			_ = holder.Kill()
			_, _ = holder.Wait()
		}
	})
	return release
}
