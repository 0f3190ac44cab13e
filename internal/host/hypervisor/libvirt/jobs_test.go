package libvirt

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
)

const (
	procedureGetJobStats = 298
	// maxClientCallCount is libvirtd's default max_client_requests.
	maxClientCallCount = 5
)

// serveHungDomains is a daemon whose domains hang just after their monitor was idle. It signals each call that it leaves waiting.
func serveHungDomains(socket net.Conn, waitingCalls chan<- struct{}) {
	for waitingCount := 0; waitingCount < maxClientCallCount; {
		var reply struct {
			messageHeader
			Result [4]uint32
		}
		if binary.Read(socket, binary.BigEndian, &reply.messageHeader) != nil {
			return
		}
		_, _ = io.CopyN(io.Discard, socket, int64(reply.Size)-int64(binary.Size(reply.messageHeader)))
		if reply.Procedure == procedureGetJobStats {
			waitingCount++
			waitingCalls <- struct{}{}
			continue
		}
		if reply.Procedure == procedureSubscribe {
			reply.Result[0] = reply.Serial // The callback ID
		}
		reply.Size, reply.Type = uint32(binary.Size(reply)), 1
		_ = binary.Write(socket, binary.BigEndian, reply)
	}
}

func TestHungDomainsLeaveCallsForAnArrival(t *testing.T) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer listener.Close()
	outcomes := make(chan struct{}, 2*maxClientCallCount)
	goroutines.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			t.Cleanup(func() { socket.Close() })
			goroutines.Go(func() { serveHungDomains(socket, outcomes) })
		}
	})
	opened, err := openConnection(t.Context(), listener.Addr().String(), func(any) {})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.close()
	defer time.AfterFunc(30*time.Second, opened.close).Stop()
	manager, client := NewManager(t.Context(), Config{}), opened.client
	manager.setConnection(opened, nil)
	for range maxClientCallCount {
		goroutines.Go(func() {
			_ = newDomain(manager, uuid.New()).requireNoJob(client)
			outcomes <- struct{}{}
		})
		<-outcomes
	}
	if _, err := readStatus(client, uuid.New()); err != nil {
		t.Errorf("the read of another domain has failed: %v", err)
	}
	t.Run("known bug: no offer is written", func(t *testing.T) {
		if err := manager.runJobCall(func(*golibvirt.Libvirt) error { return nil }); !errors.Is(err, errJobUnknown) {
			t.Errorf("a further call has returned %v, expected errJobUnknown; if the bug is fixed, update the known issues", err)
		}
	})
}
