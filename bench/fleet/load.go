package fleet

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// maxStallMs is the bound of promise P1.
	maxStallMs        = 2000
	messageBytes      = 200
	maxReconnectDelay = 500 * time.Millisecond
	// openingRate is the number of long sessions that are opened in a second.
	openingRate = 1000
)

// loadSample describes sessions since the previous sample.
type loadSample struct {
	openCount, resetCount int
	// echoTimes includes the time so far of each pending echo.
	echoTimes, dialTimes []time.Duration
}

// loadSamples holds a sample for each gateway's name. Its failures are dials without a session.
type loadSamples struct {
	byGateway       map[string]*loadSample
	failedDialCount int
	lastError       error
}

func (samples *loadSamples) getSample(gateway string) *loadSample {
	if samples.byGateway[gateway] == nil {
		samples.byGateway[gateway] = &loadSample{}
	}
	return samples.byGateway[gateway]
}

// mergeGateways returns the sum over gateways, or over all if there is no argument.
func (samples loadSamples) mergeGateways(gateways ...Node) (sum loadSample) {
	for name, sample := range samples.byGateway {
		if len(gateways) == 0 || slices.Contains(formatNodes(gateways, Node.String), name) {
			sum.openCount += sample.openCount
			sum.resetCount += sample.resetCount
			sum.echoTimes = append(sum.echoTimes, sample.echoTimes...)
			sum.dialTimes = append(sum.dialTimes, sample.dialTimes...)
		}
	}
	return sum
}

// getEchoMs returns a percentile of the echo times, which is 0 without an echo.
func (sample loadSample) getEchoMs(percent int) float64 {
	return scenario.ComputePercentile(append(sample.echoTimes, 0), percent)
}

type sessionState struct {
	gateway string
	isLong  bool
	// sentAt is zero while no echo is pending.
	sentAt time.Time
}

// sessionLoad holds echo sessions that reconnect after a reset, and opens short ones. It checks every byte.
type sessionLoad struct {
	config  client.Config
	shared  *client.Client
	targets []client.Target

	mutex      sync.Mutex
	sessions   map[*sessionState]bool
	samples    loadSamples
	corruption error
}

func (fleet *Fleet) newLoad(targets []client.Target) (*sessionLoad, error) {
	shared, err := client.New(fleet.clientConfig, client.Options{})
	if err != nil {
		return nil, err
	}
	load := &sessionLoad{
		config: fleet.clientConfig, shared: shared, targets: targets,
		sessions: map[*sessionState]bool{}, samples: loadSamples{byGateway: map[string]*loadSample{}},
	}
	fleet.loads = append(fleet.loads, load)
	return load, nil
}

func (load *sessionLoad) runLocked(update func()) {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	update()
}

func (load *sessionLoad) getCorruption() (err error) {
	load.runLocked(func() { err = load.corruption })
	return err
}

func (load *sessionLoad) selectTarget() client.Target {
	return load.targets[rand.IntN(len(load.targets))]
}

// holdSessions starts count sessions, each with one echo in each interval, until ctx ends.
func (load *sessionLoad) holdSessions(ctx context.Context, count int, interval time.Duration) {
	for range count {
		go func() {
			for target := load.selectTarget(); ctx.Err() == nil; wait.Sleep(ctx, rand.N(maxReconnectDelay)) {
				load.runSession(ctx, load.shared, target, interval)
			}
		}()
		wait.Sleep(ctx, time.Second/openingRate)
	}
}

// startDials opens sessions with one echo, each from a new client, until ctx ends.
func (load *sessionLoad) startDials(ctx context.Context, ratePerSecond float64) {
	go runAtRate(ctx, ratePerSecond, time.Hour, func() {
		dialer, err := client.New(load.config, client.Options{FreshBrokerConnection: true})
		if err != nil {
			load.recordFailedDial(err)
			return
		}
		defer dialer.Close()
		load.runSession(ctx, dialer, load.selectTarget(), 0)
	})
}

func (load *sessionLoad) recordFailedDial(err error) {
	load.runLocked(func() { load.samples.failedDialCount, load.samples.lastError = load.samples.failedDialCount+1, err })
}

// runSession exchanges one echo in each interval, or only one if interval is 0.
func (load *sessionLoad) runSession(ctx context.Context, dialer *client.Client, target client.Target, interval time.Duration) {
	startTime := time.Now()
	conn, err := dialer.Dial(ctx, target)
	if err != nil {
		load.recordFailedDial(err)
		return
	}
	defer conn.Close()
	session := &sessionState{gateway: conn.Info().Gateway, isLong: interval > 0}
	load.runLocked(func() {
		load.sessions[session] = true
		sample := load.samples.getSample(session.gateway)
		sample.dialTimes = append(sample.dialTimes, time.Since(startTime))
	})
	for err = load.exchangeEcho(conn, session); err == nil && interval > 0 && ctx.Err() == nil; err = load.exchangeEcho(conn, session) {
		select {
		case <-time.After(interval/2 + rand.N(interval)):
		case <-conn.Done():
		}
	}
	load.runLocked(func() {
		delete(load.sessions, session)
		if err != nil {
			load.samples.getSample(session.gateway).resetCount++
			load.samples.lastError = err
		}
	})
}

func (load *sessionLoad) exchangeEcho(conn *client.Conn, session *sessionState) error {
	message, reply := make([]byte, messageBytes), make([]byte, messageBytes)
	cryptorand.Read(message)
	load.runLocked(func() { session.sentAt = time.Now() })
	if _, err := conn.Write(message); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, reply); err != nil {
		return err
	}
	load.runLocked(func() {
		if !bytes.Equal(message, reply) {
			load.corruption = cmp.Or(load.corruption, fmt.Errorf("session %s: the reply is %x, expected %x", conn.Info().SessionID, reply, message))
		}
		sample := load.samples.getSample(session.gateway)
		sample.echoTimes = append(sample.echoTimes, time.Since(session.sentAt))
		// The session may have moved to another gateway.
		session.sentAt, session.gateway = time.Time{}, conn.Info().Gateway
	})
	return nil
}

// discardSamples also restarts the time of the pending echoes.
func (load *sessionLoad) discardSamples() {
	load.runLocked(func() {
		for session := range load.sessions {
			if !session.sentAt.IsZero() {
				session.sentAt = time.Now()
			}
		}
	})
	load.takeSamples()
}

// takeSamples returns what has happened since the previous call.
func (load *sessionLoad) takeSamples() loadSamples {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	samples := load.samples
	for session := range load.sessions {
		sample := samples.getSample(session.gateway)
		if session.isLong {
			sample.openCount++
		}
		if !session.sentAt.IsZero() {
			sample.echoTimes = append(sample.echoTimes, time.Since(session.sentAt))
		}
	}
	load.samples = loadSamples{byGateway: map[string]*loadSample{}}
	return samples
}
