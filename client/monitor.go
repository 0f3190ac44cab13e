package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/pki"
)

const (
	// silenceThreshold is the silence after which a session asks for a verdict on its gateway.
	silenceThreshold = 2500 * time.Millisecond
	queryInterval    = 250 * time.Millisecond
	queryTimeout     = time.Second
	// witnessesPerRound bounds the datagrams of one round. The rounds rotate through all witnesses.
	witnessesPerRound = 6
	// fallbackDelay is the time without any UDP answer after which brokers are asked over TLS too.
	fallbackDelay = 2 * queryInterval
	// warningDelay is the time without an answer from anybody after which the user is told.
	warningDelay = 5 * time.Second
)

// internEndpoints lets the sessions of a process share one copy of a witness list.
func internEndpoints(endpoints []string) unique.Handle[string] {
	return unique.Make(strings.Join(endpoints, " "))
}

// monitor finds out what became of silent gateways. Sessions that hear their gateway cost it
// nothing, and all silent sessions of one incarnation share one stream of queries.
type monitor struct {
	options  Options
	verifier *pki.Verifier
	brokers  *brokerPool
	// rotation lets a session that is older than the cluster's CA verify a verdict.
	rotation atomic.Pointer[rotationAuthorities]

	mutex   sync.Mutex
	watches map[uint64]*watch // by incarnation
}

// rotationAuthorities are the last Witnesses.VerdictCaPem of any gateway.
type rotationAuthorities struct {
	caPEM    string
	verifier *pki.Verifier
	// source is the certificate of that gateway.
	source *x509.Certificate
}

// watch exists, with one goroutine, while an incarnation has silent sessions.
type watch struct {
	gateway     string
	endpoint    string
	incarnation uint64

	// Guarded by the monitor's mutex.
	sessions  map[*Conn]*silence
	witnesses [2]string // from brokers and from the gateway, each of the last session that had one
}

// evidence is what the queries of a watch have shown. All times are values of readClock.
type evidence struct {
	isDead        bool
	answeredAt    time.Duration // by anybody, including the gateway's last frame
	udpAnsweredAt time.Duration
	// clientAddress is the source address that the gateway itself reported at gatewayAnsweredAt.
	clientAddress     string
	gatewayAnsweredAt time.Duration
	// localAddress is the source address of the last socket toward the gateway. It needs no answer over UDP.
	localAddress string
}

func newMonitor(options Options, verifier *pki.Verifier, brokers *brokerPool) *monitor {
	return &monitor{options: options, verifier: verifier, brokers: brokers, watches: map[uint64]*watch{}}
}

// setRotationAuthorities ignores a caPEM without certificates, and one from a removed gateway.
func (monitor *monitor) setRotationAuthorities(caPEM []byte, gateway *tls.Conn) {
	if current := monitor.getRotationAuthorities(); len(caPEM) == 0 || (current != nil && current.caPEM == string(caPEM)) {
		return
	}
	source := gateway.ConnectionState().PeerCertificates[0]
	if verifier, err := monitor.verifier.WithAuthorities(caPEM); err == nil && verifier.CheckRevocation(source) == nil {
		monitor.rotation.Store(&rotationAuthorities{caPEM: string(caPEM), verifier: verifier, source: source})
	}
}

// getRotationAuthorities returns nil if there are none, or if their gateway has been removed since.
func (monitor *monitor) getRotationAuthorities() *rotationAuthorities {
	if rotation := monitor.rotation.Load(); rotation != nil && monitor.verifier.CheckRevocation(rotation.source) == nil {
		return rotation
	}
	return nil
}

// add is called by conn's receiving goroutine after silenceThreshold without a frame.
func (monitor *monitor) add(conn *Conn) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	current := monitor.watches[conn.info.Incarnation]
	if current == nil {
		current = &watch{gateway: conn.info.Gateway, endpoint: conn.info.GatewayEndpoint, incarnation: conn.info.Incarnation, sessions: map[*Conn]*silence{}}
		monitor.watches[current.incarnation] = current
		go monitor.runWatch(current)
	}
	start := readClock() - silenceThreshold
	current.sessions[conn] = &silence{
		start: start, probedAt: start, clientAddress: conn.clientAddress, localAddress: getLocalAddress(conn),
		readTCPState: func() (tcpState, bool) { return readTCPState(conn.transport.Conn) },
	}
	for index, list := range [2]unique.Handle[string]{conn.brokerWitnesses, conn.gatewayWitnesses} {
		// A session that has not opened has no list from its gateway.
		if list.Value() != "" {
			current.witnesses[index] = list.Value()
		}
	}
}

func (monitor *monitor) remove(conn *Conn) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if current := monitor.watches[conn.info.Incarnation]; current != nil {
		delete(current.sessions, conn)
	}
}

// getLocalAddress returns the source IP address of conn, or "" if it has none.
func getLocalAddress(conn net.Conn) string {
	address, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	return address
}

// answer is the result of a query. VerdictAnswer is nil if no reply came.
type answer struct {
	*ovgatev1.VerdictAnswer
	isFromBroker bool
	// localAddress is set for a query to the watched gateway itself.
	localAddress string
}

func (monitor *monitor) runWatch(watch *watch) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	answers := make(chan answer)
	startQuery := func(query func() answer) {
		go func() {
			select {
			case answers <- query():
			case <-ctx.Done():
			}
		}()
	}
	ticker := time.NewTicker(queryInterval)
	defer ticker.Stop()
	state := evidence{answeredAt: readClock() - silenceThreshold, udpAnsweredAt: readClock()}
	proxy, _ := monitor.options.getProxy(watch.endpoint) // The session's own dial has accepted the proxy.
	isAskingBrokers, hasWarned := false, false

	for offset := int(rand.Int32()) / 2; ; offset += witnessesPerRound {
		witnesses, ok := monitor.applyEvidence(watch, state)
		if !ok {
			return
		}
		if proxy == nil && !state.isDead {
			for _, endpoint := range append(selectWitnesses(witnesses, offset), watch.endpoint) {
				startQuery(func() answer { return monitor.queryWitness(ctx, endpoint, watch) })
			}
		}
		if !isAskingBrokers && (proxy != nil || readClock()-state.udpAnsweredAt >= fallbackDelay) {
			isAskingBrokers = true
			startQuery(func() answer { return monitor.queryBrokers(ctx, watch.incarnation) })
		}
		if !hasWarned && readClock()-state.answeredAt >= warningDelay {
			hasWarned = true
			monitor.options.Logger.Warn("no gateway or broker answers; waiting for the network", "gateway", watch.gateway, "client_timeout", monitor.options.ClientTimeout)
		}
		for isRoundOver := false; !isRoundOver; {
			select {
			case <-ticker.C:
				isRoundOver = true
			case received := <-answers:
				isAskingBrokers = isAskingBrokers && !received.isFromBroker
				isRoundOver = !state.isDead && monitor.recordAnswer(&state, watch.incarnation, received)
			}
		}
	}
}

func selectWitnesses(witnesses []string, offset int) []string {
	selected := make([]string, min(len(witnesses), witnessesPerRound))
	for index := range selected {
		selected[index] = witnesses[(offset+index)%len(witnesses)]
	}
	return selected
}

// recordAnswer reports whether received proves that incarnation is dead.
func (monitor *monitor) recordAnswer(state *evidence, incarnation uint64, received answer) bool {
	state.localAddress = cmp.Or(received.localAddress, state.localAddress)
	if received.VerdictAnswer == nil || received.Incarnation != incarnation {
		return false
	}
	state.answeredAt = readClock()
	if !received.isFromBroker {
		state.udpAnsweredAt = state.answeredAt
	}
	if received.Witness == incarnation {
		state.gatewayAnsweredAt, state.clientAddress = state.answeredAt, received.ClientAddress
	}
	if received.Verdict != nil {
		verdict, err := monitor.verifier.VerifyVerdict(received.Verdict)
		if rotation := monitor.getRotationAuthorities(); err != nil && rotation != nil {
			verdict, err = rotation.verifier.VerifyVerdict(received.Verdict)
		}
		state.isDead = err == nil && verdict.Incarnation == incarnation
	}
	return state.isDead
}

// applyEvidence probes or resets the silent sessions, and returns whom to ask next. It ends the
// watch and returns false if no session is silent.
func (monitor *monitor) applyEvidence(watch *watch, state evidence) (witnesses []string, ok bool) {
	now := readClock()
	actions := map[*Conn]action{}
	monitor.mutex.Lock()
	if ok = len(watch.sessions) > 0; !ok {
		delete(monitor.watches, watch.incarnation)
	}
	for conn, silence := range watch.sessions {
		if !conn.isIdle() {
			silence.markActive(now)
		}
		if next := silence.decideAction(now, state, &monitor.options); next != actionWait {
			actions[conn] = next
		}
	}
	lists := watch.witnesses
	monitor.mutex.Unlock()

	// Closing a socket waits for its reader. In turn, each reset would also wait for the reconnect
	// that the previous one has started.
	var group sync.WaitGroup
	for conn, next := range actions {
		group.Go(func() { monitor.applyAction(conn, next, watch.gateway) })
	}
	group.Wait()
	endpoints := map[string]bool{}
	for endpoint := range strings.FieldsSeq(lists[0] + " " + lists[1]) {
		endpoints[endpoint] = true
	}
	delete(endpoints, watch.endpoint)
	return slices.Sorted(maps.Keys(endpoints)), ok
}

func (monitor *monitor) applyAction(conn *Conn, next action, gateway string) {
	switch next {
	case actionProbe:
		conn.queueFrame(frame.AppendHeader(nil, frame.TypeHeartbeat, 0))
	case actionResetDead:
		conn.failSession(CodeGatewayLost, "gateway %s was declared dead", gateway)
	case actionResetTimeout:
		conn.failSession(CodeClientTimeout, "gateway %s was silent for at least %v", gateway, monitor.options.ClientTimeout)
	case actionResetMoved:
		conn.failSession(CodeConnectionReset, "the client's address has changed")
	}
}

// queryWitness uses a new socket, so that the query leaves from the machine's current address.
func (monitor *monitor) queryWitness(ctx context.Context, endpoint string, watch *watch) (result answer) {
	dialCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	socket, err := monitor.options.DialContext(dialCtx, "udp", endpoint)
	if err != nil {
		return result
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if endpoint == watch.endpoint {
		result.localAddress = getLocalAddress(socket)
	}
	datagram := frame.EncodeVerdictQuery(model.IncarnationID(watch.incarnation))
	if _, err := socket.Write(datagram); err != nil {
		return result
	}
	count, err := readWithTimeout(socket, datagram, queryTimeout)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// The deadline also passes while this process is behind, with the answer in the socket.
		count, err = readWithTimeout(socket, datagram, recheckDuration)
	}
	if err != nil {
		return result
	}
	if reply, err := frame.ParseVerdictAnswer(datagram[:count]); err == nil {
		result.VerdictAnswer = reply
	}
	return result
}

func readWithTimeout(socket net.Conn, buffer []byte, timeout time.Duration) (int, error) {
	if err := socket.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	return socket.Read(buffer)
}

func (monitor *monitor) queryBrokers(ctx context.Context, incarnation uint64) answer {
	anonymous := credential{serverName: pki.GetServerName(ovgatev1.Role_ROLE_CONTROL)}
	response, _, failure := callBrokers(ctx, monitor.brokers, anonymous, func(ctx context.Context) (*ovgatev1.GetVerdictResponse, error) {
		return monitor.brokers.service.GetVerdict(ctx, &ovgatev1.GetVerdictRequest{Incarnation: incarnation})
	})
	if failure != nil {
		return answer{isFromBroker: true}
	}
	return answer{VerdictAnswer: &ovgatev1.VerdictAnswer{Incarnation: incarnation, Verdict: response.Verdict}, isFromBroker: true}
}
