package relay

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestLocalConnTellsEOFFromReset(t *testing.T) {
	for name, test := range map[string]struct{ sendsFIN, writeTakesError bool }{
		"reset that the poll takes": {},
		"reset that a write takes":  {writeTakesError: true},
		"reset after a FIN":         {sendsFIN: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireNoError := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			requireNoError(err)
			defer listener.Close()
			peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
			requireNoError(err)
			socket, err := listener.AcceptTCP()
			requireNoError(err)
			defer socket.Close()
			_, err = io.WriteString(peer, "request")
			requireNoError(err)
			if test.sendsFIN {
				requireNoError(peer.CloseWrite())
			}
			requireNoError(errors.Join(peer.SetLinger(0), peer.Close()))
			for test.writeTakesError && err == nil {
				_, err = io.WriteString(socket, "response")
			}
			local, err := newLocalConn(socket, resetPolicy{clientTimeout: time.Hour, abort: func() {}, reportWait: func() {}})
			requireNoError(err)
			time.Sleep(2 * resetPollInterval)
			data, err := io.ReadAll(local)
			if string(data) != "request" || (err == nil) != test.sendsFIN {
				t.Fatalf("read %q with error %v, expected the request and an orderly end: %t", data, err, test.sendsFIN)
			}
		})
	}
}
