package promises

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/client"
)

const (
	minStall = 250 * time.Millisecond
	// hangTimeout is how long a session may remain after its planned end.
	hangTimeout = 45 * time.Second
	// ticketDelay is how long a delayed client holds its tickets before it connects to a gateway.
	ticketDelay = 1200 * time.Millisecond
)

// sessionPlan is one session's traffic: messages at an interval for a lifetime, and then an orderly
// close or an abort.
type sessionPlan struct {
	maxMessageSize     int
	interval, lifetime time.Duration
	isAborted          bool
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// drawPlan makes every eighth client a short-lived one, two idle, one bulk and the rest interactive.
func drawPlan(random *rand.Rand, clientIndex int) sessionPlan {
	plan := sessionPlan{200, drawDuration(random, 30*time.Millisecond, 150*time.Millisecond), drawDuration(random, 2*time.Second, 25*time.Second), random.IntN(8) == 0}
	switch clientIndex % 8 {
	case 0:
		plan.lifetime = drawDuration(random, 0, 600*time.Millisecond)
	case 1, 2:
		plan.interval = time.Hour
	case 3:
		plan.maxMessageSize, plan.interval = 192<<10, 4*plan.interval
	}
	return plan
}

// newDelayedClient returns a client that waits for delay before each connection to a gateway.
func (r *run) newDelayedClient(delay time.Duration) *client.Client {
	return r.newSessionClient(func(ctx context.Context, _ string) error {
		sleepFor(ctx, delay)
		return nil
	})
}

// newSessionClient returns a client that connects to a gateway's host once allowConnection has
// returned nil, and notes when it begins the connection.
func (r *run) newSessionClient(allowConnection func(ctx context.Context, host string) error) *client.Client {
	return r.cluster.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(address)
		isGateway := network == "tcp" && r.gatewayAddresses[host]
		if isGateway {
			if err := allowConnection(ctx, host); err != nil {
				return nil, err
			}
		}
		start := time.Now()
		connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err == nil && isGateway {
			r.connectTimes.Store(connection.LocalAddr().String()+address, start)
		}
		return connection, err
	}})
}

// drawVM makes the first slots far busier than the last ones.
func (r *run) drawVM(random *rand.Rand) *virtualMachine {
	return r.slots[int(float64(len(r.slots))*random.Float64()*random.Float64())].current.Load()
}

func (r *run) runClient(ctx context.Context, random *rand.Rand, clientIndex int, base *client.Client) {
	for ctx.Err() == nil {
		vm := r.drawVM(random)
		record := r.runSession(ctx, base.WithToken(r.tokens[vm.tenant]).Dial, vm.name, drawPlan(random, clientIndex))
		addRecord(r.history, &r.history.Sessions, record)
		if record.Gateway == "" {
			sleepFor(ctx, 200*time.Millisecond)
		}
	}
}

func (r *run) runSession(ctx context.Context, dial func(context.Context, client.Target) (*client.Conn, error), vm string, plan sessionPlan) sessionRecord {
	record := sessionRecord{ID: r.lastSessionID.Add(1), VM: vm, Dial: span{Start: time.Now()}}
	dialContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), hangTimeout)
	defer cancel()
	connection, err := dial(dialContext, client.Target{Name: vm, Port: guestPort})
	if record.Dial.End = time.Now(); err != nil {
		record.EndTime, record.Result, record.Detail = record.Dial.End, cmp.Or(string(client.GetCode(err)), resultHung), err.Error()
		return record
	}
	info := connection.Info()
	record.Gateway, record.Incarnation = info.Gateway, info.Incarnation
	record.IngressAddress, _, _ = strings.Cut(info.IngressEndpoint, ":")
	if connectTime, found := r.connectTimes.LoadAndDelete(connection.LocalAddr().String() + connection.RemoteAddr().String()); found {
		record.ConnectTime = connectTime.(time.Time)
	}
	return runTraffic(ctx, record, connection, plan)
}

// sessionConn is a session of the client library, or a connection to a published service.
type sessionConn interface {
	net.Conn
	CloseWrite() error
	Abort()
}

// runTraffic carries out plan, ends connection, and returns the completed record.
func runTraffic(ctx context.Context, record sessionRecord, connection sessionConn, plan sessionPlan) sessionRecord {
	_ = connection.SetDeadline(time.Now().Add(plan.lifetime + hangTimeout))
	s := &session{record: record, connection: connection}
	lifetime, endLifetime := context.WithTimeout(ctx, plan.lifetime)
	var sender sync.WaitGroup
	sender.Go(func() { s.sendRequests(lifetime, plan) })
	s.receiveReplies()
	endLifetime()
	connection.Abort()
	sender.Wait()
	return s.record
}

type session struct {
	connection sessionConn

	mutex  sync.Mutex
	record sessionRecord
	// waitStart is the last progress, or the send that followed a complete echo.
	waitStart time.Time
}

func (s *session) sendRequests(lifetime context.Context, plan sessionPlan) {
	requests := stream{requestMarker, getVMTag(s.record.VM), s.record.ID}
	random := rand.New(rand.NewPCG(s.record.ID, 0))
	for isAlive := true; isAlive; isAlive = sleepFor(lifetime, plan.interval) {
		message := requests.getBytes(s.record.SentBytes, blockSize+random.IntN(plan.maxMessageSize))
		s.mutex.Lock()
		if s.record.SentBytes == s.record.ReceivedBytes {
			s.waitStart = time.Now()
		}
		s.record.SentBytes += len(message)
		s.mutex.Unlock()
		if _, err := s.connection.Write(message); err != nil {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.record.Result != "":
	case plan.isAborted:
		s.record.Result = resultAborted
		s.connection.Abort()
	default:
		s.record.FinTime = time.Now()
		_ = s.connection.CloseWrite()
	}
}

func (s *session) receiveReplies() {
	replies := stream{replyMarker, getVMTag(s.record.VM), s.record.ID}
	buffer := make([]byte, 32<<10)
	for {
		count, err := s.connection.Read(buffer)
		result := string(client.GetCode(err))
		switch contentErr := replies.checkBytes(s.record.ReceivedBytes, buffer[:count]); {
		case contentErr != nil:
			result, err = resultCorrupt, contentErr
		case errors.Is(err, io.EOF):
			result = resultEOF
		case errors.Is(err, os.ErrDeadlineExceeded):
			result = resultHung
		case s.record.IsPublished && errors.Is(err, syscall.ECONNRESET):
			result = resultReset
		}
		if s.recordProgress(count, result, err); err != nil {
			return
		}
	}
}

func (s *session) recordProgress(count int, result string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.record.SentBytes > s.record.ReceivedBytes && now.Sub(s.waitStart) > minStall {
		s.record.Stalls = append(s.record.Stalls, span{s.waitStart, now})
	}
	s.waitStart = now
	s.record.ReceivedBytes += count
	if err != nil {
		s.record.EndTime, s.record.Result, s.record.Detail = now, cmp.Or(s.record.Result, result, "unknown"), err.Error()
	}
}
