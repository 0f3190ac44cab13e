package deterministic

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/directory"
)

const (
	drainedGateway  = "gateway-0"
	drainEventCount = 2000
)

// storeCopy is a backup or an old disk.
type storeCopy struct {
	entries  map[string]directory.Entry
	revision int64
}

// drainSimulation has one gateway node, an operator who drains and undrains it, and a store that
// returns to earlier states. The feed and the reports arrive after any number of other events.
type drainSimulation struct {
	*simulation
	revision int64
	copies   []storeCopy
	// applied is the gateway's drain state, and report is the last one that the control node has received.
	applied *ovgatev1.Drain
	report  *ovgatev1.ReportGatewayRequest

	// lastDecision is the operator's last command, or nil if a restore or rollback may have undone it.
	lastDecision *ovgatev1.Drain
	// voidDeadlines holds the deadlines that the gateway's process has seen replaced.
	voidDeadlines map[int64]bool
}

func (s *drainSimulation) commitWithRevision(mutation directory.Mutation) {
	transaction := s.store.state.Begin()
	s.requireSuccess(transaction.Apply(mutation))
	s.revision++
	for _, change := range transaction.Rollback() {
		s.store.state.SetEntry(change.Key, directory.Entry{Record: change.Current.Record, Revision: s.revision})
	}
}

func (s *drainSimulation) decideDrain() {
	decision := &ovgatev1.Drain{Gateway: drainedGateway, Draining: s.random.IntN(2) == 0, DecidedUnixUs: s.getTime().UnixMicro()}
	if decision.Draining && s.random.IntN(2) == 0 {
		decision.DeadlineUnixMs = s.getTime().Add(time.Minute).UnixMilli()
	}
	s.commitWithRevision(func(transaction *directory.Transaction) error { return transaction.SetDrain(decision) })
	s.lastDecision = decision
}

func (s *drainSimulation) copyStore() {
	s.copies = append(s.copies, storeCopy{s.store.state.CloneEntries(), s.revision})
}

// rollBackStore loses the operator's last decision unless the gateway has it.
func (s *drainSimulation) rollBackStore() {
	saved := drawElement(s.simulation, s.copies)
	s.store.state, s.revision = directory.NewState(), saved.revision
	for key, entry := range saved.entries {
		s.store.state.SetEntry(key, entry)
	}
	s.report = nil
	if s.applied.GetDecidedUnixUs() < s.lastDecision.GetDecidedUnixUs() {
		s.lastDecision = nil
	}
}

func (s *drainSimulation) restoreStore() {
	s.rollBackStore()
	s.revision, s.lastDecision = s.getTime().UnixMicro(), nil
	s.commitWithRevision(func(transaction *directory.Transaction) error { return transaction.RecordRestore(s.getTime()) })
	s.require(s.store.state.Drains[drainedGateway].GetDeadlineUnixMs() == 0, "a restore has revived a deadline")
}

// restartGateway loses the operator's last decision unless the store has it.
func (s *drainSimulation) restartGateway() {
	if s.store.state.Drains[drainedGateway].GetDecidedUnixUs() < s.lastDecision.GetDecidedUnixUs() {
		s.lastDecision = nil
	}
	s.applied, s.report = nil, nil
	clear(s.voidDeadlines)
	s.deliverFeed()
}

func (s *drainSimulation) deliverFeed() {
	stored := s.store.state.Drains[drainedGateway]
	if stored == nil || feed.IsOlderDrain(stored, s.applied) {
		return
	}
	s.require(!s.voidDeadlines[stored.DeadlineUnixMs], "the gateway returns from {%v} to the void deadline of {%v}", s.applied, stored)
	if previous := s.applied.GetDeadlineUnixMs(); previous != 0 && previous != stored.DeadlineUnixMs {
		s.voidDeadlines[previous] = true
	}
	s.applied = stored
}

func (s *drainSimulation) deliverReport() {
	s.report = &ovgatev1.ReportGatewayRequest{Draining: s.applied.GetDraining(), DrainRevision: s.applied.GetRevision(), Drain: s.applied}
}

func (s *drainSimulation) reconcileDrain() {
	s.commitWithRevision(func(transaction *directory.Transaction) error {
		return transaction.ReconcileDrain(drainedGateway, s.report)
	})
}

// checkAgreement exchanges all messages, and expects the store and the gateway to follow the operator.
func (s *drainSimulation) checkAgreement() {
	s.deliverFeed()
	s.deliverReport()
	s.reconcileDrain()
	s.deliverFeed()
	isApplied := func(drain *ovgatev1.Drain) bool {
		return drain.GetDraining() == s.applied.GetDraining() && drain.GetDeadlineUnixMs() == s.applied.GetDeadlineUnixMs()
	}
	stored := s.store.state.Drains[drainedGateway]
	s.require(isApplied(stored), "the store has {%v}, and the gateway {%v}", stored, s.applied)
	s.require(s.lastDecision == nil || isApplied(s.lastDecision), "the operator has decided {%v}, and the gateway has {%v}", s.lastDecision, s.applied)
}

func runDrainSimulation(seed uint64) (err error) {
	defer recoverViolation(seed, &err)
	s := &drainSimulation{simulation: &simulation{random: rand.New(rand.NewPCG(seed, 0)), store: newStore()}, voidDeadlines: map[int64]bool{}}
	s.commitWithRevision(func(transaction *directory.Transaction) error {
		request := &ovgatev1.Registration{Role: roleGateway, Name: drainedGateway, Incarnation: 1}
		_, err := transaction.RegisterGateway(request, ingressRanges, func(proto.Message) (*ovgatev1.Signed, error) { return &ovgatev1.Signed{}, nil })
		return err
	})
	s.copyStore()
	events := []func(){
		s.decideDrain, s.decideDrain, s.copyStore, s.rollBackStore, s.restoreStore, s.restartGateway,
		s.deliverFeed, s.deliverFeed, s.deliverReport, s.reconcileDrain, s.checkAgreement,
	}
	for range drainEventCount {
		s.now += time.Second
		drawElement(s.simulation, events)()
	}
	return nil
}

func TestDrainsThroughRestores(t *testing.T) { runSeeds(t, runDrainSimulation) }
