package client

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A client that has missed a Redirect frame searches the other gateways for its sessions (journal/redirects.md).
// Each round takes the list of live gateways from one node, and asks all of them. It denies a session if
//
//   - every listed incarnation has answered, with the same list,
//   - none has the session, and
//   - no tombstone has a higher term than those of the earlier rounds.
//
// A gateway that passes a session on during a round either still has it when it answers, or has a new tombstone, or has exited.
//
// The first nodes end the round, with a denial, if the holder has begun no transfer since its last Witnesses frame.
// silence.getWitnessQuorum says how many must agree.
const (
	// seedCount is the number of nodes that one round asks for the list.
	seedCount = 3
	// maxPendingQueryCount limits the concurrent session queries to one gateway.
	maxPendingQueryCount = 16
)

// searchState is what the searches for one session have shown. All times are values of readClock.
type searchState struct {
	// startedAt is the start of the last round, and deniedAt that of the last one that has denied the session.
	startedAt, deniedAt time.Duration
	wasFound            bool
}

// searcher runs the successive rounds for the sessions of one holder. It belongs to one goroutine.
type searcher struct {
	monitor *monitor
	// budget is the holder's.
	budget *queryBudget
	// getTimeout returns the time within which an answer is expected.
	getTimeout func() time.Duration
	// terms has the highest term of each session's tombstones.
	terms map[uint64]uint32
	// responders has the endpoints of the gateways that have answered the last round.
	responders []string
	// timeout limits each query. It doubles after an incomplete round.
	timeout time.Duration
	// witnessQuorum is the number of seeds that must answer is_below_transfer_limit.
	witnessQuorum int
	// firstSeedCount is the number of seeds that a round asks at its start. It is witnessQuorum if the first has just answered a query.
	firstSeedCount int
	// onAnswer, if set, is called concurrently with each gateway that answers.
	onAnswer func(*ovgatev1.GatewayAddress)
	// onTransferCount, if set, is called concurrently with the number of the holder's transfers in each answer.
	onTransferCount func(uint64)
}

// gatewayList is the gateways of one node's SessionAnswer.
type gatewayList struct {
	digest   uint64
	gateways []*ovgatev1.GatewayAddress
	// denyingWitness is 0, or the incarnation that has answered is_below_transfer_limit instead of a list.
	denyingWitness uint64
}

func newCandidate(gateway *ovgatev1.GatewayAddress) *holder {
	return &holder{incarnation: gateway.Incarnation, endpoint: gateway.Endpoint}
}

// searchSessions runs beside a watch's queries. A session stays with the watch until a gateway proves that it has it.
func (monitor *monitor) searchSessions(ctx context.Context, watch *watch) {
	search := &searcher{monitor: monitor, budget: watch.budget, getTimeout: monitor.getRetryTimeout, onTransferCount: func(count uint64) {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		watch.transferCount = max(watch.transferCount, count)
	}}
	if monitor.options.Failover {
		search.onAnswer = func(gateway *ovgatev1.GatewayAddress) {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			watch.addSuccessor(gateway)
		}
	}
	for roundCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-watch.searchRequests:
		}
		var (
			connections []*connection
			silences    []*silence
			ids         []uint64
		)
		query := frame.SessionQuery{Holder: model.IncarnationID(watch.incarnation), TransferLimit: math.MaxUint64}
		search.witnessQuorum = 1
		monitor.mutex.Lock()
		startedAt, lastWitness, isRecentCrash, seemsLost := readClock(), watch.lastWitness, watch.hasCrashed, false
		for c, silence := range watch.sessions {
			if silence.isSearchDue(startedAt) {
				silence.search.startedAt = startedAt
				isRecentCrash = isRecentCrash && !silence.wasAbsent() && !silence.isReplaced
				seemsLost = seemsLost || silence.lostAt != 0
				connections, silences, ids = append(connections, c), append(silences, silence), append(ids, c.session.id)
				search.recordTerm(c.session.id, c.session.holder.Load().term)
				query.TransferLimit = min(query.TransferLimit, c.getTransferLimit(watch, silence))
				search.witnessQuorum = max(search.witnessQuorum, silence.getWitnessQuorum(watch))
			}
		}
		monitor.mutex.Unlock()
		if len(ids) == 0 {
			continue
		}
		time.AfterFunc(shortSearchTimeout, watch.evidenceChanges.Notify)
		seeds, gatewayCount := connections[0].session.listSeeds()
		if search.witnessQuorum > 1 && gatewayCount < 2*search.witnessQuorum {
			query.TransferLimit = 0 // So few gateways may not make the quorum, and a full search costs no more.
		}
		search.firstSeedCount = seedCount
		if roundCount++; roundCount%2 == 1 && lastWitness != "" {
			seeds, search.firstSeedCount = append([]string{lastWitness}, seeds...), search.witnessQuorum
		}
		if isRecentCrash || !seemsLost {
			// Nothing answers there, and an empty list would wait for it until queryInterval.
			seeds = slices.DeleteFunc(seeds, func(seed string) bool { return seed == watch.endpoint })
		}
		denied := search.runRound(ctx, query, seeds, ids, func(index int, gateway *ovgatev1.GatewayAddress) {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			silences[index].search.wasFound, silences[index].search.deniedAt = true, 0
			if c := connections[index]; watch.isHolderOf(c.session) {
				c.startReattachment(newCandidate(gateway))
			}
		})
		monitor.mutex.Lock()
		for index, silence := range silences {
			if denied[index] {
				silence.search.deniedAt = startedAt
			}
		}
		monitor.mutex.Unlock()
		watch.evidenceChanges.Notify()
	}
}

// getTransferLimit returns the lowest number of the watched holder's transfers with which another gateway can have the session,
// or 0 for a full search. It requires the monitor's mutex.
func (c *connection) getTransferLimit(watch *watch, silence *silence) uint64 {
	conn := c.session
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	// After a Redirect frame, the count is the previous holder's. A failover needs no transfer.
	if conn.holder.Load().isUnconfirmed || !watch.isHolderOf(conn) || conn.failover != nil || silence.getWitnessQuorum(watch) == 0 {
		return 0
	}
	if watch.transferCount > c.transferCount {
		return 0 // A witness with an older count must not deny what another has reported.
	}
	return c.transferCount + 1
}

// getKnownTransferCount returns the number of the holder's transfers that had ended at its last Witnesses frame. It requires the mutex.
func (c *connection) getKnownTransferCount() uint64 {
	if c.session.holder.Load().isUnconfirmed {
		return 0 // The count is the previous holder's.
	}
	return cmp.Or(c.session.reattachment.previous, c).transferCount
}

// listSeeds returns the endpoints of all nodes that the session knows, in random order. A rebooted node normally has the same one.
// The brokers follow the gatewayCount others, since their links carry the reconnects after a crash.
func (conn *Conn) listSeeds() (seeds []string, gatewayCount int) {
	conn.mutex.Lock()
	seeds = append(strings.Fields(conn.brokerWitnesses.Value()+" "+conn.gatewayWitnesses.Value()), conn.holder.Load().endpoint)
	conn.mutex.Unlock()
	slices.Sort(seeds)
	seeds = slices.DeleteFunc(slices.Compact(seeds), conn.monitor.brokers.hasAddress)
	rand.Shuffle(len(seeds), func(a, b int) { seeds[a], seeds[b] = seeds[b], seeds[a] })
	gatewayCount = len(seeds)
	for _, broker := range conn.monitor.brokers.listByPreference() {
		seeds = append(seeds, broker.address)
	}
	return seeds, gatewayCount
}

// runRound reports for each of ids whether all gateways deny it. It calls onFound, concurrently, as soon as a gateway has one.
func (search *searcher) runRound(ctx context.Context, query frame.SessionQuery, seeds []string, ids []uint64, onFound func(index int, gateway *ovgatev1.GatewayAddress)) (denied []bool) {
	search.timeout = max(search.timeout, queryTimeout, 2*search.getTimeout())
	denied = make([]bool, len(ids))
	if count := len(search.responders); count > 0 {
		seeds = append([]string{search.responders[rand.N(count)]}, seeds...)
	}
	list := search.fetchAnyList(ctx, query, seeds)
	query.TransferLimit = 0 // Each gateway must answer with its traces.
	var (
		group      sync.WaitGroup
		mutex      sync.Mutex
		isComplete = list != nil
		isHeld     = make([]bool, len(ids))
		terms      = make([]uint32, len(ids))
		responders = map[string]bool{}
	)
	for _, gateway := range list.getGateways() {
		group.Go(func() {
			isAnswered := search.queryGateway(ctx, query, gateway.Endpoint, ids, func(firstIndex int, answer *ovgatev1.SessionAnswer) {
				mutex.Lock()
				defer mutex.Unlock()
				responders[gateway.Endpoint] = true
				isComplete = isComplete && answer.Witness == gateway.Incarnation && answer.GatewayDigest == list.digest
				for offset, trace := range answer.Traces {
					if index := firstIndex + offset; trace == frame.TraceHeld {
						isHeld[index] = true
						onFound(index, &ovgatev1.GatewayAddress{Incarnation: answer.Witness, Endpoint: gateway.Endpoint})
					} else {
						terms[index] = max(terms[index], trace)
					}
				}
				if search.onAnswer != nil && answer.Witness == gateway.Incarnation {
					search.onAnswer(gateway)
				}
			})
			mutex.Lock()
			defer mutex.Unlock()
			isComplete = isComplete && isAnswered
		})
	}
	group.Wait()

	search.responders = slices.Collect(maps.Keys(responders))
	if !isComplete {
		search.timeout = min(2*search.timeout, attemptTimeout)
	}
	for index, id := range ids {
		denied[index] = isComplete && !isHeld[index] && terms[index] <= search.terms[id]
		search.recordTerm(id, terms[index])
	}
	return denied
}

// recordTerm takes a term that the session had reached before the next round.
func (search *searcher) recordTerm(id uint64, term uint32) {
	if term <= search.terms[id] {
		return
	}
	if search.terms == nil {
		search.terms = map[uint64]uint32{}
	}
	search.terms[id] = term
}

func (list *gatewayList) getGateways() []*ovgatev1.GatewayAddress {
	if list == nil {
		return nil
	}
	return list.gateways
}

// fetchAnyList returns the first list with a gateway or the denial that completes witnessQuorum, or else an empty list, or nil.
// It asks firstSeedCount of the seeds at once, a further one after each failure, and up to seedCount in each queryInterval, or in the pacer's timeout.
func (search *searcher) fetchAnyList(ctx context.Context, query frame.SessionQuery, seeds []string) (emptyList *gatewayList) {
	ctx, cancel := context.WithTimeout(ctx, search.timeout)
	defer cancel()
	results, pendingCount := make(chan *gatewayList, len(seeds)), 0
	askSeeds := func(count int) {
		for ; count > 0 && len(seeds) > 0; count, seeds = count-1, seeds[1:] {
			pendingCount++
			go func(endpoint string) { results <- search.fetchList(ctx, query, endpoint) }(seeds[0])
		}
	}
	var denyingWitnesses []uint64
	askSeeds(search.firstSeedCount)
	for ticks, tickCount := time.Tick(max(queryInterval, search.getTimeout())), 1; pendingCount > 0; {
		select {
		case list := <-results:
			pendingCount--
			switch {
			case list == nil:
			case len(list.gateways) > 0:
				return list
			case list.denyingWitness == 0:
				emptyList = list
			case !slices.Contains(denyingWitnesses, list.denyingWitness):
				if denyingWitnesses = append(denyingWitnesses, list.denyingWitness); len(denyingWitnesses) >= search.witnessQuorum {
					return list
				}
				if len(denyingWitnesses)+pendingCount >= search.witnessQuorum {
					continue
				}
			}
			askSeeds(1)
		case <-ticks:
			if emptyList != nil && len(seeds) == 0 {
				return emptyList
			}
			askSeeds(min(tickCount, seedCount))
			tickCount++
		}
	}
	return emptyList
}

// fetchList returns nil unless the node at endpoint gives a whole list.
func (search *searcher) fetchList(ctx context.Context, query frame.SessionQuery, endpoint string) *gatewayList {
	for list := (&gatewayList{}); ; query.GatewayIndex = uint16(len(list.gateways)) {
		answer := search.exchangeSessionQuery(ctx, query, endpoint)
		switch {
		case answer.GetIsBelowTransferLimit():
			return &gatewayList{denyingWitness: answer.Witness}
		case answer == nil, list.gateways != nil && answer.GatewayDigest != list.digest:
			return nil
		case len(answer.Gateways) == 0 && (answer.GatewayCount > 0 || !answer.KnowsHolder):
			return nil
		}
		list.digest, list.gateways = answer.GatewayDigest, append(list.gateways, answer.Gateways...)
		if len(list.gateways) >= int(answer.GatewayCount) {
			return list
		}
	}
}

// queryGateway reports whether endpoint has answered for all of ids. onAnswer gets the traces from ids[firstIndex] on.
func (search *searcher) queryGateway(ctx context.Context, query frame.SessionQuery, endpoint string, ids []uint64, onAnswer func(firstIndex int, answer *ovgatev1.SessionAnswer)) bool {
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	var group sync.WaitGroup
	slots := make(chan struct{}, maxPendingQueryCount)
	for firstIndex := 0; firstIndex < len(ids) && ctx.Err() == nil; firstIndex += frame.MaxQueriedSessionCount {
		batch, batchIndex := query, firstIndex
		batch.SessionIDs = ids[firstIndex:min(firstIndex+frame.MaxQueriedSessionCount, len(ids))]
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(ctx, search.timeout)
			defer cancel()
			if answer := search.exchangeSessionQuery(ctx, batch, endpoint); len(answer.GetTraces()) == len(batch.SessionIDs) {
				onAnswer(batchIndex, answer)
			} else {
				fail()
			}
		})
	}
	group.Wait()
	return ctx.Err() == nil
}

// exchangeSessionQuery returns nil if no answer arrives before the end of ctx. It sends a datagram. If that fails or
// is overdue, it adds TCP where the budget allows that, and repeats a query for sessions with a backoff. Behind a proxy it uses only TCP.
func (search *searcher) exchangeSessionQuery(ctx context.Context, sessionQuery frame.SessionQuery, endpoint string) (answer *ovgatev1.SessionAnswer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() {
		if search.onTransferCount != nil {
			search.onTransferCount(answer.GetTransferCount())
		}
	}()
	monitor, encoded := search.monitor, sessionQuery.Encode()
	if monitor.isProxied(endpoint) {
		return monitor.sendSessionQueryOnStream(ctx, endpoint, encoded, unlimitedStream)
	}
	answers, pendingCount := make(chan *ovgatev1.SessionAnswer), 0
	startQuery := func(send func() *ovgatev1.SessionAnswer) {
		pendingCount++
		go func() {
			select {
			case answers <- send():
			case <-ctx.Done():
			}
		}()
	}
	sendDatagram := func() *ovgatev1.SessionAnswer { return monitor.sendSessionDatagram(ctx, endpoint, encoded) }
	startQuery(sendDatagram)
	delay := minSearchDelay
	// Where UDP may be blocked, a longer wait would leave the query over TCP too little of the round's timeout.
	if monitor.passesDatagrams.Load() {
		delay = max(delay, search.getTimeout())
	}
	for isFirst := true; pendingCount > 0; isFirst = false {
		select {
		case answer = <-answers:
			if pendingCount--; answer != nil {
				return answer
			}
			if !isFirst {
				continue
			}
		case <-time.After(delay):
		case <-ctx.Done():
			return nil
		}
		permit, usesStream := streamPermit{}, false
		if isFirst {
			permit, usesStream = search.budget.allowStream(bucketWitnessStreams, false)
		}
		if usesStream {
			startQuery(func() *ovgatev1.SessionAnswer {
				return monitor.sendSessionQueryOnStream(ctx, endpoint, encoded, permit)
			})
		} else if len(sessionQuery.SessionIDs) > 0 && monitor.passesDatagrams.Load() {
			// No other node can answer instead, and a new round would repeat the queries to all gateways.
			startQuery(sendDatagram)
		}
		delay = max(2*delay, retryInterval)
	}
	return nil
}

// sendSessionDatagram returns the answer, or nil after any error. Like runDatagramQuery, it outlasts ctx.
func (monitor *monitor) sendSessionDatagram(ctx context.Context, endpoint string, encoded []byte) *ovgatev1.SessionAnswer {
	socket, closeSocket, err := monitor.dialQuerySocket(context.WithoutCancel(ctx), query{transportDatagram, endpoint})
	if err != nil {
		return nil
	}
	defer closeSocket()
	datagram, startedAt := frame.PadQuery(encoded), readClock()
	if _, err = socket.Write(datagram); err != nil {
		return nil
	}
	count, err := newDatagramReader(socket).readDatagram(datagram, startedAt+maxLatency)
	if err != nil {
		return nil
	}
	answer, err := frame.ParseSessionAnswer(datagram[:count])
	if err != nil {
		return nil
	}
	monitor.pacer.recordAnswer(query{transportDatagram, endpoint}, startedAt)
	return answer
}

// sendSessionQueryOnStream returns the answer, or nil after any error.
func (monitor *monitor) sendSessionQueryOnStream(ctx context.Context, endpoint string, encoded []byte, permit streamPermit) (answer *ovgatev1.SessionAnswer) {
	_ = monitor.useStream(ctx, endpoint, permit, func(socket net.Conn) bool { // A failed dial leaves answer nil.
		if _, err := socket.Write(encoded); err != nil {
			return false
		}
		received, err := frame.ReadSessionAnswer(socket)
		if err == nil {
			answer = received
		}
		return err == nil
	})
	return answer
}
