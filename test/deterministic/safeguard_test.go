package deterministic

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

var removesSafeguards = flag.Bool("safeguards", false, "run TestSimulationDetectsRemovedSafeguards, which builds the simulation once for each safeguard")

const (
	fencePath     = "host/datapath/conntrack/fence.go"
	inquiryPath   = "host/datapath/conntrack/inquiry.go"
	exchangePath  = "gateway/transfer/exchange.go"
	tombstonePath = "gateway/transfer/tombstone.go"
	failoverPath  = "host/datapath/conntrack/failover.go"
)

// safeguards maps a name to a file under internal/, the safeguard's text, and its replacement.
var safeguards = map[string][3]string{
	"epoch comparison":             {"model/location.go", "return location.Epoch > other.Epoch", "return location.Epoch != 0"},
	"deletion is final":            {"model/location.go", "case other.State == StateDeleted:", "case other.State == StateDeleted && location.Epoch == 0:"},
	"directory's epoch rule":       {"control/directory/ownership.go", "previous := stored", "previous := stored; previous.Location.Epoch = 0"},
	"ownership":                    {"model/ownership.go", "case !isOwner, ", "case !isOwner && false, "},
	"exact epoch":                  {"model/ownership.go", " && !claim.IsUnconfirmed", ""},
	"offer's epoch":                {"host/placement/table.go", "cmp.Or(expectedEpoch, record.offeredEpoch)", "expectedEpoch"},
	"conditional cleanup":          {"host/placement/table.go", "record.isMigrating() && record.eventEpoch == epoch {", "record.role != RoleNone {"},
	"forwarding loop":              {"host/placement/route.go", "case epoch < record.location.Epoch:", "case record.role != RoleNone:"},
	"stale acknowledgment":         {"host/placement/answer.go", "case !record.location.Supersedes(answer.Location):", "case true:"},
	"majority of hosts":            {"cluster/liveness/quorum.go", "votes.hosts.isMajority()", "votes.hosts.isAtLeastHalf()"},
	"support of the hosts":         {"cluster/liveness/quorum.go", " && votes.supportsHostMajority()", ""},
	"a host's objection":           {"cluster/liveness/suspicion.go", "if answer.IsObjection {", "if false {"},
	"witness's own silence":        {"cluster/liveness/suspicion.go", "answer.Silence -= found.silentSince", "answer.Silence += found.silentSince"},
	"confirmation expiry":          {"cluster/liveness/suspicion.go", "now-askedAt <= ConfirmationLifetime", "now-askedAt <= time.Hour"},
	"frozen observer":              {"cluster/liveness/clock.go", "min(max(0, now-clock.lastAdvance), clock.maxStep)", "max(0, now-clock.lastAdvance)"},
	"silence queries":              {"cluster/liveness/monitor.go", "isGateway && monitor.knowsAllHosts", "isGateway && !monitor.knowsAllHosts"},
	"quarantine":                   {"control/directory/janitor.go", "age >= janitor.quarantine &&", "age >= janitor.quarantine/2 &&"},
	"address is held":              {"control/directory/leases.go", "if !gateway.Released {", "if gateway.Verdict == nil {"},
	"unverified entries":           {"host/datapath/conntrack/reset.go", "isVerified := value.flags&flagUnverified == 0", "isVerified := true"},
	"tickle SYN":                   {"host/datapath/conntrack/reset.go", "IsSYN: isSYN}", "IsSYN: false}"},
	"fence":                        {fencePath, "isAdmitted = present.isVerified && sender == present.holder", "isAdmitted = present.isVerified"},
	"foreign address":              {fencePath, "isAdmitted = !isForeign", "isAdmitted = true"},
	"unverified fence":             {fencePath, "added.isVerified = false", ""},
	"order of terms":               {fencePath, "claim.Term < present.term || ", ""},
	"claim's epoch":                {fencePath, "claimEpoch != runningEpoch", "false"},
	"terms of one session":         {fencePath, "isFenced && present.session == claim.Session", "isFenced"},
	"claim's connection":           {fencePath, "value.isDead() || isOtherConnection", "value.isDead() || isOtherConnection && false"},
	"SYN on a held port":           {fencePath, "case !isTracked || value.isDead():", "case !isTracked || true:"},
	"SYN clears the fence":         {fencePath, "delete(table.fences, key)", ""},
	"route to the holder":          {fencePath, "return 0, isFenced", "return present.holder, isFenced"},
	"fence in a handoff":           {"host/datapath/conntrack/conntrack.go", "buffer = appendFence(buffer, key, value)", "_, _ = key, value"},
	"inquiry before a reset":       {"host/datapath/conntrack/reset.go", "!table.mayReset(key, evidence)", "false"},
	"gap in the history":           {inquiryPath, "isFenced || value.hasFullHistory", "true"},
	"waiting successor":            {inquiryPath, "evidence.ListClaimants(key)", "nil"},
	"denied fence":                 {"host/datapath/conntrack/reset.go", "!value.isOrphan() && ", ""},
	"irrevocable commit":           {exchangePath, "r != nil && r.state == Frozen {", "r != nil && (r.state == Frozen || r.state == Committed) {"},
	"attempt of an answer":         {exchangePath, "r.state == state && r.current == asked", "r.state == state && r.current.peer == asked.peer"},
	"tombstone's port":             {exchangePath, "r.reply(asked, Message{Kind: KindHeld, Term: r.Term})", "r.reply(asked, Message{Kind: KindAbsent})"},
	"search before a reset":        {tombstonePath, "if len(r.search.awaited) == 0 {", "if true {"},
	"first gateway's reset":        {exchangePath, "isOrigin := key.Gateway == table.Address", "isOrigin := false"},
	"news of a search":             {exchangePath, "r.state == Tombstone && message.Term > r.Term", "false"},
	"verdict before a failover":    {failoverPath, "case !hasVerdict(present.holder):", "case false:"},
	"failover of a verified fence": {failoverPath, "!record.IsComplete() || !table.fences[key].isVerified", "!record.IsComplete()"},
	"coverage of a failover":       {failoverPath, "if !isCovered {", "if !isCovered && false {"},
	"postponed reset":              {"host/datapath/conntrack/reset.go", "table.findFailoverRecord(key) != nil || ", ""},
	"postponed tombstone":          {fencePath, "claim.IsOrphan && claimant", "false && claimant"},
	"order of drains":              {"cluster/feed/drain.go", "return latestTime != 0 &&", "return latestTime < 0 &&"},
	"adoption of a drain":          {"control/directory/drains.go", "decidedAt <= restoredAt {", "decidedAt >= 0 {"},
	"restored deadline":            {"control/directory/restore.go", "Transfer: drain.Transfer, DecidedUnixUs:", "Transfer: drain.Transfer, DeadlineUnixMs: drain.DeadlineUnixMs, DecidedUnixUs:"},
}

var violationPattern = regexp.MustCompile(`seed \d+ violates an invariant.*`)

func TestSafeguardTextsExist(t *testing.T) {
	for name, safeguard := range safeguards {
		t.Run(name, func(t *testing.T) { readSafeguardFile(t, safeguard) })
	}
}

// readSafeguardFile fails the test unless the file contains the safeguard's text.
func readSafeguardFile(t *testing.T, safeguard [3]string) (path, content string) {
	path = filepath.Join(harness.GetRepositoryRoot(t), "internal", safeguard[0])
	original, err := os.ReadFile(path)
	if !strings.Contains(string(original), safeguard[1]) {
		t.Fatalf("%s does not contain %q: %v", path, safeguard[1], err)
	}
	return path, string(original)
}

func TestSimulationDetectsRemovedSafeguards(t *testing.T) {
	if !*removesSafeguards {
		t.Skip("needs -safeguards")
	}
	for name, safeguard := range safeguards {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			originalPath, original := readSafeguardFile(t, safeguard)
			alteredPath, overlayPath := filepath.Join(t.TempDir(), "altered.go"), filepath.Join(t.TempDir(), "overlay.json")
			overlay, err := json.Marshal(map[string]map[string]string{"Replace": {originalPath: alteredPath}})
			altered := strings.ReplaceAll(original, safeguard[1], safeguard[2])
			if err := errors.Join(err, os.WriteFile(alteredPath, []byte(altered), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
				t.Fatal(err)
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", "^Test(Simulation|Transfers|Failovers|Partitions|DrainsThroughRestores|WitnessFaultsCauseNoVerdict)$", ".").CombinedOutput()
			violations := violationPattern.FindAll(output, -1)
			if len(violations) == 0 {
				t.Fatalf("the simulation found no violation:\n%s", output)
			}
			t.Logf("%d seeds fail; %s", len(violations), violations[0])
		})
	}
}
