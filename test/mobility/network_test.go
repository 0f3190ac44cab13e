// Package mobility tests sessions that outlast their client's connection.
package mobility

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// fault is what a middlebox does to one connection.
type fault int

const (
	resetBothEnds fault = iota
	// resetClientOnly leaves the gateway's socket open and unread, as a NAT that has lost its mapping does.
	resetClientOnly
	closeBothEnds
	corruptByte
	faultCount
)

// network relays a client's TCP connections to its gateway, and breaks them. It is safe for concurrent use.
type network struct {
	t *testing.T
	// gatewayEndpoint is empty to relay the connections to every node.
	gatewayEndpoint string
	// planFault, if set, returns the fault of a new connection and the number of bytes in either direction that precede it.
	planFault  func() (fault, int64)
	isDown     atomic.Bool
	faultCount atomic.Int32

	mutex  sync.Mutex
	relays []*relay
}

type relay struct {
	client, gateway *net.TCPConn
	fault           fault
	remainingSize   atomic.Int64
}

// newNetwork needs a cluster with one gateway.
func newNetwork(t *testing.T, cluster *harness.Cluster, target string) *network {
	probe := cluster.OpenEchoSession(target, "")
	defer probe.Abort()
	return &network{t: t, gatewayEndpoint: probe.Info().GatewayEndpoint}
}

func (n *network) newClient(cluster *harness.Cluster) *client.Client {
	return cluster.NewClient(client.Options{Proxy: http.ProxyURL(nil), DialContext: n.dialSocket})
}

func (n *network) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	if n.isDown.Load() {
		return nil, syscall.ENETUNREACH
	}
	var dialer net.Dialer
	gateway, err := dialer.DialContext(ctx, protocol, address)
	if err != nil || protocol != "tcp" || (n.gatewayEndpoint != "" && address != n.gatewayEndpoint) {
		return gateway, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, errors.Join(err, gateway.Close())
	}
	defer listener.Close()
	socket, err := dialer.DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return nil, errors.Join(err, gateway.Close())
	}
	accepted, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, gateway.Close(), socket.Close())
	}
	r := &relay{client: accepted.(*net.TCPConn), gateway: gateway.(*net.TCPConn)}
	remainingSize := int64(1 << 60)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.planFault != nil {
		r.fault, remainingSize = n.planFault()
	}
	r.remainingSize.Store(remainingSize)
	n.relays = append(n.relays, r)
	go n.copyBytes(r, r.client, r.gateway)
	go n.copyBytes(r, r.gateway, r.client)
	return socket, nil
}

func (n *network) copyBytes(r *relay, source, destination *net.TCPConn) {
	for buffer := make([]byte, 32<<10); ; {
		count, err := source.Read(buffer)
		remaining := r.remainingSize.Add(-int64(count))
		isFaultDue := remaining < 0 && remaining+int64(count) >= 0
		if isFaultDue {
			n.faultCount.Add(1)
		}
		switch {
		case isFaultDue && r.fault == corruptByte:
			// The last byte of a read is normally in an authentication tag, whereas a wrong length would only stall.
			buffer[count-1]++
		case isFaultDue:
			_, _ = destination.Write(buffer[:remaining+int64(count)])
			r.applyFault()
			return
		case remaining < 0 && r.fault != corruptByte:
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); errors.Is(err, io.EOF) && writeErr == nil {
			_ = destination.CloseWrite()
			return
		} else if err != nil || writeErr != nil {
			if r.remainingSize.Load() >= 0 || r.fault == corruptByte {
				resetSockets(r.client, r.gateway)
			}
			return
		}
	}
}

func (r *relay) applyFault() {
	switch r.fault {
	case resetClientOnly:
		resetSockets(r.client)
	case closeBothEnds:
		r.client.Close()
		r.gateway.Close()
	default:
		resetSockets(r.client, r.gateway)
	}
}

func resetSockets(sockets ...*net.TCPConn) {
	for _, socket := range sockets {
		_ = socket.SetLinger(0) // It fails only if the socket is closed.
		socket.Close()
	}
}

// breakConnections applies selected to every present connection.
func (n *network) breakConnections(selected fault) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, r := range n.relays {
		r.remainingSize.Store(-1)
		(&relay{client: r.client, gateway: r.gateway, fault: selected}).applyFault()
	}
}

// planRandomFaults breaks each later connection after up to maxSize bytes, and one in four during its handshake or its Attach.
func (n *network) planRandomFaults(seed uint64, maxSize int64) {
	const attachSize = 5000
	random := rand.New(rand.NewPCG(seed, 0))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.planFault = func() (fault, int64) {
		if random.IntN(4) == 0 {
			return fault(random.IntN(int(corruptByte))), random.Int64N(attachSize)
		}
		return fault(random.IntN(int(faultCount))), attachSize + random.Int64N(maxSize)
	}
}
