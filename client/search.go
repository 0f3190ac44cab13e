package client

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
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
	// streams, unless it is nil, limits the TCP queries for the list.
	streams *streamBudget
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
	search := &searcher{monitor: monitor, streams: watch.streams}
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
		startedAt, lastWitness, isRecentCrash := readClock(), watch.lastWitness, watch.hasCrashed
		for c, silence := range watch.sessions {
			if silence.isSearchDue(startedAt) {
				silence.search.startedAt = startedAt
				isRecentCrash = isRecentCrash && !silence.wasAbsent() && !silence.isReplaced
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
		seeds := connections[0].session.listSeeds()
		if search.witnessQuorum > 1 && len(seeds) < 2*search.witnessQuorum {
			query.TransferLimit = 0 // So few nodes may not make the quorum, and a full search costs no more.
		}
		search.firstSeedCount = seedCount
		if roundCount++; roundCount%2 == 1 && lastWitness != "" {
			seeds, search.firstSeedCount = append([]string{lastWitness}, seeds...), search.witnessQuorum
		}
		if isRecentCrash {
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
	return c.transferCount + 1
}

// listSeeds returns the endpoints of all nodes that the session knows, in random order. A rebooted node normally has the same one.
func (conn *Conn) listSeeds() []string {
	conn.mutex.Lock()
	seeds := append(strings.Fields(conn.brokerWitnesses.Value()+" "+conn.gatewayWitnesses.Value()), conn.holder.Load().endpoint)
	conn.mutex.Unlock()
	for _, broker := range conn.monitor.brokers.listBrokers() {
		seeds = append(seeds, broker.address)
	}
	slices.Sort(seeds)
	seeds = slices.Compact(seeds)
	rand.Shuffle(len(seeds), func(a, b int) { seeds[a], seeds[b] = seeds[b], seeds[a] })
	return seeds
}

// runRound reports for each of ids whether all gateways deny it. It calls onFound, concurrently, as soon as a gateway has one.
func (search *searcher) runRound(ctx context.Context, query frame.SessionQuery, seeds []string, ids []uint64, onFound func(index int, gateway *ovgatev1.GatewayAddress)) (denied []bool) {
	search.timeout = max(search.timeout, queryTimeout)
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
// It asks firstSeedCount of the seeds at once, a further one after each failure, and seedCount in each queryInterval.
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
	for ticks := time.Tick(queryInterval); pendingCount > 0; {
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
			askSeeds(seedCount)
		}
	}
	return emptyList
}

// fetchList returns nil unless the node at endpoint gives a whole list.
func (search *searcher) fetchList(ctx context.Context, query frame.SessionQuery, endpoint string) *gatewayList {
	for list := (&gatewayList{}); ; query.GatewayIndex = uint16(len(list.gateways)) {
		answer := search.monitor.exchangeSessionQuery(ctx, query, endpoint, search.streams)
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
			if answer := search.monitor.exchangeSessionQuery(ctx, batch, endpoint, nil); len(answer.GetTraces()) == len(batch.SessionIDs) {
				onAnswer(batchIndex, answer)
			} else {
				fail()
			}
		})
	}
	group.Wait()
	return ctx.Err() == nil
}

// exchangeSessionQuery returns nil if no answer arrives before the end of ctx. It sends a datagram, and also uses
// TCP if that fails or has no answer within recoveryDelay, and streams allows it. Behind a proxy it uses only TCP.
func (monitor *monitor) exchangeSessionQuery(ctx context.Context, sessionQuery frame.SessionQuery, endpoint string, streams *streamBudget) *ovgatev1.SessionAnswer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	encoded := sessionQuery.Encode()
	if monitor.isProxied(endpoint) {
		return monitor.sendSessionQuery(ctx, query{transportStream, endpoint}, encoded)
	}
	answers := make(chan *ovgatev1.SessionAnswer, 2)
	sendQuery := func(transport queryTransport, message []byte) {
		answer := monitor.sendSessionQuery(ctx, query{transport, endpoint}, message)
		if answer != nil {
			streams.recordAnswer(transport)
		}
		answers <- answer
	}
	go sendQuery(transportDatagram, frame.PadQuery(encoded))
	pendingCount := 1
	select {
	case answer := <-answers:
		if pendingCount--; answer != nil {
			return answer
		}
	case <-time.After(recoveryDelay):
	}
	if streams.allowWitnessQuery() {
		pendingCount++
		go sendQuery(transportStream, encoded)
	}
	for range pendingCount {
		if answer := <-answers; answer != nil {
			return answer
		}
	}
	return nil
}

// sendSessionQuery returns the answer, or nil after any error.
func (monitor *monitor) sendSessionQuery(ctx context.Context, query query, encoded []byte) (answer *ovgatev1.SessionAnswer) {
	socket, closeSocket, err := monitor.dialQuerySocket(ctx, query)
	if err != nil {
		return nil
	}
	defer closeSocket()
	if _, err = socket.Write(encoded); err != nil {
		return nil
	}
	if query.transport == transportStream {
		answer, err = frame.ReadSessionAnswer(socket)
	} else {
		var count int
		datagram := make([]byte, frame.QuerySize)
		if count, err = socket.Read(datagram); err == nil {
			answer, err = frame.ParseSessionAnswer(datagram[:count])
		}
	}
	if err != nil {
		return nil
	}
	return answer
}
