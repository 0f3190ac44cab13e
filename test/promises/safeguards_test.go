package promises

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

var removesSafeguards = flag.Bool("safeguards", false, "run TestCheckDetectsRemovedSafeguards, which builds the programs and runs a fleet for each safeguard")

// edit replaces text, which must occur once in file, a path relative to internal/.
type edit struct{ file, text, replacement string }

// safeguard has the edits that remove it, and a rule that must then fail.
type safeguard struct {
	rule  string
	edits []edit
}

// testNames maps the first word of a safeguard's name to the test that must fail, if that is not TestFleetKeepsPromises.
var testNames = map[string]string{
	"published":  "TestPublishedServicesKeepPromises",
	"agents":     "TestRestartedAgentsKeepPromises",
	"pauses":     "TestLatePausesKeepPromises",
	"deadlines":  "TestRolledBackDeadlinesKeepPromises",
	"partitions": "TestPartitionsKeepPromises",
	"restores":   "TestRestoredStoresKeepPromises",
	"guests":     "TestGuestsKeepPromises",
	"transfers":  "TestTransfersKeepPromises",
	"failover":   "TestFailoverKeepsPromises",
	"upgrades":   "TestPublishedUpgradesKeepPromises",
	"policy":     "TestPolicyKeepsPromises",
	"degraded":   "TestDegradedGatewaysKeepPromises",
}

var drainCheckEdit = edit{"gateway/drain_accepted.go", "return status.drain.GetDraining() || status.isTerminating", "return status.isTerminating"}

var safeguards = map[string]safeguard{
	"transfers_retention": {ruleAddress, []edit{
		{"control/retention.go", "range gateway.Report.ForeignAddresses", "range gateway.Report.ForeignAddresses[:0]"},
		{"gateway/foreign_addresses.go", "if lessee != nil && (", "if false && ("},
	}},
	// A successor ends its sessions at the verdict on their previous holder.
	"transfers_former_holder": {ruleFormerHolder, []edit{{"gateway/transfer/table.go", "func (table *Table) HandleVerdict(gateway model.IncarnationID) {", `
		func (table *Table) HandleVerdict(gateway model.IncarnationID) {
			for _, r := range slices.Collect(maps.Values(table.records)) {
				if r.state == Held && r.origin.peer == gateway && r.HasGuest {
					r.emit(EventConnectionEnded)
				}
			}`}}},
	// A failover begins 6 s late, and still succeeds.
	"failover_time": {ruleFailoverTime, []edit{{"gateway/failover.go", "writer := startDeferrals(conn, cancel)", "writer := startDeferrals(conn, cancel)\n\ttime.Sleep(6 * time.Second)"}}},
	// An upgrade resets the published sessions.
	"upgrades_transfer": {ruleUpgrade, []edit{{"gateway/loop/local_transfer.go", "s.startLocalTransfer(successor, peer)", "s.failAttempt(&ovgatev1.Failure{})"}}},
	"policy_suspension": {ruleRevocation, []edit{
		{"gateway/gate.go", "if g.tenants.HasSuspendedSessions() &&", "if false &&"},
		{"gateway/revocations.go", "visit(sessionSelector{kind: selectTenant, name: session.tenant})", ""},
	}},
	// Each gateway grants the whole limit.
	"policy_session_limit": {ruleSessionLimit, []edit{{"control/arbiter/arbiter.go", "load.SessionCount+share.OtherSessionCount", "load.SessionCount"}}},
	"degraded_transfer":    {ruleDegraded, []edit{{"gateway/degradation.go", "inc.planner.setPlan(planDegraded, transferPlan{isUrgent: true}, inc.getTime())", ""}}},
	// A gateway that hears no node keeps its sessions.
	"partitions_isolation": {ruleClientReset, []edit{{"gateway/incarnation.go", "status.isReady && inc.mesh.IsIsolated()", "false"}}},
	// A host delivers by VNI and address.
	"vm_id_check": {rulePackets, []edit{{"host/datapath/inbound.go", "batch.target = batch.plane.GetAttachment(batch.header.VM)", `
		batch.target = nil
		for _, candidate := range batch.plane.ListAttachments() {
			if candidate.vm.VNI == inbound.vni && candidate.address == inbound.Destination {
				batch.target = candidate
			}
		}`}}},
	// Every node believes the location that arrives last.
	"epoch_comparison": {ruleEpoch, []edit{
		{"model/location.go", "return location.Epoch > other.Epoch", "return location.Epoch != 0"},
		{"model/ownership.go", "case known.Supersedes(*claimed):", "case known.State == StateDeleted:"},
	}},
	// Only the gateways do.
	"epoch_comparison_at_gateways": {ruleEpoch, []edit{
		{"gateway/locator/table.go", "if !location.Supersedes(e.location) {", "if location == e.location || e.location.State == model.StateDeleted {"},
		{"gateway/loop/route.go", "kind == locator.Moved && location.Supersedes(r.location)", "kind == locator.Moved"},
	}},
	// A gateway has the right route, but an ordinary TCP. The edits also remove the two measures
	// that would hide that: the cap on the retransmission timeout, and the host's buffer.
	"resume_retransmission": {ruleStall, []edit{
		{"gateway/loop/route.go", "leg.conn.Pause()", ""},
		{"gateway/tcp/conn.go", "Resume(now time.Duration) {", "Resume(now time.Duration) {\n\tif !c.isPaused {\n\t\treturn\n\t}"},
		{"gateway/tcp/timers.go", "min(timeout<<s.backoff, MaxRetransmissionTimeout)", "min(timeout<<s.backoff, 120*MaxRetransmissionTimeout)"},
		{"host/datapath/inbound.go", "action == placement.ActionBuffer && !plane.bufferPacket(id, inbound)", "action == placement.ActionBuffer"},
	}},
	"verdict":     {ruleClientReset, []edit{{"cluster/liveness/suspicion.go", "return append(actions, Action{Kind: IssueVerdict, Subject: suspect.ID})", "return actions"}}},
	"drain_check": {ruleDrain, []edit{drainCheckEdit}},
	// The closing of the listeners would hide the missing check.
	"published_drain_check": {rulePublicDrain, []edit{drainCheckEdit, {"gateway/published.go", "if inc.gate.getStatus().isDraining() {", "if false {"}}},
	// A gateway admits with settings of any age.
	"published_settings_age": {ruleOutage, []edit{{"cluster/feed/publications.go", "return ErrAccessUnconfirmed", "return nil"}}},
	// A backup takes over the address, but resets no client.
	"published_takeover_reset": {rulePublicReset, []edit{{"gateway/public/backup.go", " connections: protected.takeConnections(),", ""}}},
	"published_urgent_data":    {ruleBytes, []edit{{"gateway/clientleg/socket.go", "unix.SO_OOBINLINE, 1", "unix.SO_OOBINLINE, 0"}}},
	// A guest's firewall drops the only kind of tickle that remains.
	"tickle_syn": {ruleGuestReset, []edit{{"host/datapath/conntrack/reset.go", "IsSYN: isSYN}", "IsSYN: false}"}}},
	// An agent believes the connections in its state file.
	"agents_unverified_entries": {ruleSurvival, []edit{{"host/datapath/attachment.go", "connections.AddUnverified(", "connections.Decode("}}},
	// An agent resets a connection whose gateway it does not know.
	"agents_positive_evidence": {ruleGuestSurvival, []edit{{"host/datapath/outbound.go", `return "no_gateway"`, `
		if outbound.TCP != nil {
			attached.answerWithReset(&outbound)
		}
		return "no_gateway"`}}},
	"pauses_expected_epoch": {ruleMigration, []edit{{"host/placement/table.go", `record.checkEpoch("pause", cmp.Or(expectedEpoch, record.offeredEpoch))`, "nil"}}},
	// A majority of the hosts is a quorum by itself.
	"partitions_host_quorum":     {ruleSurvival, []edit{{"cluster/liveness/quorum.go", "return votes.controls.isMajority() || votes.gateways.isAtLeastHalf()", "return true"}}},
	"partitions_observer_quorum": {ruleClientReset, []edit{{"cluster/liveness/quorum.go", "return votes.controls.isMajority() && votes.gateways.isMajority()", "return false"}}},
	// A gateway applies whatever drain the store has.
	"deadlines_drain_order":   {ruleSurvival, []edit{{"cluster/feed/drain.go", "return latestTime != 0 &&", "return latestTime < 0 &&"}}},
	"restores_creation_guard": {ruleEmptyStore, []edit{{"control/creation.go", "checkCreation() error {", "checkCreation() error {\n\treturn nil"}}},
	// A gateway reports success when the client closes.
	"guests_delivery_check": {ruleUpload, []edit{
		{"gateway/session/session.go", "case s.isDelivered:", "default:"},
		{"gateway/session/timeouts.go", "guestFinTimeout = time.Minute", "guestFinTimeout = 5 * time.Second"},
	}},
	// The request for credit would hide the missing timeout.
	"guests_reset_timeout": {ruleClientEnd, []edit{
		{"gateway/session/timeouts.go", "guestResetTimeout = 10 * time.Second", "guestResetTimeout = time.Hour"},
		{"gateway/session/session.go", "s.owner.RequestCredit(s.output.UnsentSize())", ""},
	}},
	"guests_keepalive":   {ruleClientEnd, []edit{{"gateway/tcp/keepalive.go", "keepaliveDelay = time.Minute", "keepaliveDelay = time.Hour"}}},
	"guests_mac_address": {ruleStall, []edit{{"host/datapath/tap/arp.go", "guest.setMAC(mac)\n\t\tguest.isConfirmed.Store(true)", "guest.isConfirmed.Store(true)"}}},
	"mtu_discovery":      {ruleStall, []edit{{"gateway/path/mtu.go", "func (path *Path) CheckMTU() {", "func (path *Path) CheckMTU() {\n\treturn"}}},
	// A gateway accepts a conditional ticket whatever has become of its token.
	"access_digests": {ruleToken, []edit{{"cluster/feed/access.go", "return ErrAccessChanged", "continue"}}},
	// It also does so with records of any age.
	"partitions_access_age": {ruleOutage, []edit{{"cluster/feed/access.go", "return ErrAccessUnconfirmed", "return nil"}}},
	// A client does not notice that its heartbeat datagrams have stopped.
	"datagram_timeout": {ruleClientReset, []edit{{"../client/subscription.go", "heardAt+silenceThreshold-2*recheckDuration", "heardAt+time.Hour"}}},
	// A client asks for verdicts only over UDP.
	"tcp_verdict_queries": {ruleClientReset, []edit{{"../client/schedule.go", "min(schedule.unansweredCount, next.witnessCount)", "0"}}},
}

// TestCheckDetectsRemovedSafeguards runs a scenario on altered programs, and expects it to fail.
func TestCheckDetectsRemovedSafeguards(t *testing.T) {
	if !*removesSafeguards {
		t.Skip("needs -safeguards")
	}
	for name, removed := range safeguards {
		t.Run(name, func(t *testing.T) {
			allowParallelRun(t)
			prefix, _, _ := strings.Cut(name, "_")
			arguments := []string{"-test.run=^" + cmp.Or(testNames[prefix], "TestFleetKeepsPromises") + "$", "-extended", "-seed", fmt.Sprint(*seed)}
			if testNames[prefix] == "" || prefix == "published" {
				arguments = append(arguments, "-vms=12", "-clients=64")
			}
			directory := buildWithout(t, removed)
			command := exec.CommandContext(t.Context(), filepath.Join(directory, "promises.test"), arguments...)
			command.Env = append(os.Environ(), "OVGATE_TEST_BIN="+directory)
			output, _ := command.CombinedOutput()
			var summary string
			for line := range strings.Lines(string(output)) {
				if strings.Contains(line, " violations of ") {
					summary += line
				}
			}
			if !strings.Contains(summary, removed.rule) {
				t.Fatalf("the check found no violation of %q:\n%s", removed.rule, output)
			}
			t.Logf("the check found:\n%s", summary)
		})
	}
}

// TestSafeguardEditsApply keeps the edits current in the runs without -safeguards.
func TestSafeguardEditsApply(t *testing.T) {
	for _, removed := range safeguards {
		for _, change := range removed.edits {
			applyEdit(t, change)
		}
	}
}

// applyEdit returns the path of the edited file and its new content, and writes nothing.
func applyEdit(t *testing.T, change edit) (path, content string) {
	path = filepath.Join(harness.GetRepositoryRoot(t), "internal", change.file)
	original, err := os.ReadFile(path)
	if strings.Count(string(original), change.text) != 1 {
		t.Fatalf("%s does not contain %q exactly once: %v", path, change.text, err)
	}
	return path, strings.Replace(string(original), change.text, change.replacement, 1)
}

// buildWithout returns a directory with the programs and this package's test program, built without the safeguard.
func buildWithout(t *testing.T, removed safeguard) string {
	root, directory := harness.GetRepositoryRoot(t), t.TempDir()
	replacements := map[string]string{}
	for index, change := range removed.edits {
		path, content := applyEdit(t, change)
		replacements[path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err := errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	for pattern, verb := range map[string][]string{"./cmd/...": {"build"}, "./test/promises": {"test", "-c", "-vet=off"}} {
		build := exec.CommandContext(t.Context(), "go", append(verb, "-buildvcs=false", "-trimpath", "-overlay", overlayPath, "-o", directory+"/", pattern)...)
		build.Dir = root
		if _, err := harness.Run(build); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}
