package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/recovery"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// firstRecordSequence makes the positions wrap.
const firstRecordSequence = 1<<32 - 100_000

// fakeAgent has the same record for every session, behind a link with an unbounded queue.
type fakeAgent struct {
	t         *testing.T
	name      string
	exchanges *agentExchanges
	record    []byte
	roundTrip time.Duration
	// rate is in bytes of the record for each second.
	rate, lossRatio float64

	mutex                sync.Mutex
	random               *rand.Rand
	idleAt               time.Time
	silentFrom, silentTo time.Time
	maxQueueDelay        time.Duration
	sentSize             int
}

func newFakeAgent(t *testing.T, size int, roundTrip time.Duration, rate float64) *fakeAgent {
	agent := &fakeAgent{t: t, name: "host", exchanges: &agentExchanges{}, record: make([]byte, size), roundTrip: roundTrip, rate: rate, random: rand.New(rand.NewPCG(1, 2))}
	_, _ = rand.NewChaCha8([32]byte{}).Read(agent.record)
	return agent
}

func (agent *fakeAgent) handleMessage(_ string, message *ovgatev1.MeshMessage) {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	query, now := message.GetFailoverQuery(), time.Now()
	start := int(query.Position - firstRecordSequence)
	if start > len(agent.record) {
		agent.t.Errorf("a query begins at offset %d, expected at most %d", start, len(agent.record))
		return
	}
	if agent.random.Float64() < agent.lossRatio || !now.Before(agent.silentFrom) && now.Before(agent.silentTo) {
		return
	}
	result := model.FailoverResult{Outcome: model.FailoverAvailable, Size: len(agent.record) - start, Progress: model.Progress{Received: firstRecordSequence}}
	if query.Commit != nil {
		result.Outcome = model.FailoverGranted
	}
	data := agent.record[start:min(len(agent.record), start+int(query.AnswerCount)*wire.MaxFailoverDataSize)]
	var answers []*ovgatev1.FailoverAnswer
	for offset, isLast := 0, false; !isLast; offset += wire.MaxFailoverDataSize {
		end, answer := min(offset+wire.MaxFailoverDataSize, len(data)), wire.EncodeFailoverResult(result)
		isLast = end == len(data)
		answer.Id, answer.Offset, answer.Data, answer.IsLast = query.Id, uint32(offset), data[offset:end], isLast
		if agent.random.Float64() >= agent.lossRatio {
			answers = append(answers, answer)
		}
	}
	queueDelay := max(0, agent.idleAt.Sub(now))
	agent.idleAt = now.Add(queueDelay + time.Duration(float64(len(data))/agent.rate*float64(time.Second)))
	agent.maxQueueDelay, agent.sentSize = max(agent.maxQueueDelay, queueDelay), agent.sentSize+len(data)
	time.AfterFunc(agent.idleAt.Sub(now)+agent.roundTrip, func() {
		for _, answer := range answers {
			agent.exchanges.handleAnswer(&mesh.Peer{Name: agent.name}, answer)
		}
	})
}

// recoverSession reads the record, checks its bytes and commits.
func (agent *fakeAgent) recoverSession() error {
	ticket := &ovgatev1.FailoverTicket{Key: &ovgatev1.TransferKey{VmId: bytes.Repeat([]byte{1}, 16), SessionId: 7}, Session: &ovgatev1.SessionSnapshot{Guest: &ovgatev1.ConnectionSnapshot{
		Send: &ovgatev1.SendSnapshot{}, Receive: &ovgatev1.ReceiveSnapshot{First: firstRecordSequence}, Write: &ovgatev1.GuestWriteSnapshot{},
	}}}
	plan, err := recovery.NewPlan(ticket, &ovgatev1.Attach{SessionId: 7, Counter: 1, Download: &ovgatev1.ReceiverState{CreditLimit: frame.MaxWindow}, Failover: &ovgatev1.FailoverRequest{}})
	if err != nil {
		return err
	}
	exchange := agent.exchanges.openExchange(func() (model.Location, error) {
		return model.Location{State: model.StateRunning, Host: model.Host{Name: agent.name}}, nil
	}, agent.handleMessage)
	defer exchange.closeExchange()
	if err := exchange.readRecord(context.Background(), plan); err != nil {
		return err
	}
	if data := plan.BuildSnapshot(nil, tcp.InitialWindow, time.Now()).Streams.Output.Data; !bytes.Equal(data, agent.record) {
		return fmt.Errorf("the plan has %d bytes that differ from the record's %d", len(data), len(agent.record))
	}
	_, err = exchange.commitRecovery(context.Background(), plan, 2)
	return err
}

// recoverSessions returns the time until the last one has finished.
func (agent *fakeAgent) recoverSessions(count int) time.Duration {
	var sessions sync.WaitGroup
	start := time.Now()
	for range count {
		sessions.Go(func() {
			if err := agent.recoverSession(); err != nil {
				agent.t.Errorf("the recovery has failed after %v: %v", time.Since(start), err)
			}
		})
	}
	sessions.Wait()
	return time.Since(start)
}

func TestRecordsAreReadAtTheRateOfTheRoute(t *testing.T) {
	// The probe, the growth of the window and the commit need these round trips.
	const overheadRoundTripCount = 12
	for _, c := range []struct {
		sessionCount, size int
		roundTrip          time.Duration
		rate               float64
	}{
		{1, 0, 400 * time.Millisecond, 1e7},
		{1, 2 * wire.MaxFailoverDataSize, 400 * time.Millisecond, 1e7},
		{1, 8 << 20, 400 * time.Millisecond, 1e8},
		{1, 2 << 20, 100 * time.Millisecond, 1e5},
		{1, 1 << 20, 2 * time.Second, 1e7},
		{200, 100_000, 10 * time.Millisecond, 1e6},
		{200, 100_000, 400 * time.Millisecond, 1e7},
		{1000, 100, 400 * time.Millisecond, 1e7},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				agent := newFakeAgent(t, c.size, c.roundTrip, c.rate)
				duration, totalSize := agent.recoverSessions(c.sessionCount), c.sessionCount*c.size
				transferTime := time.Duration(float64(totalSize) / c.rate * float64(time.Second))
				t.Logf("%v for a transfer time of %v, %d of %d bytes sent, longest queue %v", duration, transferTime, agent.sentSize, totalSize, agent.maxQueueDelay)
				if limit := 2*transferTime + overheadRoundTripCount*c.roundTrip; duration > limit {
					t.Errorf("the recoveries took %v, expected at most %v", duration, limit)
				}
				// The least window is a queue of its own on a slow link.
				windowTime := time.Duration(minBurstWindow * burstAnswerCount * wire.MaxFailoverDataSize / c.rate * float64(time.Second))
				if limit := 2*(c.roundTrip+queueDelayTolerance+windowTime) + 100*time.Millisecond; agent.maxQueueDelay > limit {
					t.Errorf("the link's queue has reached %v, expected at most %v", agent.maxQueueDelay, limit)
				}
			})
		})
	}
}

func TestRecordIsReadDespiteLossAndAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionCount, size = 4, 2 << 20
		agent := newFakeAgent(t, size, 100*time.Millisecond, 1e7)
		agent.lossRatio, agent.silentFrom, agent.silentTo = 0.03, time.Now().Add(500*time.Millisecond), time.Now().Add(7*time.Second)
		duration := agent.recoverSessions(sessionCount)
		if limit := sessionCount * size * 5 / 4; duration > 16*time.Second || agent.sentSize > limit {
			t.Errorf("the recoveries took %v and %d bytes, expected at most 16s and %d", duration, agent.sentSize, limit)
		}
		t.Logf("%v, %d bytes sent", duration, agent.sentSize)
	})
}

func TestSilentHostFailsOnlyItsOwnRecoveries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, healthy := newFakeAgent(t, 1<<20, 10*time.Millisecond, 1e7), newFakeAgent(t, 4<<20, 10*time.Millisecond, 1e7)
		start := time.Now()
		silent.name, silent.exchanges, silent.silentFrom, silent.silentTo = "silent", healthy.exchanges, start.Add(30*time.Millisecond), start.Add(time.Hour)
		var sessions sync.WaitGroup
		for range 20 {
			sessions.Go(func() {
				if err, limit := silent.recoverSession(), recoveryTimeout+2*time.Second; !errors.Is(err, errNoAnswer) || time.Since(start) > limit {
					t.Errorf("the recovery has ended with %v after %v, expected errNoAnswer within %v", err, time.Since(start), limit)
				}
			})
		}
		if duration := healthy.recoverSessions(1); duration > 2*time.Second {
			t.Errorf("the recovery at the other host took %v, expected at most 2s", duration)
		}
		sessions.Wait()
	})
}
