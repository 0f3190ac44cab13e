package libvirt

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/digitalocean/go-libvirt/socket/dialers"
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
		reply.Size, reply.Type = uint32(binary.Size(reply)), 1
		_ = binary.Write(socket, binary.BigEndian, reply)
	}
}

func TestHungDomainsLeaveCallsForAnArrival(t *testing.T) {
	clientSocket, serverSocket := net.Pipe()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer clientSocket.Close()
	outcomes := make(chan struct{}, 2*maxClientCallCount)
	goroutines.Go(func() { serveHungDomains(serverSocket, outcomes) })
	client := golibvirt.NewWithDialer(dialers.NewAlreadyConnected(clientSocket))
	if err := errors.Join(clientSocket.SetDeadline(time.Now().Add(30*time.Second)), client.ConnectToURI(golibvirt.QEMUSystem)); err != nil {
		t.Fatal(err)
	}
	manager := NewManager(t.Context(), Config{})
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
}
