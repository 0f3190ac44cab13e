package promises

import (
	"cmp"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	ruleFormerHolder = "P1: a session outlasts the gateway that has transferred it"
	ruleNewHolder    = "P3: the client is reset within 5 s of the loss of its new gateway"
	ruleRetention    = "P5: a restarted gateway gets another address while its former sessions last"
	// ruleInterruptedTransfer is for a session that has ended with a gateway that was lost within transferUncertainty of its move.
	ruleInterruptedTransfer = "P3: the client is reset within 5 s of a loss during its transfer"

	// transferUncertainty is the time around a transfer in which either gateway counts as the session's.
	transferUncertainty = time.Second
)

// transferRecord is a gateway's audit record of a session's move to Successor.
type transferRecord struct {
	SessionID, Successor string
	Term                 int
	Time                 time.Time
}

// TestTransfersKeepPromises moves sessions in every way, while gateways and the control plane fail. No transfer excuses a reset or a stall.
func TestTransfersKeepPromises(t *testing.T) {
	if !runInOwnProcess(t) {
		return
	}
	s := newScenario("transfers")
	s.gatewayCount, s.hasTransfers = 4, true
	// An address that is not retained is leased again at the next restart.
	s.upFlags = []string{"--control-flag=--ingress-quarantine=1s", "--ingress-range", "198.19.241.0/24"}
	s.schedules = []faultSchedule{
		newSchedule(time.Second, gatewayTransferDrain, gatewayTermination, networkRebalancing, networkClientReset, networkClientAddress),
		newSchedule(12*time.Second, controlKill, controlOutage),
	}
	deadlineDrain := getFault(gatewayTransferDrain)
	deadlineDrain.inject = newDrain("--deadline", "1m", "--wait")
	s.schedules[0].faults = append(s.schedules[0].faults, deadlineDrain, addHolderLosses(getFault(gatewayTransferDrain)), newInterruptedDrain(), newRollingReboot())
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleGuestSurvival, ruleStall, ruleGuestReset, ruleGuestEnd,
		ruleDrain, ruleDrainWait, ruleFormerHolder, ruleNewHolder, ruleRetention)
}

// newInterruptedDrain kills a gateway while it transfers its sessions.
func newInterruptedDrain() fault {
	kill := getFault(gatewayKill)
	kill.prepare = func(r *run, _ *rand.Rand, record *faultRecord) {
		r.retryOvgate("gateway", "drain", record.Node, "--transfer")
	}
	kill.finish = func(r *run, record *faultRecord) {
		r.retryOvgate("gateway", "undrain", record.Node)
		waitForAllGateways(r, record)
	}
	return kill
}

// addHolderLosses kills the drained gateway, and then freezes one of its successors, whose clients need a verdict.
func addHolderLosses(drain fault) fault {
	drain.duration = 2 * transferUncertainty
	drain.extend = func(r *run, random *rand.Rand, record *faultRecord) {
		injectLoss := func(kind, node string) {
			loss := getFault(kind)
			loss.prepare, loss.finish = func(_ *run, _ *rand.Rand, nested *faultRecord) { nested.Node = node }, nil
			r.runFault(random, loss)
		}
		injectLoss(gatewayKill, record.Node)
		injectLoss(gatewayFreeze, r.findBusiestSuccessor(record.Node))
	}
	drain.finish = waitForAllGateways
	return drain
}

// findBusiestSuccessor returns the gateway other than drained that has the most transferred sessions.
func (r *run) findBusiestSuccessor(drained string) string {
	counts := map[string]int{}
	r.retryUntilSuccess(func() error {
		response, err := r.operator.Admin().ListSessions(r.t.Context(), &ovgatev1.ListSessionsRequest{})
		for _, session := range response.GetSessions() {
			counts[session.Gateway] += int(min(session.TransferCount, 1))
		}
		return err
	})
	others := slices.DeleteFunc(slices.Clone(r.nodeNames["gateway"]), func(name string) bool { return name == drained })
	return slices.MaxFunc(others, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
}

// newRollingReboot terminates one gateway, and then each of the others.
func newRollingReboot() fault {
	reboot := getFault(gatewayTermination)
	reboot.finish = func(r *run, first *faultRecord) {
		waitForGateway(r, first)
		for _, node := range r.nodeNames["gateway"] {
			if next := getFault(gatewayTermination); node != first.Node {
				next.prepare = func(_ *run, _ *rand.Rand, record *faultRecord) { record.Node = node }
				r.runFault(rand.New(rand.NewPCG(r.seed, 0)), next)
			}
		}
	}
	return reboot
}

// terminateGateway sends SIGTERM, and returns when the process has exited.
func terminateGateway(r *run, _ *rand.Rand, record *faultRecord) func() {
	r.requireSim("node", "stop", record.Node)
	r.retryUntilSuccess(func() error {
		for _, process := range r.listProcesses() {
			if process.Name == record.Node && process.PID != 0 {
				return os.ErrExist
			}
		}
		return nil
	})
	return func() { r.startNodes(record.Node) }
}

func rebalanceGateways(r *run, _ *rand.Rand, _ *faultRecord) func() {
	r.retryOvgate("gateway", "rebalance", "--wait")
	return func() {}
}

// newClientFault applies interrupt to each socket between a client and a gateway.
func newClientFault(interrupt func(descriptor uintptr, isStream bool)) injectFunc {
	return func(r *run, _ *rand.Rand, _ *faultRecord) func() {
		for key := range r.clientSockets.Range {
			r.clientSockets.Delete(key)
			_, isStream := key.(*net.TCPConn)
			if raw, err := key.(syscall.Conn).SyscallConn(); err == nil {
				_ = raw.Control(func(descriptor uintptr) { interrupt(descriptor, isStream) }) // It fails for a closed socket.
			}
		}
		return func() {}
	}
}

// resetSocket gives both ends of a TCP connection a RST, as a middlebox does.
func resetSocket(descriptor uintptr, isStream bool) {
	if address := (unix.RawSockaddr{Family: unix.AF_UNSPEC}); isStream {
		_, _, _ = unix.Syscall(unix.SYS_CONNECT, descriptor, uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
	}
}

// dropSocketInput has the effect of a new address: nothing reaches the old socket, and nobody is told.
func dropSocketInput(descriptor uintptr, _ bool) {
	_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
}

var (
	transferPattern  = regexp.MustCompile(`(?m)^time=(\S+) .* event=session_(?:transfer|adopt|failover) session=(\w+)(.*)$`)
	successorPattern = regexp.MustCompile(` successor=(\S+)`)
	termPattern      = regexp.MustCompile(` term=(\d+)`)
)

// recordTransfers reads the gateways' audit records. Both gateways log each transfer, and a killed one can lose its last records.
func (r *run) recordTransfers() {
	for _, process := range r.listProcesses() {
		if process.Role != "gateway" {
			continue
		}
		log, err := os.ReadFile(process.LogFile)
		r.reportError(err)
		for _, match := range transferPattern.FindAllStringSubmatch(string(log), -1) {
			record, term := transferRecord{SessionID: match[2], Successor: process.Name}, termPattern.FindStringSubmatch(match[3])
			if successor := successorPattern.FindStringSubmatch(match[3]); successor != nil {
				record.Successor = successor[1]
			}
			if record.Time, err = time.Parse(time.RFC3339, match[1]); err == nil && term != nil {
				record.Term, _ = strconv.Atoi(term[1])
				addRecord(r.history, &r.history.Transfers, record)
			}
		}
	}
}

// indexTransfers returns the first record of each transfer, in order, by session ID.
func indexTransfers(records []transferRecord) map[string][]transferRecord {
	bySession := map[string][]transferRecord{}
	for _, record := range slices.SortedFunc(slices.Values(records), func(a, b transferRecord) int { return cmp.Or(cmp.Compare(a.Term, b.Term), a.Time.Compare(b.Time)) }) {
		if earlier := bySession[record.SessionID]; len(earlier) == 0 || earlier[len(earlier)-1].Term != record.Term {
			bySession[record.SessionID] = append(earlier, record)
		}
	}
	return bySession
}

// listHolders returns the gateways that had s during interval, the earliest first.
func (c *checker) listHolders(s sessionRecord, interval span) []string {
	holders := []string{s.Gateway}
	for _, transfer := range c.transfers[s.GatewaySessionID] {
		if transfer.Time.Before(interval.Start) {
			holders = nil
		}
		if !transfer.Time.After(interval.End) {
			holders = append(holders, transfer.Successor)
		}
	}
	return holders
}

// findTransferTime returns the time of the first move of s after start.
func (c *checker) findTransferTime(s sessionRecord, start time.Time) (moveTime time.Time, hasMoved bool) {
	for _, transfer := range c.transfers[s.GatewaySessionID] {
		if transfer.Time.After(start) {
			return transfer.Time, true
		}
	}
	return time.Time{}, false
}

// hasMovedInDial reports whether the record of s names a successor, whose incarnation has not leased the address of s.
func (c *checker) hasMovedInDial(s sessionRecord) bool {
	return slices.ContainsFunc(c.transfers[s.GatewaySessionID], func(transfer transferRecord) bool {
		return transfer.Successor == s.Gateway && transfer.Time.Before(s.Dial.End.Add(deliveryAllowance))
	})
}

// listPossibleHolders returns the gateways whose loss at the start of fault may end s.
func (c *checker) listPossibleHolders(s sessionRecord, fault faultRecord) []string {
	return c.listHolders(s, span{fault.Outer.Start, fault.Inner.Start}.shift(-transferUncertainty, transferUncertainty))
}

// checkFormerHolders expects that s survives the loss of each gateway that it has left. isExplained refers to its end.
func (c *checker) checkFormerHolders(s sessionRecord, isExplained bool) {
	for _, loss := range c.findFaults("", span{s.Dial.End, s.EndTime}, gatewayLosses...) {
		if slices.Contains(c.listHolders(s, span{s.Dial.Start, loss.Outer.Start}), loss.Node) && !slices.Contains(c.listPossibleHolders(s, loss), loss.Node) {
			c.expect(ruleFormerHolder, isExplained, "%s; %s; %+v", s, loss, c.transfers[s.GatewaySessionID])
		}
	}
}
