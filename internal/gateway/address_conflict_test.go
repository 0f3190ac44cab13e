package gateway

import (
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestAddressConflictNeedsMostHostsOrAnotherRole(t *testing.T) {
	const hostCount = 4
	var witnesses conflictWitnesses
	for _, name := range []string{"a", "a", "a", "b"} {
		if witnesses.addWitness(ovgatev1.Role_ROLE_HOST, name, hostCount) {
			t.Fatalf("host %s made the conflict certain, expected it to need 3 of %d hosts", name, hostCount)
		}
	}
	if !witnesses.addWitness(ovgatev1.Role_ROLE_HOST, "c", hostCount) || !new(conflictWitnesses).addWitness(ovgatev1.Role_ROLE_GATEWAY, "g", hostCount) {
		t.Fatal("expected a third host, and also one gateway, to make the conflict certain")
	}
}
