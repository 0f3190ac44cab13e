package controlplane

import (
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

func (test webTest) waitForEcho(target string) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		_, err := test.Connect(target, 7, "echo")
		return err
	})
}

func TestRestoreUndoesAVMsDeletion(t *testing.T) {
	test := startWebTest(t)
	rollBack := test.takeBackup()
	sessions := []*client.Conn{test.OpenEchoSession("web", "gateway-0"), test.OpenEchoSession("web", "gateway-1")}
	test.RunOvgate("vm", "delete", "web")
	for _, session := range sessions {
		<-session.Done()
	}
	rollBack()
	test.waitForEcho("web")
	test.RequireMigration("web", 0)
	test.waitForEcho("web")
}
