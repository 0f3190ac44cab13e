package rawsocket

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"
)

func TestWriteDeadlineEndsOnlyAWait(t *testing.T) {
	conn, peer := connectPair(t)
	if err := errors.Join(conn.SetWriteDeadline(time.Now().Add(-time.Second)), peer.SetReadDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	stream := Wrap(conn)
	if count, err := stream.Write([]byte{1}); count != 1 || err != nil {
		t.Fatalf("the write to an empty socket returned %d and %v, expected 1 and no error", count, err)
	}
	count, err := stream.Write(make([]byte, 64<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the write beyond the socket's buffers returned %d and %v, expected %v", count, err, os.ErrDeadlineExceeded)
	}
	conn.Close()
	if size, err := io.Copy(io.Discard, peer); size != int64(1+count) || err != nil {
		t.Fatalf("the peer read %d bytes with error %v, expected %d", size, err, 1+count)
	}
}
