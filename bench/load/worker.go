// Package load holds the programs at both ends of the benchmark's sessions. Every payload byte
// is verified, and a worker ends with an error at the first wrong byte or lost session.
package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// concurrentOpenCount bounds the handshakes during a worker's start.
const concurrentOpenCount = 32

// Spec describes the sessions of one worker process.
type Spec struct {
	Pattern      Pattern
	SessionCount int
	// Endpoints are assigned to the sessions in turn.
	Endpoints []Endpoint
	// ConfigFile is an ovgate client configuration. TransportTLS uses its CA.
	ConfigFile string
	// FreshBrokerConnection is the option of package client.
	FreshBrokerConnection bool
	// SeparateClients gives each session a client of its own, as separate users have.
	SeparateClients bool
	// OpeningBytes are echoed by each session before the worker is ready. It needs EchoPort.
	OpeningBytes int
	// Kinds is for PatternMix. Their session counts are proportions.
	Kinds []workload.Kind
}

// Request asks a worker for a Report.
type Request struct {
	// ResumeTime, in CLOCK_MONOTONIC ns, asks PatternPoisson for the stalls after that resume.
	ResumeTime int64
	// CollectsGarbage makes the worker collect its garbage now, and from then on only at such a request.
	// Its pauses would otherwise count as the gateway's latency.
	CollectsGarbage bool
}

// Report covers the time since the previous one.
type Report struct {
	// Count is the number of verified round trips, bytes or connections.
	Count     int64
	Latencies []time.Duration
}

type worker struct {
	spec    Spec
	dialer  *dialer
	clients []*sessionState

	mutex     sync.Mutex
	latencies []time.Duration
}

// sessionState belongs to one of the Spec's sessions.
type sessionState struct {
	index    int
	endpoint Endpoint
	dialer   *dialer
	session  session
	count    atomic.Int64
	log      messageLog
	// unansweredSince is the time of the first request of PatternMix since the last arrival, or zero.
	unansweredSince atomic.Int64
}

// RunWorker reads a Spec from input, opens the sessions, and writes an empty Report. It then
// answers each Request with a Report, until input ends or a session fails. All messages are JSON.
func RunWorker(input io.Reader, output io.Writer) (err error) {
	var w worker
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	if err := decoder.Decode(&w.spec); err != nil {
		return fmt.Errorf("read the load specification: %w", err)
	}
	if w.dialer, err = w.spec.newDialer(); err != nil {
		return err
	}
	if err := w.openSessions(); err != nil {
		return fmt.Errorf("open the sessions: %w", err)
	}
	results := make(chan error, len(w.clients)+1)
	for index, state := range w.clients {
		go func() { results <- fmt.Errorf("session %d: %w", index, patterns[w.spec.Pattern](&w, state)) }()
	}
	go func() { results <- w.serveRequests(decoder, encoder) }()
	return <-results
}

func (spec *Spec) newDialer() (*dialer, error) {
	return newDialer(spec.ConfigFile, client.Options{FreshBrokerConnection: spec.FreshBrokerConnection || spec.SeparateClients})
}

func (w *worker) openSessions() error {
	var group errgroup.Group
	group.SetLimit(concurrentOpenCount)
	for index := range w.spec.SessionCount {
		state := &sessionState{index: index, endpoint: w.spec.Endpoints[index%len(w.spec.Endpoints)]}
		w.clients = append(w.clients, state)
		if w.spec.Pattern == PatternReconnect {
			continue
		}
		group.Go(func() (err error) {
			state.dialer = w.dialer
			if w.spec.SeparateClients {
				if state.dialer, err = w.spec.newDialer(); err != nil {
					return err
				}
			}
			if state.session, err = state.dialer.openSession(state.endpoint); err != nil || w.spec.OpeningBytes == 0 {
				return err
			}
			offset := newPayload()
			return exchangeMessage(state.session, &offset, make([]byte, w.spec.OpeningBytes))
		})
	}
	return group.Wait()
}

func (w *worker) serveRequests(decoder *json.Decoder, encoder *json.Encoder) error {
	for report := (Report{}); ; {
		var request Request
		err := encoder.Encode(report)
		if err == nil {
			err = decoder.Decode(&request)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if request.CollectsGarbage {
			debug.SetGCPercent(-1)
			runtime.GC()
		}
		if err == nil && request.ResumeTime != 0 {
			err = w.recordStalls(request.ResumeTime)
		}
		if err := errors.Join(err, w.checkDeliveries()); err != nil {
			return err
		}
		report = w.takeReport()
	}
}

func (w *worker) takeReport() (report Report) {
	for _, state := range w.clients {
		report.Count += state.count.Swap(0)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	report.Latencies, w.latencies = w.latencies, nil
	return report
}

func (w *worker) recordLatency(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.latencies = append(w.latencies, latency)
}
