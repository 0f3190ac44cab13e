package libvirt

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
)

// Procedure numbers of libvirt's remote protocol.
const (
	procedureListAllDomains = 273
	procedureSubscribe      = 316
)

// messageHeader precedes every call and reply. Size includes the header.
type messageHeader struct {
	Size, Program, Version, Procedure, Type, Serial, Status uint32
}

// serveCalls gives every call an empty result, after handleCall has returned. It fails the test for
// a client that could disconnect with both a subscription and a call in progress.
func serveCalls(t *testing.T, socket net.Conn, handleCall func(procedure uint32)) {
	defer socket.Close()
	var procedures []uint32
	for {
		var reply struct {
			messageHeader
			Result [2]uint32
		}
		if binary.Read(socket, binary.BigEndian, &reply.messageHeader) != nil {
			return
		}
		_, _ = io.CopyN(io.Discard, socket, int64(reply.Size)-int64(binary.Size(reply.messageHeader)))
		procedures = append(procedures, reply.Procedure)
		if reply.Procedure == procedureSubscribe {
			reply.Result[0] = reply.Serial // The callback ID
		} else if slices.Contains(procedures, procedureSubscribe) {
			t.Errorf("a socket has the procedures %v, expected no other after a subscription", procedures)
		}
		handleCall(reply.Procedure)
		reply.Size = uint32(binary.Size(reply))
		reply.Type = 1
		if err := binary.Write(socket, binary.BigEndian, reply); err != nil && reply.Procedure == procedureSubscribe {
			t.Errorf("the client has disconnected during a subscription: %v", err)
		}
	}
}

func TestSubscribedSocketClosesWithoutACallInProgress(t *testing.T) {
	for name, lastProcedure := range map[string]uint32{"subscription": procedureSubscribe, "listing": procedureListAllDomains} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socketPath := filepath.Join(t.TempDir(), "s")
			listener, err := net.Listen("unix", socketPath)
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			handleCall := func(procedure uint32) {
				if procedure == lastProcedure && ctx.Err() == nil {
					cancel()
					time.Sleep(50 * time.Millisecond)
				}
			}
			var servers sync.WaitGroup
			servers.Go(func() {
				for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
					servers.Go(func() { serveCalls(t, socket, handleCall) })
				}
			})
			NewManager(ctx, Config{SocketPath: socketPath, Followers: qemu.NewSet(ctx, qemu.Config{}), Logger: slog.New(slog.DiscardHandler)}).Run(nil)
			listener.Close()
			servers.Wait()
		})
	}
}
