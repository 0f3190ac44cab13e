package controlplane

import (
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func TestTenantFlagLimitsAnOperatorsDeletions(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("tenant", "create", "beta")
	test.RunOvgate("token", "create", "--tenant", "beta", "--user", "alice")
	tokenName := harness.DecodeRows[struct{ Name string }](t, test.RunOvgate("token", "list", "--tenant", "beta", "--output", "json"))[0].Name
	t.Run("token", func(t *testing.T) {
		subtest := webTest{Cluster: test.WithTest(t), t: t}
		subtest.requireRefusal("not_found", "token", "delete", tokenName, "--tenant", "demo")
		subtest.RunOvgate("token", "delete", tokenName, "--tenant", "beta")
	})

	id, unknownID := test.ListVMs()[0].ID, strings.Repeat("f", 32)
	for _, argument := range []string{id, strings.ToUpper(id)} {
		test.requireRefusal("does not belong to tenant", "vm", "report-lost", argument, "--tenant", "beta")
	}
	if output := test.RunOvgate("vm", "report-lost", unknownID, id, "--tenant", "demo"); !strings.Contains(output, "deleted 1 of 2") {
		t.Errorf("the output is %q, expected the deletion of one VM", output)
	}
}
