package traffic

import (
	"net"
	"sync/atomic"
)

// handshakeWriteCount is the number of flights that a TLS 1.3 client sends in its handshake.
const handshakeWriteCount = 2

// handshakeLimiter is a semaphore for the computation in TLS handshakes, but not for their waits.
//
// Separate users would not share a run queue. In a worker, a reconnect stampede would put
// thousands of handshakes ahead of the frames of sessions that no fault has touched, and their
// lag would count against the product. See journal/load-generator.md.
type handshakeLimiter chan struct{}

// limitedConnection holds a permit from the end of each read to the next I/O, until its
// handshake is over.
type limitedConnection struct {
	*net.TCPConn
	limiter     handshakeLimiter
	holdsPermit atomic.Bool
	writeCount  atomic.Int64
}

// wrapConnection waits for the permit with which the caller generates its key shares.
func (limiter handshakeLimiter) wrapConnection(socket *net.TCPConn) net.Conn {
	connection := &limitedConnection{TCPConn: socket, limiter: limiter}
	connection.acquirePermit()
	return connection
}

func (connection *limitedConnection) acquirePermit() {
	if connection.writeCount.Load() < handshakeWriteCount {
		connection.limiter <- struct{}{}
		connection.holdsPermit.Store(true)
		// Close may have run in another goroutine in the meantime.
		if connection.writeCount.Load() >= handshakeWriteCount {
			connection.releasePermit()
		}
	}
}

func (connection *limitedConnection) releasePermit() {
	if connection.holdsPermit.CompareAndSwap(true, false) {
		<-connection.limiter
	}
}

func (connection *limitedConnection) Read(buffer []byte) (int, error) {
	connection.releasePermit()
	size, err := connection.TCPConn.Read(buffer)
	if err == nil {
		connection.acquirePermit()
	}
	return size, err
}

func (connection *limitedConnection) Write(data []byte) (int, error) {
	connection.writeCount.Add(1)
	connection.releasePermit()
	return connection.TCPConn.Write(data)
}

func (connection *limitedConnection) Close() error {
	connection.writeCount.Add(handshakeWriteCount)
	connection.releasePermit()
	return connection.TCPConn.Close()
}
