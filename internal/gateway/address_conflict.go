package gateway

import (
	"fmt"
	"sync"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
)

// conflictWitnesses holds the hosts that hear another gateway with this incarnation's ingress address.
type conflictWitnesses struct {
	mutex sync.Mutex
	hosts map[string]bool
}

// addWitness reports whether the conflict is certain. A host is trusted only with its own VMs, so it
// takes a gateway, a control node or a majority of the hosts.
func (witnesses *conflictWitnesses) addWitness(role ovgatev1.Role, name string, hostCount int) bool {
	if role != ovgatev1.Role_ROLE_HOST {
		return true
	}
	witnesses.mutex.Lock()
	defer witnesses.mutex.Unlock()
	if witnesses.hosts == nil {
		witnesses.hosts = map[string]bool{}
	}
	witnesses.hosts[name] = true
	return len(witnesses.hosts) > hostCount/2
}

// handleAddressConflict ends an incarnation without sessions. The next one leases another address,
// since this one then is in quarantine. A witness repeats its message, so none counts before the
// snapshot has listed the hosts.
func (inc *incarnation) handleAddressConflict(witness *mesh.Peer) {
	if status := inc.gate.getStatus(); !status.isReady || status.sessionCount > 0 {
		return
	}
	if inc.peers.conflictWitnesses.addWitness(witness.Role, witness.Name, len(inc.mesh.ListPeers(ovgatev1.Role_ROLE_HOST))) {
		inc.end(fmt.Errorf("%s hears another gateway with its ingress address", witness.Name))
	}
}
