package host

import (
	"context"
	"errors"
	"net/http"

	"golang.org/x/sys/unix"
)

var errAbandoned = errors.New("the caller has abandoned the call")

type requestContextKey struct{}

// exposeRequest provides the request to checkCaller.
func exposeRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), requestContextKey{}, request)))
	})
}

// checkCaller fails if ctx is that of a call on the API socket whose caller no longer waits. Under eventMutex, that
// keeps a call that has timed out from following the Cancel which its caller has sent since.
func checkCaller(ctx context.Context) error {
	request, isRemote := ctx.Value(requestContextKey{}).(*http.Request)
	if !isRemote {
		return nil
	}
	// The server notices a closed connection late. With HTTP/1, it also ends ctx for a caller that has only shut down its sending side.
	if ctx.Value(connectionContextKey{}).(*receivingConnection).isClosed() || (request.ProtoMajor > 1 && ctx.Err() != nil) {
		return errAbandoned
	}
	return nil
}

// isClosed reports whether either side has closed the connection.
func (connection *receivingConnection) isClosed() (isClosed bool) {
	raw, err := connection.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor)}}
			// Only a call that finds no event can be interrupted.
			_, _ = unix.Poll(polled, 0)
			isClosed = polled[0].Revents&unix.POLLHUP != 0
		})
	}
	return isClosed || err != nil
}
