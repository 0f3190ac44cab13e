package failover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// echoStream is an endless stream in both directions.
type echoStream struct {
	conn      *client.Conn
	blockSize int
	pause     time.Duration
	readSize  atomic.Int64
}

// verifyUntil verifies the echo until ctx ends, and then its orderly end.
func (stream *echoStream) verifyUntil(ctx context.Context, seed byte) error {
	var writtenSize int64
	written := make(chan error, 1)
	go func() {
		var err error
		for source, block := rand.NewChaCha8([32]byte{seed}), make([]byte, stream.blockSize); ctx.Err() == nil && err == nil; time.Sleep(stream.pause) {
			_, _ = source.Read(block)
			_, err = stream.conn.Write(block)
			writtenSize += int64(len(block))
		}
		written <- errors.Join(err, stream.conn.CloseWrite())
	}()
	source, expected, block := rand.NewChaCha8([32]byte{seed}), make([]byte, stream.blockSize), make([]byte, stream.blockSize)
	for ; ; stream.readSize.Add(int64(len(block))) {
		_, _ = source.Read(expected)
		switch _, err := io.ReadFull(stream.conn, block); {
		case errors.Is(err, io.EOF):
			if err := errors.Join(<-written, stream.conn.Close()); err != nil || stream.readSize.Load() != writtenSize {
				return errors.Join(err, fmt.Errorf("the echo has %d bytes, expected %d", stream.readSize.Load(), writtenSize))
			}
			return nil
		case err != nil:
			return err
		case !bytes.Equal(block, expected):
			return fmt.Errorf("the echo differs in the block at offset %d", stream.readSize.Load())
		}
	}
}

// waitForProgress returns once each stream has read further blocks, through another gateway than lost.
func waitForProgress(t *testing.T, streams []*echoStream, lost string) {
	for index, stream := range streams {
		goal := int64(-1)
		harness.WaitUntil(t, 3*harness.IOTimeout, func() error {
			requireSuccess(t, stream.conn.Err())
			if goal < 0 && stream.conn.Info().Gateway != lost {
				goal = stream.readSize.Load() + 8*int64(stream.blockSize)
			}
			if goal < 0 || stream.readSize.Load() < goal {
				return fmt.Errorf("stream %d stands at %d bytes on %s", index, stream.readSize.Load(), stream.conn.Info().Gateway)
			}
			return nil
		})
	}
}

func TestBusyStreamsAreExactThroughCrashes(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"netstack", "linux"} {
		for _, hasMigrations := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s_migrations_%t", kind, hasMigrations), func(t *testing.T) {
				t.Parallel()
				cluster := harness.Start(t, "--controls", "1", "--gateways", "2", "--hosts", "3")
				cluster.RunSim("vm", "create", "web", "--kind", kind)
				if kind == "linux" {
					cluster.StartLinuxEchoServer("web")
				}
				ctx, stop := context.WithCancel(t.Context())
				var group sync.WaitGroup
				defer group.Wait()
				defer stop()
				streams := []*echoStream{{blockSize: 1}, {blockSize: 64}, {blockSize: 64}, {blockSize: 3000}, {blockSize: 3000}}
				if !hasMigrations {
					// A handoff does not carry all unconfirmed bytes of a bulk transfer.
					streams = append(streams, &echoStream{blockSize: 64 << 10}, &echoStream{blockSize: 64 << 10})
				}
				dialer := cluster.NewClient(client.Options{Failover: true})
				for index, stream := range streams {
					var err error
					stream.conn, err = dialer.Dial(ctx, client.Target{Name: "web", Port: harness.EchoPort})
					requireSuccess(t, err)
					harness.RequireEcho(t, stream.conn)
					requireSuccess(t, stream.conn.SetDeadline(time.Now().Add(12*harness.IOTimeout)))
					stream.pause = 10 * time.Millisecond
					group.Go(func() {
						if err := stream.verifyUntil(ctx, byte(index)); err != nil {
							t.Errorf("stream %d: %v", index, err)
						}
					})
				}
				cluster.RunSim("fault", "network", "--loss", "0.01", "--duplicate", "0.01", "--reorder", "0.02")
				if migrator := cluster.WithTest(t); hasMigrations {
					group.Go(func() {
						for index := 0; ctx.Err() == nil; index++ {
							if _, err := migrator.Migrate("web", 150*time.Millisecond, fmt.Sprint("--abort=", index%3 == 2)); err != nil {
								t.Error(err)
							}
							time.Sleep(300 * time.Millisecond)
						}
					})
				}
				waitForProgress(t, streams, "")
				for _, lost := range []string{"gateway-0", "gateway-1"} {
					cluster.RunSim("node", "kill", lost)
					waitForProgress(t, streams, lost)
					cluster.RunSim("node", "start", lost)
				}
			})
		}
	}
}

// The frozen gateway's kernel takes the client's last frames, so each session ends its streams at the successor.
func TestStreamsEndAcrossAFailover(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	type ending struct{ before, during string }
	endings := []ending{{"guest", ""}, {"client", ""}, {"", "guest"}, {"", "client"}, {"guest", "client"}, {"client", "guest"}, {"", "guest client"}}
	var group sync.WaitGroup
	defer group.Wait()
	opened, frozen := make(chan struct{}, len(endings)), make(chan struct{})
	for index, test := range endings {
		conn := fleet.Guest.OpenThrough(fleet.Dialer, "gateway-0")
		requireSuccess(t, conn.Exchange(harness.IOTimeout))
		group.Go(func() {
			ends := &streamEnds{client: conn.Client, guest: conn.Guest, message: bytes.Repeat([]byte{byte(index)}, 2000)}
			err := ends.endStreams(test.before)
			if err == nil {
				err = ends.readStreams()
			}
			opened <- struct{}{}
			<-frozen
			if err := errors.Join(err, ends.endStreams(test.during), ends.readStreams(), ends.finishSession()); err != nil {
				t.Errorf("%+v: %v", test, err)
			}
		})
	}
	for range endings {
		<-opened
	}
	defer close(frozen)
	fleet.RunSim("node", "freeze", "gateway-0")
}

type halfCloser interface {
	io.ReadWriteCloser
	CloseWrite() error
	SetDeadline(time.Time) error
}

// streamEnds ends each stream with message.
type streamEnds struct {
	client, guest halfCloser
	message       []byte
	// ended has the senders that have ended their streams, and unread their receivers until the EOF.
	ended  map[halfCloser]bool
	unread []halfCloser
}

// endStreams takes the senders' names.
func (ends *streamEnds) endStreams(senders string) (err error) {
	if ends.ended == nil {
		ends.ended = map[halfCloser]bool{}
	}
	deadline := time.Now().Add(3 * harness.IOTimeout)
	err = errors.Join(ends.client.SetDeadline(deadline), ends.guest.SetDeadline(deadline))
	for name, pair := range map[string][2]halfCloser{"client": {ends.client, ends.guest}, "guest": {ends.guest, ends.client}} {
		if sender := pair[0]; strings.Contains(senders, name) && !ends.ended[sender] {
			_, writeErr := sender.Write(ends.message)
			err = errors.Join(err, writeErr, sender.CloseWrite())
			ends.ended[sender], ends.unread = true, append(ends.unread, pair[1])
		}
	}
	return err
}

func (ends *streamEnds) readStreams() error {
	for ; len(ends.unread) > 0; ends.unread = ends.unread[1:] {
		if data, err := io.ReadAll(ends.unread[0]); err != nil || !bytes.Equal(data, ends.message) {
			return errors.Join(err, fmt.Errorf("the stream ends with %d bytes, expected %d", len(data), len(ends.message)))
		}
	}
	return nil
}

func (ends *streamEnds) finishSession() error {
	return errors.Join(ends.endStreams("guest client"), ends.readStreams(), ends.client.Close())
}
