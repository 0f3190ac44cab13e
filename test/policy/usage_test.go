package policy

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/test/harness"
)

type usageRow struct {
	Tenant         string
	SessionCount   int     `json:"session_count"`
	SessionHours   float64 `json:"session_hours"`
	BytesToGuests  int     `json:"bytes_to_guests"`
	BytesToClients int     `json:"bytes_to_clients"`
}

// echoSize is the size of a message of harness.CheckEcho, and digestSize that of an answer from port 9.
const echoSize, digestSize = 26, 65

// waitForUsage waits until the only row for token has the counts of expected, and returns its session time.
func (test policyTest) waitForUsage(token string, expected usageRow, flags ...string) (sessionTime time.Duration) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		output, err := test.runAs(token, append([]string{"usage", "--output=json"}, flags...)...)
		if err != nil {
			return err
		}
		rows := harness.DecodeRows[usageRow](test.t, output)
		if len(rows) == 1 {
			sessionTime, rows[0].SessionHours = time.Duration(rows[0].SessionHours*float64(time.Hour)), 0
		}
		if len(rows) != 1 || rows[0] != expected {
			return fmt.Errorf("the usage is %+v, expected %+v", rows, expected)
		}
		return nil
	})
	return sessionTime
}

func (test policyTest) uploadBytes(size int) {
	_, err := test.Connect("web-1", 9, strings.Repeat("x", size))
	requireSuccess(test.t, err)
}

func TestUsageCountsEachSessionOnce(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=2")
	test.RunOvgate("tenant", "create", "other")
	admin := test.createToken("", "--role=admin")
	test.expectResult("not_found", admin, "usage", "--tenant=other")
	test.expectResult("permission_denied", test.createToken(""), "usage")
	test.expectResult("invalid_argument", admin, "usage", "--since=yesterday")
	test.waitForUsage("", usageRow{Tenant: "other"}, "--tenant=other")
	// The simulator may have checked the new VM with a session.
	before := harness.DecodeRows[usageRow](t, test.RunOvgate("usage", "--tenant=demo", "--output=json"))[0]
	if before.BytesToGuests+before.BytesToClients != 0 {
		t.Fatalf("the usage before any payload is %+v", before)
	}

	startTime := time.Now()
	session := test.OpenEchoSession("web-1", "")
	openedAt := time.Now()
	test.uploadBytes(1 << 20)
	test.expectResult("connection_refused", "", "connect", "web-1", "1")
	holder := session.Info().Gateway
	test.RunOvgate("gateway", "drain", holder, "--transfer", "--wait")
	harness.RequireEcho(t, session)
	expected := usageRow{Tenant: "demo", SessionCount: before.SessionCount + 2, BytesToGuests: 1<<20 + 2*echoSize, BytesToClients: digestSize + 2*echoSize}
	test.waitForUsage(admin, expected, "--since=30d")

	// A gateway that exits stores its counts.
	minSessionTime := time.Since(openedAt)
	requireSuccess(t, session.Close())
	test.waitForSessionCount(0)
	test.RunSim("node", "stop", "gateways")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		for _, node := range test.ListNodes() {
			if node.Role == "gateway" && node.PID != 0 {
				return fmt.Errorf("%s still runs", node.Name)
			}
		}
		return nil
	})
	if sessionTime := test.waitForUsage(admin, expected); sessionTime < minSessionTime-10*time.Millisecond || sessionTime > 2*time.Since(startTime) {
		t.Errorf("the sessions count %s, expected %s to %s", sessionTime, minSessionTime, 2*time.Since(startTime))
	}
}

// readStoredUpload returns the most bytes to guests that any usage record of a backup has, and the time of its last complete collection.
func readStoredUpload(t *testing.T, path string) (size uint64, collectedUnix int64) {
	file, err := os.Open(path)
	requireSuccess(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	requireSuccess(t, err)
	for decoder := json.NewDecoder(content); decoder.More(); {
		var line struct{ Value []byte }
		requireSuccess(t, decoder.Decode(&line))
		record, totals := &ovgatev1.Record{}, &ovgatev1.UsageTotals{}
		if proto.Unmarshal(line.Value, record) == nil && proto.Unmarshal(record.GetUsageTotals(), totals) == nil {
			for _, row := range totals.Rows {
				size = max(size, row.BytesToGuests)
			}
			collectedUnix = max(collectedUnix, record.GetUsageIndex().GetCollectedUnix())
		}
	}
	return size, collectedUnix
}

// waitForStoredUpload returns the path of a backup for which readStoredUpload returns expectedSize.
func (test policyTest) waitForStoredUpload(expectedSize uint64) (path string, collectedUnix int64) {
	path = filepath.Join(test.t.TempDir(), "ovgate.backup")
	harness.WaitUntil(test.t, time.Minute, func() error {
		time.Sleep(500 * time.Millisecond)
		requireSuccess(test.t, os.RemoveAll(path))
		test.RunOvgate("backup", path)
		var size uint64
		if size, collectedUnix = readStoredUpload(test.t, path); size != expectedSize {
			return fmt.Errorf("the store has %d uploaded bytes, expected %d", size, expectedSize)
		}
		return nil
	})
	return path, collectedUnix
}

// The other control nodes, which may reach that gateway, skip their turn after a complete collection.
func TestCollectionWithoutAGatewayIsNotComplete(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=2")
	test.RunOvgate("gateway", "drain", "gateway-1")
	test.RunSim("fault", "partition", "gateway-1", "controls")
	test.uploadBytes(1000)
	uploadedUnix := time.Now().Unix()
	if _, collectedUnix := test.waitForStoredUpload(1000); collectedUnix > uploadedUnix+1 {
		t.Errorf("a collection %d s after the partition counts as complete", collectedUnix-uploadedUnix)
	}
}

func TestUsageAndPolicyOutlastAKillAndARestore(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=1")
	token := test.createToken("", "--allow=web-1:7")
	test.RunOvgate("tenant", "update", "demo", "--max-sessions=1")
	before := harness.DecodeRows[usageRow](t, test.RunOvgate("usage", "--output=json"))[0]
	test.uploadBytes(1000)
	expected := usageRow{Tenant: "demo", SessionCount: before.SessionCount + 1, BytesToGuests: 1000, BytesToClients: digestSize}
	test.waitForUsage("", expected)

	path, _ := test.waitForStoredUpload(1000)
	test.RunSim("node", "kill", "gateway-0", "control-0")
	requireSuccess(t, os.RemoveAll(test.GetNode("control-0").DataDirectory))
	_, err := harness.Run(test.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"restore", path}, test.ListNodeFlags("control-0")...)...))
	requireSuccess(t, err)
	test.RunSim("node", "start", "control-0")
	test.RunOvgate("confirm-restore", "--force")
	test.RunSim("node", "start", "gateway-0")

	test.waitForUsage("", expected)
	test.expectResult("permission_denied", token, "connect", "web-1", "9")
	test.openSessionAs(token)
	test.expectResult("resource_exhausted", token, "connect", "web-1", "7", "--connect-timeout=2s")
}

func TestUsageOutlastsAGatewaysEndInAnOutage(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=1")
	before := harness.DecodeRows[usageRow](t, test.RunOvgate("usage", "--output=json"))[0]
	session := test.OpenEchoSession("web-1", "")
	test.RunSim("node", "kill", "control-0")
	harness.RequireEcho(t, session)
	requireSuccess(t, session.Close())
	waitForFileCount := func(expected int) {
		harness.WaitUntil(t, time.Minute, func() error {
			paths, err := filepath.Glob(filepath.Join(test.Directory, "credentials", "nodes", "gateway-0", "usage-*"))
			if len(paths) != expected {
				return fmt.Errorf("the gateway has the files %q, expected %d", paths, expected)
			}
			return err
		})
	}
	test.RunSim("node", "stop", "gateway-0")
	waitForFileCount(1)
	test.RunSim("node", "kill", "gateway-0")
	test.RunSim("node", "start", "control-0")
	test.RunSim("node", "start", "gateway-0")
	waitForFileCount(0)
	test.waitForUsage("", usageRow{Tenant: "demo", SessionCount: before.SessionCount + 1, BytesToGuests: 2 * echoSize, BytesToClients: 2 * echoSize})
}
