package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// A burst is a query for up to burstAnswerCount answers. The bursts to all hosts share one window.
	burstAnswerCount = 32
	minBurstWindow   = 8
	// Each host has a window for the queries for one answer, which are the only ones that a silent host gets.
	minHostWindow = 32
)

// agentExchanges passes the agents' answers to the recoveries that have asked for them. The zero value is ready for concurrent use.
type agentExchanges struct {
	mutex sync.Mutex
	// The other fields last while openCount is positive, so that no measurement outlasts a change of the routes.
	openCount int
	queries   map[exchangeKey]*agentQuery
	hosts     map[string]*agentPath
	bursts    *queryWindow
}

type exchangeKey struct {
	host string
	id   uint64
}

// agentPath is the way to one host. roundTrip is guarded by the mutex of agentExchanges.
type agentPath struct {
	window    *queryWindow
	roundTrip roundTripEstimate
}

// agentQuery is a FailoverQuery that has been sent once. It takes answers until the end of its agentExchange.
type agentQuery struct {
	path   *agentPath
	window *queryWindow
	sentAt time.Time
	// handle runs under the mutex of agentExchanges, which also guards the fields after answered.
	handle   func(*ovgatev1.FailoverAnswer)
	answered wait.Signal

	firstDelay time.Duration
	// lastCount is 0 until the last answer has arrived, and then the number that the agent has sent.
	answerCount, lastCount int
}

// agentExchange holds the queries of one recovery. It belongs to that goroutine.
type agentExchange struct {
	all *agentExchanges
	// locateVM fails only if no later query can succeed.
	locateVM   func() (model.Location, error)
	sendToHost func(name string, message *ovgatev1.MeshMessage)
	keys       []exchangeKey
}

// openExchange must be followed by closeExchange.
func (all *agentExchanges) openExchange(locateVM func() (model.Location, error), sendToHost func(string, *ovgatev1.MeshMessage)) *agentExchange {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.openCount++; all.openCount == 1 {
		all.queries, all.hosts, all.bursts = map[exchangeKey]*agentQuery{}, map[string]*agentPath{}, newQueryWindow(minBurstWindow)
	}
	return &agentExchange{all: all, locateVM: locateVM, sendToHost: sendToHost}
}

func (exchange *agentExchange) closeExchange() {
	all := exchange.all
	all.mutex.Lock()
	defer all.mutex.Unlock()
	for _, key := range exchange.keys {
		delete(all.queries, key)
	}
	if all.openCount--; all.openCount == 0 {
		all.queries, all.hosts, all.bursts = nil, nil, nil
	}
}

// handleAnswer also takes an answer that follows its query's timeout.
func (all *agentExchanges) handleAnswer(host *mesh.Peer, answer *ovgatev1.FailoverAnswer) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	query := all.queries[exchangeKey{host.Name, answer.GetId()}]
	if query == nil {
		return
	}
	if query.answerCount++; query.answerCount == 1 {
		query.firstDelay = time.Since(query.sentAt)
		query.path.roundTrip.addSample(query.firstDelay)
	}
	if answer.IsLast {
		query.lastCount = 1 + int(answer.Offset)/wire.MaxFailoverDataSize
	}
	query.handle(answer)
	query.answered.Notify()
}

func (all *agentExchanges) getPath(host string) (path *agentPath, bursts *queryWindow) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.hosts[host] == nil {
		all.hosts[host] = &agentPath{window: newQueryWindow(minHostWindow)}
	}
	return all.hosts[host], all.bursts
}

// sendQuery waits for a slot at rank, and sends message to the VM's host. waitForAnswers must follow. The query
// is nil if the VM does not run, or ctx has ended. It fails only if no later query can succeed.
func (exchange *agentExchange) sendQuery(ctx context.Context, message *ovgatev1.FailoverQuery, rank int, handle func(*ovgatev1.FailoverAnswer)) (*agentQuery, error) {
	all := exchange.all
	location, err := exchange.locateVM()
	if err != nil || location.State != model.StateRunning {
		return nil, err
	}
	path, window := all.getPath(location.Host.Name)
	if message.AnswerCount <= 1 {
		window = path.window
	}
	if !window.acquireSlot(ctx, rank) {
		return nil, nil
	}
	message.Id, message.VmId, message.Epoch = rand.Uint64(), location.VM[:], uint64(location.Epoch)
	key, query := exchangeKey{location.Host.Name, message.Id}, &agentQuery{path: path, window: window, sentAt: time.Now(), handle: handle, answered: wait.NewSignal()}
	exchange.keys = append(exchange.keys, key)
	all.mutex.Lock()
	all.queries[key] = query
	all.mutex.Unlock()
	exchange.sendToHost(location.Host.Name, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_FailoverQuery{FailoverQuery: message}})
	return query, nil
}

// waitForAnswers returns at the last answer, or after a silence of the path's timeout and at least minTimeout. Any goroutine may call it.
func (all *agentExchanges) waitForAnswers(query *agentQuery, minTimeout time.Duration) {
	for activeAt := query.sentAt; ; {
		all.mutex.Lock()
		roundTrip, firstDelay, answerCount, lastCount := query.path.roundTrip, query.firstDelay, query.answerCount, query.lastCount
		all.mutex.Unlock()
		// The timeout may rise during the wait, by the answers to other queries.
		if remaining := max(roundTrip.getTimeout(), minTimeout) - time.Since(activeAt); lastCount == 0 && remaining > 0 {
			select {
			case <-query.answered:
				activeAt = time.Now()
			case <-time.After(remaining):
			}
			continue
		}
		// A few lost datagrams are no congestion, since a route may lose them at any rate.
		result := queryInconclusive
		switch {
		case roundTrip.smoothed == 0:
		case answerCount == 0, firstDelay > roundTrip.getDelayLimit(), 4*answerCount < 3*lastCount:
			result = queryCongested
		case lastCount > 0:
			result = queryPrompt
		case 4*answerCount < 3*burstAnswerCount:
			result = queryCongested
		}
		query.window.releaseSlot(result, query.sentAt)
		return
	}
}
