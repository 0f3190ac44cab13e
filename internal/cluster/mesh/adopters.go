package mesh

import (
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// ListAdopters returns the gateways that can adopt sessions, in ascending order. The result is not nil.
func (mesh *Mesh) ListAdopters() []model.IncarnationID {
	adopters := []model.IncarnationID{}
	for _, gateway := range mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		if gateway.Registration.AdoptsSessions {
			adopters = append(adopters, gateway.Incarnation)
		}
	}
	slices.Sort(adopters)
	return adopters
}

// DoControlsRetainAddresses reports whether no control node would release the address of a transferred session.
func (mesh *Mesh) DoControlsRetainAddresses() bool {
	return !slices.ContainsFunc(mesh.ListPeers(ovgatev1.Role_ROLE_CONTROL), func(control *Peer) bool { return !control.Registration.RetainsForeignAddresses })
}

// IsKnown reports whether the incarnation id is a peer or has a verdict.
func (mesh *Mesh) IsKnown(id model.IncarnationID) bool {
	return mesh.GetPeer(id) != nil || mesh.GetVerdict(id) != nil
}
