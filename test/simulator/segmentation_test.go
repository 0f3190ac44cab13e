package simulator

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// splittingConn sends its first write in two segments, as a 1,500-byte MTU does to a ClientHello.
type splittingConn struct {
	*net.TCPConn
	firstSize int
}

func (conn *splittingConn) Write(data []byte) (int, error) {
	size := min(conn.firstSize, len(data))
	if conn.firstSize = 0; size > 0 {
		if _, err := conn.TCPConn.Write(data[:size]); err != nil {
			return 0, err
		}
		time.Sleep(50 * time.Millisecond)
	}
	count, err := conn.TCPConn.Write(data[size:])
	return size + count, err
}

func TestRecordsInOneSegmentArriveAfterASplitClientHello(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.RunSim("vm", "create", "web")
	for _, firstSize := range []int{3, 100, 700, 1400} {
		user := c.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
			if socket, ok := conn.(*net.TCPConn); ok {
				conn = &splittingConn{socket, firstSize}
			}
			return conn, err
		}})
		session, err := user.Dial(t.Context(), client.Target{Name: "web", Port: 7})
		if err != nil {
			t.Fatal(err)
		}
		defer session.Abort()
		// Each message is a full record and a short one.
		for size := 1400; size < 1420; size++ {
			message, answer := bytes.Repeat([]byte{byte(size)}, size), make([]byte, size)
			if err = session.SetDeadline(time.Now().Add(20 * time.Second)); err == nil {
				_, err = session.Write(message)
			}
			if err == nil {
				_, err = io.ReadFull(session, answer)
			}
			if err != nil || !bytes.Equal(answer, message) {
				t.Fatalf("with a first segment of %d bytes, the echo of %d bytes failed or differs: %v", firstSize, size, err)
			}
		}
	}
}
