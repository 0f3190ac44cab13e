package mesh

import ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"

// RemoveUnlistedControls forgets the silent control nodes that a current feed does not name, such as
// the members from before a restore. They would count in verdict quorums.
func (mesh *Mesh) RemoveUnlistedControls(listedNames map[string]bool) {
	for _, peer := range mesh.ListPeers(ovgatev1.Role_ROLE_CONTROL) {
		if !listedNames[peer.Name] && !mesh.IsHeard(peer) {
			mesh.RemovePeer(peer.Incarnation)
		}
	}
}
