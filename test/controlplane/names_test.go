package controlplane

import (
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func TestPublishedNameStaysInItsTenantsDomain(t *testing.T) {
	test := startWebTest(t, "--publish")
	for tenant, services := range map[string][]string{"corp": {"web.ACME", "web.eu"}, "acme.corp": {"web"}, "Corp": {"db"}} {
		test.RunOvgate("tenant", "create", tenant)
		test.RunOvgate("overlay", "create", "net", "--tenant", tenant, "--cidr=10.1.0.0/24")
		for _, name := range services {
			test.RunOvgate("service", "create", name, "--tenant", tenant, "--overlay=net", "--port=7")
		}
	}
	test.requireRefusal("domain of another tenant", "service", "publish", "web.ACME", "--tenant=corp")
	test.RunOvgate("service", "publish", "web", "--tenant=acme.corp")
	test.RunOvgate("service", "publish", "web.eu", "--tenant=corp")
	test.requireRefusal("domain of another tenant", "service", "publish", "db", "--tenant=Corp")
	for _, name := range []string{"eu.corp", "CORP"} {
		test.requireRefusal("has published", "tenant", "create", name)
	}
}

func TestVMNamesDifferInMoreThanCase(t *testing.T) {
	test := startWebTest(t)
	test.RunSim("vm", "create", "Box")
	if _, err := harness.Run(test.NewSimCommand("vm", "create", "box")); err == nil || !strings.Contains(err.Error(), `VM "Box" already exists`) {
		t.Errorf("the creation of box ended with %v, expected a refusal", err)
	}
	// OpenSSH passes host names in lower case.
	if greeting, err := test.Connect("box", 79, ""); !strings.HasPrefix(greeting, "Box demo ") {
		t.Errorf("the greeting is %q with error %v, expected that of Box", greeting, err)
	}
}
