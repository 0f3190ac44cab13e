package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// packetsPerConnection is the least that a client sends for a TCP query.
const packetsPerConnection = 6

// lateNetwork gives each new socket a round trip, and lets the gateways of a fleet answer datagrams.
type lateNetwork struct {
	fleet     *fakeFleet
	roundTrip atomic.Int64
	// packetCount is the number of packets that the client has sent.
	packetCount atomic.Int64
}

// startLateFleet returns a fleet whose session has opened without delay, and has subscribed to heartbeats.
func startLateFleet(t *testing.T, gatewayCount int, roundTrip time.Duration, options Options) (*fakeFleet, *lateNetwork) {
	network := &lateNetwork{}
	options.DialContext, options.FreshBrokerConnection = network.dialSocket, true
	network.fleet = newFakeFleetWithOptions(t, gatewayCount, options)
	network.fleet.hasSinglePage.Store(true)
	network.fleet.conn.monitor.passesDatagrams.Store(true)
	network.roundTrip.Store(int64(roundTrip))
	network.packetCount.Store(0)
	go func() {
		for {
			select {
			case <-network.fleet.warnings:
			case <-t.Context().Done():
				return
			}
		}
	}()
	return network.fleet, network
}

func (network *lateNetwork) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	roundTrip := time.Duration(network.roundTrip.Load())
	if protocol == "tcp" {
		network.packetCount.Add(packetsPerConnection)
		return newSlowDialer("tcp", roundTrip, roundTrip)(ctx, protocol, address)
	}
	network.packetCount.Add(1)
	socket, err := dialFake(ctx, protocol, "")
	for _, gateway := range network.fleet.gateways {
		if err == nil && gateway.getEndpoint() == address {
			go gateway.answerDatagram(socket.(*fakeConn).peer, roundTrip)
		}
	}
	return socket, err
}

func (gateway *fakeGateway) answerDatagram(socket net.Conn, delay time.Duration) {
	datagram := make([]byte, frame.QuerySize)
	if _, err := socket.Read(datagram); err != nil {
		return
	}
	if incarnation, ok := frame.ParseVerdictQuery(datagram); ok {
		datagram = frame.EncodeStreamQuery(incarnation)
	}
	time.Sleep(delay / 2)
	answer := gateway.answerQuery(datagram, nil)
	time.Sleep(delay / 2)
	if lengthSize := len(frame.EncodeStreamAnswer(nil)); len(answer) > lengthSize {
		_, _ = socket.Write(answer[lengthSize:]) // The client may have closed the socket.
	}
}

func (fleet *fakeFleet) setWitnessSilence(silence time.Duration) {
	for _, witness := range fleet.gateways {
		witness.silenceMs.Store(uint32(silence.Milliseconds()))
	}
}

// countPackets returns the number of packets that the client sends in 20 s of a loop.
func countPackets(t *testing.T, roundTrip time.Duration, options Options, startLoop func(*fakeFleet)) (count int64) {
	const burstDuration, duration = 10 * time.Second, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		fleet, network := startLateFleet(t, 8, roundTrip, options)
		fleet.transferLimit.Store(1)
		startLoop(fleet)
		time.Sleep(burstDuration)
		network.packetCount.Store(0)
		time.Sleep(duration)
		count = network.packetCount.Load()
	})
	return count
}

// No fake gateway answers an Attach frame, so each loop runs until the end of the measurement.
// That begins after the budget's burst, which precedes the first answer. Each round trip gets the same jitter.
func TestSendRateDoesNotRiseAsAnswersGetLater(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		startLoop func(fleet *fakeFleet)
		// limit is the number of packets at a round trip of 40 ms.
		limit int64
	}{
		"polls and witnesses": {func(fleet *fakeFleet) {
			fleet.gateways[0].isDown.Store(true)
			fleet.setWitnessSilence(100 * ms)
		}, 140},
		"wait for a verdict": {func(fleet *fakeFleet) {
			fleet.gateways[0].isDown.Store(true)
			fleet.setWitnessSilence(time.Minute)
		}, 165},
		"reattachments": {func(fleet *fakeFleet) { fleet.setWitnessSilence(100 * ms) }, 60},
		"searches": {func(fleet *fakeFleet) {
			fleet.gateways[0].issueVerdict(true)
			fleet.gateways[7].isMute.Store(true)
		}, 90},
		"failovers": {func(fleet *fakeFleet) {
			fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
			fleet.gateways[0].issueVerdict(false)
		}, 110},
		"aborts": {func(fleet *fakeFleet) {
			fleet.conn.Abort()
			fleet.gateways[0].listener.Close()
			fleet.gateways[7].isMute.Store(true)
		}, 80},
	} {
		for _, jitterPercent := range []time.Duration{0, 50, 99} {
			t.Run(fmt.Sprintf("%s/jitter %d%%", name, jitterPercent), func(t *testing.T) {
				t.Parallel()
				options := Options{Failover: name == "failovers", getJitter: func(limit time.Duration) time.Duration { return limit * jitterPercent / 100 }}
				limit := test.limit
				for index, roundTrip := range []time.Duration{40 * ms, 300 * ms, 600 * ms, 900 * ms, 1500 * ms, 3000 * ms} {
					count := countPackets(t, roundTrip, options, test.startLoop)
					if count > limit {
						t.Errorf("the client sent %d packets at a round trip of %s, expected at most %d", count, roundTrip, limit)
					}
					if index == 0 {
						limit = min(limit, count+packetsPerConnection) // A further connection may start within the measurement.
					}
				}
			})
		}
	}
}

func TestSilencesShareOneBudget(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const silenceCount, interval = 15, 4 * time.Second
		fleet, network := startOutage(t, true)
		for range silenceCount {
			time.Sleep(interval)
			fleet.leg.send(encodeFrame(frame.TypeData, []byte{1}))
		}
		if count := network.streamCount.Load(); count > 29 {
			t.Errorf("the client dialed %d TCP connections in %d silences, expected at most 29, as in a single one", count, silenceCount)
		}
	})
}

func TestVerdictArrivesInALateDatagram(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness := newFakeCluster(t), startWitness(t)
		witness.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
		witness.delay.Store(int64(3 * time.Second))
		conn, leg := cluster.openSession(cluster.newClient(Options{}))
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
		receive(t, conn.Done())
		expectCode(t, conn.Err(), CodeGatewayLost)
	})
}

// The latest answer of the congestion has just arrived when the fault begins.
func TestCongestionThatHasEndedDelaysNoRecovery(t *testing.T) {
	t.Parallel()
	const roundTrip, latency = 40 * time.Millisecond, 2 * time.Second
	runSubtestInBubble(t, "crash", func(t *testing.T) {
		fleet, _ := startLateFleet(t, 8, roundTrip, Options{})
		fleet.conn.monitor.recordLatency(fleet.gateways[0].getEndpoint(), latency)
		start := time.Now()
		fleet.gateways[0].isDown.Store(true)
		fleet.transferLimit.Store(1)
		go func() {
			for ; time.Since(start) < verdictSilence; time.Sleep(10 * time.Millisecond) {
				fleet.setWitnessSilence(time.Since(start))
			}
			fleet.gateways[0].issueVerdict(false)
		}()
		fleet.requireGatewayLost(t, start, 4*time.Second)
	})
	runSubtestInBubble(t, "outage", func(t *testing.T) {
		fleet, network := startOutage(t, false)
		fleet.conn.monitor.recordLatency(fleet.gateways[0].getEndpoint(), latency)
		time.Sleep(latencyDecayFactor * latency)
		network.isDown.Store(false)
		start := time.Now()
		if fleet.gateways[0].adoptSession(); time.Since(start) > 2*queryInterval {
			t.Errorf("the session continued after %s, expected at most %s", time.Since(start), 2*queryInterval)
		}
	})
}

// The gateway's last heartbeat leaves at its crash, and arrives half a round trip later.
func TestResetOnASlowRouteNeedsNoSearch(t *testing.T) {
	for _, roundTrip := range []time.Duration{900 * time.Millisecond, 1300 * time.Millisecond} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			fleet, _ := startLateFleet(t, 8, roundTrip, Options{})
			start := time.Now()
			fleet.gateways[0].isDown.Store(true)
			fleet.transferLimit.Store(1)
			fleet.isTransferCountFinal.Store(true)
			time.Sleep(roundTrip / 2)
			fleet.leg.send(encodeFrame(frame.TypeData, []byte{1}))
			time.Sleep(verdictSilence - roundTrip/2)
			fleet.gateways[0].issueVerdict(false)
			fleet.requireGatewayLost(t, start, 5*time.Second)
		})
	}
}

// The witnesses of 0.2.0 report no count of transfers.
func TestSearchAfterACrashFindsTheSessionOnASlowNetwork(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			fleet, _ := startLateFleet(t, 4, roundTrip, Options{})
			fleet.gateways[2].trace.Store(frame.TraceHeld)
			fleet.gateways[0].issueVerdict(false)
			fleet.gateways[2].adoptSession()
		})
	}
}

func TestSilenceEndsNoSessionAfterANewTransfer(t *testing.T) {
	for name, test := range map[string]struct {
		transferCount uint64
		isFinal       bool
	}{"no new transfer": {7, false}, "new transfer": {8, false}, "new transfer with a final count": {8, true}} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet, _ := startLateFleet(t, 3, 40*time.Millisecond, Options{})
			fleet.setTransferCount(7)
			fleet.transferLimit.Store(0) // The witness's count is too old to end the search.
			fleet.transferCount.Store(test.transferCount)
			fleet.isTransferCountFinal.Store(test.isFinal)
			successor, start := fleet.gateways[2], time.Now()
			successor.isMute.Store(true)
			fleet.gateways[0].issueVerdict(false)
			if test.transferCount == 7 {
				fleet.requireGatewayLost(t, start, 5*time.Second)
				return
			}
			time.Sleep(time.Minute)
			check(t, fleet.conn.Err())
			successor.trace.Store(frame.TraceHeld)
			successor.isMute.Store(false)
			successor.adoptSession()
		})
	}
}

func TestUnreachableGatewayTakesFewSlotsOfAProxy(t *testing.T) {
	for name, status := range map[string]int{"no answer": 0, "refused password": http.StatusProxyAuthRequired} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			var isProxied atomic.Bool
			var connectCount atomic.Int64
			var fleet *fakeFleet
			proxy := newServer(t, listenFake(t, "tcp"), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Host == fleet.gateways[0].getEndpoint() {
					connectCount.Add(1)
				}
				if status == 0 {
					<-request.Context().Done()
					return
				}
				writer.WriteHeader(status)
			}))
			proxy.Start()
			fleet = newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, Proxy: func(*http.Request) (*url.URL, error) {
				if !isProxied.Load() {
					return nil, nil
				}
				return &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}, nil
			}})
			isProxied.Store(true)
			time.Sleep(time.Minute)
			if count := connectCount.Load(); count == 0 || count > 12 {
				t.Errorf("the proxy got %d CONNECT requests for the gateway in a minute, expected 1 to 12", count)
			}
		})
	}
}

func TestRefusalOfTheProxyIsNamedOnceAndTheSessionContinues(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var isRefusing atomic.Bool
		proxy := newServer(t, listenFake(t, "tcp"), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusProxyAuthRequired)
		}))
		proxy.Start()
		fleet := newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, Proxy: func(*http.Request) (*url.URL, error) {
			if !isRefusing.Load() {
				return nil, nil
			}
			return &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String(), User: url.UserPassword("alice", "secret")}, nil
		}})
		isRefusing.Store(true)
		time.Sleep(time.Minute)
		if line := receive(t, fleet.warnings); !strings.Contains(line, "407 Proxy Authentication Required") || strings.Contains(line, "secret") || len(fleet.warnings) > 0 {
			t.Errorf("logged %q and %d further lines, expected one warning with the status and without the password", line, len(fleet.warnings))
		}
		isRefusing.Store(false)
		fleet.gateways[0].adoptSession()
	})
}

// A restarted node states no silence for a gateway that it has never heard, and lacks the verdict.
func TestRestartedWitnessesDoNotDelayTheVerdict(t *testing.T) {
	for index := range 20 {
		runSubtestInBubble(t, fmt.Sprint(index), func(t *testing.T) {
			var endpoints []string
			for range 5 {
				endpoints = append(endpoints, startWitness(t).address)
			}
			fleet, informed := newFakeFleet(t, 1), startWitness(t)
			informed.verdict.Store(signVerdict(t, fleet.control, fleet.gateways[0].incarnation))
			fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: append(endpoints, informed.address)})
			fleet.gateways[0].isDown.Store(true)
			fleet.requireGatewayLost(t, time.Now(), 4500*time.Millisecond)
		})
	}
}

// A node resumes, and answers the queries of 3 s together. The session's connection is silent throughout.
func TestBacklogOfAResumedNodeDelaysNoReattachment(t *testing.T) {
	for name, index := range map[string]int{"own gateway": 0, "another gateway": 1} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			const limit = silenceThreshold + 3*queryInterval
			fleet, _ := startLateFleet(t, 3, 40*time.Millisecond, Options{})
			start := time.Now()
			time.Sleep(silenceThreshold - queryInterval)
			for latency := 3 * time.Second; latency > 0; latency -= queryInterval {
				fleet.conn.monitor.recordLatency(fleet.gateways[index].getEndpoint(), latency)
			}
			if fleet.gateways[0].adoptSession(); time.Since(start) > limit {
				t.Errorf("the session continued after %s, expected at most %s", time.Since(start), limit)
			}
		})
	}
}

// The answers of a node that was starting or frozen arrive together, in any order.
func TestBacklogOfOneNodeDoesNotCountAsAQueue(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const ms = time.Millisecond
		pacer := Options{}.withDefaults().pacer
		for _, latency := range []time.Duration{2500 * ms, 50 * ms, 1500 * ms} {
			pacer.recordLatency("", latency)
		}
		if timeout := pacer.getTimeout(); timeout != 100*ms {
			t.Errorf("the timeout is %s, expected 100 ms", timeout)
		}
	})
}
