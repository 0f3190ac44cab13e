//go:build unix

package admission

import "syscall"

// answerPlaintext reports whether Config.AnswerPlaintext has answered the connection, which is then
// closed. It does not block, since the socket's send buffer is empty.
func (conn *admittedConn) answerPlaintext() bool {
	getAnswer := conn.controller.config.AnswerPlaintext
	if getAnswer == nil {
		return false
	}
	answer := getAnswer(conn.hello, conn.RemoteAddr())
	if answer == nil {
		return false
	}
	// With the listener's SO_LINGER 0, closing would discard the answer. After any error, the client asks another node.
	if raw, err := conn.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{})
		})
	}
	_, _ = conn.Conn.Write(answer)
	conn.Close()
	return true
}
