package client

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/net/nettest"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func generateBytes(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestConnConformsToNetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		first, second := openSessionPair(t)
		return first, second, func() {
			// The suite does not wait for each Close, and an Abort would fail one that is in progress.
			for _, conn := range []*Conn{first, second} {
				if conn.markClosed() {
					conn.Abort()
				}
			}
			receive(t, first.Done())
			receive(t, second.Done())
		}, nil
	})
}

func TestBothDirectionsWithHalfClose(t *testing.T) {
	first, second := openSessionPair(t)
	results := make(chan error, 4)
	for seed, pair := range [][2]*Conn{{first, second}, {second, first}} {
		data := generateBytes(6<<20, byte(seed))
		go func() {
			_, err := pair[0].ReadFrom(bytes.NewReader(data))
			results <- errors.Join(err, pair[0].CloseWrite())
		}()
		go func() {
			var received bytes.Buffer
			_, err := pair[1].WriteTo(&received)
			if !bytes.Equal(received.Bytes(), data) {
				err = errors.Join(err, errors.New("the received bytes differ from those sent"))
			}
			results <- err
		}()
	}
	for range 4 {
		check(t, receive(t, results))
	}
	if size := first.download.Window.Size(); size <= frame.InitialCredit {
		t.Errorf("the window is %d bytes after a bulk transfer, expected growth", size)
	}
	if !first.received.isEmpty() {
		t.Error("the drained session holds a buffer")
	}
	check(t, first.Close())
}

func TestGreetingSharesRecordWithOpened(t *testing.T) {
	cluster := newSocketCluster(t)
	results := cluster.startDial(t.Context(), cluster.newClient(Options{}))
	opened, err := frame.AppendMessage(nil, frame.TypeOpened, &ovgatev1.Opened{SessionId: 0xabc, VmId: []byte{1, 2}})
	check(t, err)
	unknownFrame := encodeFrame(200, []byte("later version"))
	cluster.acceptTicket().send(slices.Concat(opened, unknownFrame, encodeFrame(frame.TypeData, []byte("hello")), encodeFrame(frame.TypeFin, nil)))
	conn := receive(t, results).conn
	defer conn.Abort()
	if data, err := io.ReadAll(conn); string(data) != "hello" || err != nil {
		t.Fatalf("read %q with error %v, expected the greeting and EOF", data, err)
	}
	if info := conn.Info(); info.SessionID != "0000000000000abc" || info.VMID != "0102" || info.Incarnation != testIncarnation {
		t.Fatalf("got %+v, expected the values of Opened and of the offer", info)
	}
}

func TestFrameSplitIntoOneByteRecords(t *testing.T) {
	conn, leg := openSocketSession(t)
	for _, value := range encodeFrame(frame.TypeData, []byte("abc")) {
		leg.send([]byte{value})
	}
	check(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := io.ReadFull(conn, make([]byte, 3))
	check(t, err)
}

func TestEndWithoutFinIsNeverEOF(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(*gatewayLeg)
		expected Code
	}{
		"reset frame": {func(leg *gatewayLeg) {
			leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_VM_GONE})
		}, CodeVMGone},
		"unknown code":  {func(leg *gatewayLeg) { leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: 999}) }, CodeConnectionReset},
		"TCP reset":     {(*gatewayLeg).reset, CodeGatewayLost},
		"close_notify":  {func(leg *gatewayLeg) { leg.Close() }, CodeGatewayLost},
		"TCP FIN":       {func(leg *gatewayLeg) { leg.NetConn().Close() }, CodeGatewayLost},
		"second Opened": {func(leg *gatewayLeg) { leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{}) }, CodeConnectionReset},
		"excess data": {func(leg *gatewayLeg) {
			_, _ = leg.Write(encodeFrame(frame.TypeData, make([]byte, frame.InitialCredit+1)))
		}, CodeConnectionReset},
	} {
		t.Run(name, func(t *testing.T) {
			conn, leg := openSocketSession(t)
			test.end(leg)
			receive(t, conn.Done())
			_, err := io.ReadAll(conn)
			expectCode(t, err, test.expected)
			_, err = conn.Write([]byte("x"))
			expectCode(t, err, test.expected)
			expectCode(t, conn.Close(), test.expected)
		})
	}
}

func TestSlowReaderLearnsOfResetBeforeBufferedData(t *testing.T) {
	conn, leg := openSocketSession(t)
	leg.send(encodeFrame(frame.TypeData, make([]byte, frame.InitialCredit)))
	leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_HOST_TIMEOUT})
	receive(t, conn.Done())
	time.Sleep(resetGracePeriod + time.Millisecond)
	_, err := conn.Read(make([]byte, 1))
	expectCode(t, err, CodeHostTimeout)
}

func TestLateReaderGetsTheBytesBeforeAGuestsReset(t *testing.T) {
	for reason, expected := range map[string]string{"the guest reset the connection": "last message", "deleted by an administrator": ""} {
		conn, leg := openSocketSession(t)
		leg.send(encodeFrame(frame.TypeData, []byte("last message")))
		leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET, Message: reason})
		receive(t, conn.Done())
		time.Sleep(resetGracePeriod + time.Millisecond)
		data, err := io.ReadAll(conn)
		expectCode(t, err, CodeConnectionReset)
		if string(data) != expected {
			t.Errorf("read %q after %q, expected %q", data, reason, expected)
		}
	}
}

func TestCompleteStreamSurvivesLaterReset(t *testing.T) {
	conn, leg := openSocketSession(t)
	leg.send(append(encodeFrame(frame.TypeData, []byte("all")), encodeFrame(frame.TypeFin, nil)...))
	leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET})
	receive(t, conn.Done())
	time.Sleep(resetGracePeriod + time.Millisecond)
	if data, err := io.ReadAll(conn); string(data) != "all" || err != nil {
		t.Fatalf("read %q with error %v, expected the whole stream", data, err)
	}
}

// readUpload returns the payload up to Fin, and the size of the largest frame.
func (leg *gatewayLeg) readUpload() (data []byte, maxFrameSize int) {
	for {
		received, err := leg.readFrame()
		check(leg.t, err)
		if received.Type == frame.TypeFin {
			return data, maxFrameSize
		}
		data, maxFrameSize = append(data, received.Payload...), max(maxFrameSize, frame.HeaderSize+len(received.Payload))
	}
}

func TestWriteStopsAtCreditWithSmallRecords(t *testing.T) {
	conn, leg := openSocketSession(t)
	results := make(chan int)
	go func() {
		count, _ := conn.Write(make([]byte, 2*frame.InitialCredit))
		results <- count
		_ = conn.CloseWrite()
	}()
	first, err := leg.readFrame()
	check(t, err)
	check(t, conn.SetWriteDeadline(time.Now()))
	count := receive(t, results)
	data, maxFrameSize := leg.readUpload()
	if total := len(first.Payload) + len(data); count != frame.InitialCredit || total != count || maxFrameSize > smallRecordSize {
		t.Fatalf("Write returned %d and sent %d bytes in frames of up to %d, expected the initial credit in small records", count, total, maxFrameSize)
	}
}

func TestWriteTimeoutOnFullSocketLosesNothing(t *testing.T) {
	conn, leg := openSocketSession(t)
	data := generateBytes(32<<20, 1)
	leg.send(frame.AppendCredit(nil, len(data)))
	total := 0
	for count := 1; count > 0 || total <= frame.InitialCredit; total += count {
		check(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		var err error
		if count, err = conn.Write(data[total:]); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got error %v, expected a timeout", err)
		}
	}
	// Reading returns credit, which must not wait for the blocked socket.
	leg.send(encodeFrame(frame.TypeData, make([]byte, frame.InitialCredit/4)))
	_, err := io.ReadFull(conn, make([]byte, frame.InitialCredit/4))
	check(t, err)
	check(t, conn.CloseWrite())
	var received []byte
	for next := (frame.Frame{}); next.Type != frame.TypeFin; {
		next, err = leg.readFrame()
		check(t, err)
		if next.Type == frame.TypeData {
			received = append(received, next.Payload...)
		}
	}
	if !bytes.Equal(received, data[:total]) {
		t.Fatalf("the gateway received %d bytes, expected exactly the %d that Write counted", len(received), total)
	}
}

func TestCloseWaitsForTheGateway(t *testing.T) {
	conn, leg := openSocketSession(t)
	_, err := conn.Write([]byte("last words"))
	check(t, err)
	results := make(chan error, 1)
	go func() { results <- conn.Close() }()
	if data, _ := leg.readUpload(); string(data) != "last words" {
		t.Fatalf("the gateway received %q", data)
	}
	if _, err := leg.readFrame(); !errors.Is(err, io.EOF) {
		t.Fatalf("got error %v after Fin, expected close_notify", err)
	}
	leg.send(encodeFrame(frame.TypeData, []byte("discarded")))
	if len(results) > 0 {
		t.Fatal("Close returned before the gateway confirmed the delivery")
	}
	check(t, leg.CloseWrite())
	check(t, receive(t, results))
}

// A proxy closes its client's connection in order, also when the gateway has crashed.
func TestCloseFailsAfterAnUnauthenticatedEOF(t *testing.T) {
	conn, leg := openSocketSession(t)
	results := make(chan error, 1)
	go func() { results <- conn.Close() }()
	_, err := io.ReadAll(leg)
	check(t, errors.Join(err, leg.NetConn().Close()))
	expectCode(t, receive(t, results), CodeGatewayLost)
}

func TestAbortResetsTheSocket(t *testing.T) {
	conn, leg := openSocketSession(t)
	conn.Abort()
	if _, err := leg.readFrame(); err == nil || errors.Is(err, io.EOF) {
		t.Fatalf("the gateway read error %v, expected a TCP reset", err)
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("got error %v, expected net.ErrClosed", err)
	}
}

// Abort interrupts a Write before it ends the session.
func TestCloseWriteDuringAbortSendsNoFin(t *testing.T) {
	conn, _ := openSocketSession(t)
	conn.markClosed()
	if err := conn.CloseWrite(); !errors.Is(err, net.ErrClosed) || conn.upload.HasSentFin() {
		t.Errorf("CloseWrite returned %v and sent Fin: %t, expected net.ErrClosed and no Fin", err, conn.upload.HasSentFin())
	}
}

func TestFullWindowLeavesRoomForTheRemainder(t *testing.T) {
	conn, _ := openSocketSession(t)
	for range 100 {
		conn.mutex.Lock()
		size := conn.download.Window.Size() / 4
		check(t, conn.download.Window.Receive(size))
		conn.consumeAndUnlock(size)
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if size := conn.download.Window.Size(); conn.download.Window.Extend(maxRemainderSize) < maxRemainderSize {
		t.Errorf("a window of %d bytes has no room for %d more", size, maxRemainderSize)
	}
}

func TestReadFromReportsAWrappedEOF(t *testing.T) {
	conn, _ := openSocketSession(t)
	truncation := &net.OpError{Op: "read", Err: io.EOF}
	if _, err := conn.ReadFrom(iotest.ErrReader(truncation)); !errors.Is(err, truncation) {
		t.Errorf("ReadFrom returned %v, expected %v", err, truncation)
	}
}

func TestRecordsGrowOnlyInSustainedTransfers(t *testing.T) {
	var sizer recordSizer
	for second := range time.Duration(100) {
		if size := sizer.getRecordSize(sustainedSize/4, second*time.Second); size != smallRecordSize {
			t.Fatalf("record size is %d in second %d of a slow transfer", size, second)
		}
	}
	sizer.getRecordSize(sustainedSize, time.Hour)
	if size := sizer.getRecordSize(1, time.Hour); size != largeRecordSize {
		t.Fatalf("record size is %d after a sustained transfer", size)
	}
}

func FuzzGatewayFrames(f *testing.F) {
	f.Add(slices.Concat(encodeFrame(frame.TypeOpened, nil), encodeFrame(frame.TypeData, []byte("x")), frame.AppendCredit(nil, 1), encodeFrame(frame.TypeFin, nil)))
	f.Add(slices.Concat(encodeFrame(frame.TypeWitnesses, nil), encodeFrame(frame.TypeReset, nil)))
	f.Fuzz(func(t *testing.T, input []byte) {
		socket, _ := net.Pipe()
		conn := newConn(socket, nil, &monitor{}, Info{})
		_ = conn.current.handleFrames(input)
		if buffered := conn.download.Window.Buffered(); buffered > frame.InitialCredit || buffered > 0 && !conn.isOpened {
			t.Fatalf("%d bytes are buffered with isOpened %t", buffered, conn.isOpened)
		}
	})
}

// BenchmarkTransfer measures two Conns and a relay between them, so each byte is encrypted twice.
func BenchmarkTransfer(b *testing.B) {
	first, second := openSessionPair(b)
	go second.WriteTo(io.Discard) //nolint:errcheck // It ends with the benchmark's Abort.
	data := make([]byte, 256<<10)
	b.SetBytes(int64(len(data)))
	b.ReportAllocs()
	for b.Loop() {
		_, err := first.Write(data)
		check(b, err)
	}
}

func BenchmarkMessage(b *testing.B) {
	first, second := openSessionPair(b)
	data := make([]byte, 64)
	b.ReportAllocs()
	for b.Loop() {
		_, err := first.Write(data)
		check(b, err)
		_, err = io.ReadFull(second, data)
		check(b, err)
	}
}
