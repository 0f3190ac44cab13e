package store_test

import (
	"encoding/binary"
	"os"
	"os/exec"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// docs/known-issues.md has this bug, so the child is expected to panic. A test that forks is not parallel.
func TestKnownBugCompactionPanicsAtADamagedKey(t *testing.T) {
	const childVariable = "OVGATE_TEST_STORE_DAMAGED_KEY"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		if output, err := child.CombinedOutput(); !strings.Contains(string(output), "panic: invalid separator in bucket key") {
			t.Fatalf("the child ended with %v, expected a panic; if the bug is fixed, update the known issues\n%s", err, output)
		}
		return
	}
	c := newFilledCluster(t, 1)
	const damagedRevision = 42
	keyPrefix := append(binary.BigEndian.AppendUint64(nil, damagedRevision), '_')
	damageFile(t, c.findFile(0, databasePattern), func(content []byte) {
		for _, offset := range listOffsets(content, keyPrefix) {
			content[offset+len(keyPrefix)-1] = 0
		}
	})
	_, err := c.store(0).Client().Compact(t.Context(), 2*damagedRevision, clientv3.WithCompactPhysical())
	requireSuccess(t, err)
}
