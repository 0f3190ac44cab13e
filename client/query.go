package client

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/pki"
)

// query names whom to ask for a verdict, and how. endpoint is empty for transportBroker.
type query struct {
	transport queryTransport
	endpoint  string
}

// answer is the result of a query. VerdictAnswer is nil if no reply came.
type answer struct {
	query
	*ovgatev1.VerdictAnswer
	// localAddress is the source of a datagram.
	localAddress string
}

// runQuery uses a new socket, so that the query leaves from the machine's current address.
func (monitor *monitor) runQuery(ctx context.Context, query query, incarnation uint64) answer {
	result := answer{query: query}
	switch query.transport {
	case transportDatagram:
		if socket, closeSocket, err := monitor.dialQuerySocket(ctx, query); err == nil {
			defer closeSocket()
			result.localAddress = getLocalAddress(socket)
			result.VerdictAnswer = exchangeDatagrams(socket, incarnation)
		}
	case transportStream:
		if socket, closeSocket, err := monitor.dialQuerySocket(ctx, query); err == nil {
			defer closeSocket()
			result.VerdictAnswer = exchangeOnStream(socket, incarnation)
		}
	default:
		result.VerdictAnswer = monitor.queryBrokers(ctx, incarnation)
	}
	return result
}

// dialQuerySocket returns a socket that closeSocket or the end of ctx closes.
func (monitor *monitor) dialQuerySocket(ctx context.Context, query query) (socket net.Conn, closeSocket func(), err error) {
	dialCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if query.transport == transportDatagram {
		socket, err = monitor.options.DialContext(dialCtx, "udp", query.endpoint)
	} else {
		socket, err = monitor.options.dialTCP(dialCtx, query.endpoint)
	}
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	return socket, func() {
		stop()
		socket.Close()
	}, nil
}

// exchangeDatagrams returns nil if no answer arrives within queryTimeout.
func exchangeDatagrams(socket net.Conn, incarnation uint64) *ovgatev1.VerdictAnswer {
	datagram := frame.EncodeVerdictQuery(model.IncarnationID(incarnation))
	if _, err := socket.Write(datagram); err != nil {
		return nil
	}
	count, err := readDatagram(socket, datagram, readClock()+queryTimeout)
	if err != nil {
		return nil
	}
	reply, err := frame.ParseVerdictAnswer(datagram[:count])
	if err != nil {
		return nil
	}
	return reply
}

// readDatagram waits until deadline, a value of readClock, and then for recheckDuration: a deadline
// also passes while this process is behind, with the datagram in the socket.
func readDatagram(socket net.Conn, buffer []byte, deadline time.Duration) (int, error) {
	count, err := readWithDeadline(socket, buffer, deadline)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return readWithDeadline(socket, buffer, readClock()+recheckDuration)
	}
	return count, err
}

func readWithDeadline(socket net.Conn, buffer []byte, deadline time.Duration) (int, error) {
	if err := socket.SetReadDeadline(clockOrigin.Add(deadline)); err != nil {
		return 0, err
	}
	return socket.Read(buffer)
}

// exchangeOnStream returns nil if no answer arrives within attemptTimeout.
func exchangeOnStream(socket net.Conn, incarnation uint64) *ovgatev1.VerdictAnswer {
	if socket.SetDeadline(time.Now().Add(attemptTimeout)) != nil {
		return nil
	}
	if _, err := socket.Write(frame.EncodeStreamQuery(model.IncarnationID(incarnation))); err != nil {
		return nil
	}
	reply, err := frame.ReadStreamAnswer(socket)
	if err != nil {
		return nil
	}
	return reply
}

// queryBrokers returns nil if no broker answers.
func (monitor *monitor) queryBrokers(ctx context.Context, incarnation uint64) *ovgatev1.VerdictAnswer {
	anonymous := credential{serverName: pki.GetServerName(ovgatev1.Role_ROLE_CONTROL)}
	response, _, failure := callBrokers(ctx, monitor.brokers, anonymous, func(ctx context.Context) (*ovgatev1.GetVerdictResponse, error) {
		return monitor.brokers.service.GetVerdict(ctx, &ovgatev1.GetVerdictRequest{Incarnation: incarnation})
	})
	if failure != nil {
		return nil
	}
	return &ovgatev1.VerdictAnswer{Incarnation: incarnation, Verdict: response.Verdict}
}

// querier runs the queries of one watch. It belongs to the watch's goroutine.
type querier struct {
	monitor  *monitor
	watch    *watch
	schedule querySchedule
	answers  chan answer // never closed
	// offset is the index, modulo their number, of the next witness.
	offset int
	// pendingStreams and isAskingBrokers limit the TCP connections to one for each endpoint and one call.
	pendingStreams  map[string]bool
	isAskingBrokers bool
}

// startRound starts the queries that are due. They end with ctx.
func (q *querier) startRound(ctx context.Context, witnesses []string, answeredAt time.Duration) {
	next := q.schedule.planRound(readClock(), answeredAt, len(q.pendingStreams) > 0)
	queryEndpoint := func(endpoint string, allowsStream bool) {
		if next.transports[transportDatagram] {
			q.startQuery(ctx, query{transportDatagram, endpoint})
		}
		if allowsStream && next.transports[transportStream] && !q.pendingStreams[endpoint] {
			q.pendingStreams[endpoint] = true
			q.startQuery(ctx, query{transportStream, endpoint})
		}
	}
	for range min(len(witnesses), next.witnessCount) {
		q.offset++
		queryEndpoint(witnesses[q.offset%len(witnesses)], true)
	}
	if next.asksGateway {
		// The gateway has probably failed, so a connection to it is the last resort.
		queryEndpoint(q.watch.endpoint, next.witnessCount == maxRoundSize)
	}
	if next.transports[transportBroker] && !q.isAskingBrokers {
		q.isAskingBrokers = true
		q.startQuery(ctx, query{transport: transportBroker})
	}
}

func (q *querier) startQuery(ctx context.Context, query query) {
	go func() {
		select {
		case q.answers <- q.monitor.runQuery(ctx, query, q.watch.incarnation):
		case <-ctx.Done():
		}
	}()
}

// finishQuery takes a value from answers, and reports whether it has a reply about the watched incarnation.
func (q *querier) finishQuery(received answer) bool {
	if received.transport == transportStream {
		delete(q.pendingStreams, received.endpoint)
	}
	if received.transport == transportBroker {
		q.isAskingBrokers = false
	}
	if received.VerdictAnswer == nil || received.Incarnation != q.watch.incarnation {
		return false
	}
	q.schedule.recordAnswer(readClock(), received.transport, time.Duration(received.SilenceMs)*time.Millisecond)
	return true
}
