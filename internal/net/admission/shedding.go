//go:build unix

package admission

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// shedder bounds a set of connections or requests. Beyond its limit it ends the oldest one of the
// source that has the most, so a source that leaves its own unfinished keeps no other waiting.
type shedder struct {
	limit int

	mutex   sync.Mutex
	entries fairQueue[func()]
}

// addEntry counts an entry until the call of remove. end must not block, and is never called after remove has returned.
func (set *shedder) addEntry(source string, end func()) (remove func()) {
	added := &entry[func()]{value: end}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.entries.push(source, added)
	if set.entries.length > set.limit {
		set.entries.popOldestOfLargest()()
	}
	return func() {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		set.entries.remove(added)
	}
}

// LimitRequests bounds the requests that next has in progress. Beyond limit, it aborts the oldest
// request of the connection that has the most.
func LimitRequests(next http.Handler, limit int) http.Handler {
	requests := &shedder{limit: limit}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		remove := requests.addEntry(request.RemoteAddr, func() {
			cancel()
			setDeadlines(writer, time.Unix(1, 0))
		})
		defer remove()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func setDeadlines(writer http.ResponseWriter, deadline time.Time) {
	// The calls fail only if the connection is closed.
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(deadline)
	_ = controller.SetReadDeadline(deadline)
}

// LimitConnections bounds the open connections of inner. Beyond limit, it closes the oldest
// connection of the IP address that has the most.
func LimitConnections(inner net.Listener, limit int) net.Listener {
	return &limitedListener{Listener: inner, connections: shedder{limit: limit}}
}

type limitedListener struct {
	net.Listener
	connections shedder
}

func (limited *limitedListener) Accept() (net.Conn, error) {
	conn, err := limited.Listener.Accept()
	if err != nil {
		return nil, err
	}
	address, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // A TCP address has both parts.
	return &limitedConn{Conn: conn, remove: limited.connections.addEntry(address, func() { conn.Close() })}, nil
}

type limitedConn struct {
	net.Conn
	remove func()
}

// NetConn returns the accepted connection, like the method of tls.Conn.
func (conn *limitedConn) NetConn() net.Conn { return conn.Conn }

func (conn *limitedConn) Close() error {
	conn.remove()
	return conn.Conn.Close()
}
