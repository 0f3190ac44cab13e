package mesh

import (
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// ConfirmVerdict reports whether each of the named hosts has shown that it has the verdict on
// incarnation. It sends the others the verdict, and asks for it in return.
func (mesh *Mesh) ConfirmVerdict(incarnation model.IncarnationID, hosts map[string]bool) bool {
	var missing []string
	mesh.mutex.RLock()
	for name := range hosts {
		if stored := mesh.verdicts[incarnation]; stored == nil || !stored.confirmedHosts[name] {
			missing = append(missing, name)
		}
	}
	mesh.mutex.RUnlock()
	for _, name := range missing {
		host := mesh.GetHost(name)
		mesh.sendVerdict(host, incarnation)
		mesh.Send(host, newVerdictQuery(incarnation))
	}
	return len(missing) == 0
}

func newVerdictQuery(subject model.IncarnationID) *ovgatev1.MeshMessage {
	return &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_VerdictQuery{VerdictQuery: &ovgatev1.VerdictQuery{Incarnation: uint64(subject)}}}
}

// recordConfirmation notes for ConfirmVerdict that sender has signed. Only control nodes need that.
func (mesh *Mesh) recordConfirmation(sender *Peer, signed *ovgatev1.Signed) {
	verdict := &ovgatev1.Verdict{}
	if mesh.credentials.Role != ovgatev1.Role_ROLE_CONTROL || sender.Role != ovgatev1.Role_ROLE_HOST || proto.Unmarshal(signed.GetPayload(), verdict) != nil {
		return
	}
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	if stored := mesh.verdicts[model.IncarnationID(verdict.Incarnation)]; stored != nil {
		if stored.confirmedHosts == nil {
			stored.confirmedHosts = map[string]bool{}
		}
		stored.confirmedHosts[sender.Name] = true
	}
}
