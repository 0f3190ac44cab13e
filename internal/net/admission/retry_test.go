//go:build unix

package admission

import (
	"crypto/tls"
	"net"
	"testing"
)

// splitHelloConn sends its first TLS record as two.
type splitHelloConn struct {
	net.Conn
	waitForServer func()
}

func (conn *splitHelloConn) Write(data []byte) (int, error) {
	if conn.waitForServer == nil {
		return conn.Conn.Write(data)
	}
	for index, part := range [][]byte{data[recordHeaderSize : len(data)-1], data[len(data)-1:]} {
		if index > 0 {
			conn.waitForServer()
		}
		if _, err := conn.Conn.Write(append([]byte{data[0], data[1], data[2], byte(len(part) >> 8), byte(len(part))}, part...)); err != nil {
			return 0, err
		}
	}
	conn.waitForServer = nil
	return len(data), nil
}

func TestEveryKeyExchangeHoldsASlot(t *testing.T) {
	for name, isRetried := range map[string]bool{"HelloRetryRequest": true, "ClientHello in two records": false} {
		t.Run(name, func(t *testing.T) {
			admitted := make(chan struct{}, 1)
			server := startServer(t, Config{MaxActive: 1, Classify: func(hint string) string { admitted <- struct{}{}; return hint }})
			controller := server.controller
			countActive := func() int {
				controller.mutex.Lock()
				defer controller.mutex.Unlock()
				return controller.activeCount
			}
			activeCounts := make(chan int, 1)
			controller.mutex.Lock()
			keyPair := &controller.tlsConfig.Certificates[0]
			controller.tlsConfig = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				activeCounts <- countActive()
				return keyPair, nil
			}}
			if isRetried {
				controller.tlsConfig.CurvePreferences = []tls.CurveID{tls.CurveP384}
			}
			controller.mutex.Unlock()
			conn := &splitHelloConn{Conn: server.openSilentConnection(t)}
			if !isRetried {
				conn.waitForServer = func() {
					<-admitted
					for hasHeldSlot := false; !hasHeldSlot; {
						controller.mutex.Lock()
						hasHeldSlot = controller.slotTime > 0
						controller.mutex.Unlock()
					}
				}
			}
			client := tls.Client(conn, server.clientTLS)
			if err := exchangeByte(client); err != nil || client.ConnectionState().HelloRetryRequest != isRetried {
				t.Fatalf("the exchange ended with %v and HelloRetryRequest %t, expected %t", err, client.ConnectionState().HelloRetryRequest, isRetried)
			}
			if during, after := <-activeCounts, countActive(); during != 1 || after != 0 {
				t.Errorf("%d slots were held during the key exchange and %d after it, expected 1 and 0", during, after)
			}
		})
	}
}
