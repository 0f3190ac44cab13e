package rawsocket

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func TestHasReceivedFin(t *testing.T) {
	for _, steps := range []string{
		"", "data", "rst", "data rst", "shutdown data rst", "data rst read",
		"fin", "data fin", "data fin read", "fin rst", "data fin rst", "data fin shutdown rst", "data fin rst read",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			peer, dialErr := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
			socket, err := listener.AcceptTCP()
			if err := errors.Join(dialErr, err); err != nil {
				t.Fatal(err)
			}
			defer peer.Close()
			defer socket.Close()
			actions := map[string]func() error{
				"fin": peer.CloseWrite, "shutdown": socket.CloseWrite,
				"rst": func() error { return errors.Join(peer.SetLinger(0), peer.Close()) },
				"data": func() error {
					_, err := io.WriteString(peer, "data")
					return err
				},
				"read": func() error {
					_, _ = io.ReadAll(socket)
					return nil
				},
			}
			raw, err := socket.SyscallConn()
			for step := range strings.FieldsSeq(steps) {
				err = errors.Join(err, actions[step]())
				time.Sleep(100 * time.Millisecond)
			}
			var actual bool
			err = errors.Join(err, raw.Control(func(descriptor uintptr) { actual = HasReceivedFin(int(descriptor)) }))
			if expected := strings.Contains(steps, "fin"); err != nil || actual != expected {
				t.Errorf("HasReceivedFin is %t with error %v, expected %t", actual, err, expected)
			}
		})
	}
}
