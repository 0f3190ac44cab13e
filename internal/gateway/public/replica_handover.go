package public

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

// In an upgrade in place, the new process gets the lists that the old one keeps as a backup. Both then act on them.

// ExportReplicas returns the lists for successor, which takes this incarnation's rank among each gateway's backups.
// With isFinal, the Server confirms no further connection.
func (server *Server) ExportReplicas(successor model.IncarnationID, isFinal bool) (replicas []*ovgatev1.ReplacementReplica) {
	server.protectedMutex.Lock()
	defer server.protectedMutex.Unlock()
	server.areReplicasFinal = isFinal
	now := server.config.GetTime()
	for id, protected := range server.protected {
		exported := &ovgatev1.ReplacementReplica{
			Incarnation: uint64(id), Name: protected.peer.Name, PublicAddress: protected.address.String(),
			Tuples: appendTuples(appendTuples(nil, protected.connections), protected.previous), Backups: slices.Clone(protected.backups),
			HasVerdict: protected.hasVerdict, VerdictAgeMs: uint64((now - protected.updatedAt).Milliseconds()), IsSuperseded: protected.isSuperseded,
			SuccessorRemainingMs: uint64(max(0, protected.successorExpiry-now).Milliseconds()),
		}
		if index := slices.Index(exported.Backups, server.config.Registration.Incarnation); index >= 0 {
			exported.Backups[index] = uint64(successor)
		}
		if protected.isDead {
			protected.resetter.mutex.Lock()
			exported.Tuples = appendTuples(exported.Tuples, protected.resetter.connections)
			protected.resetter.mutex.Unlock()
		}
		replicas = append(replicas, exported)
	}
	return replicas
}

func appendTuples(encoded []byte, tuples map[tuple]struct{}) []byte {
	for t := range tuples {
		encoded = append(encoded, t[:]...)
	}
	return encoded
}

// ImportReplica adds a result of the predecessor's ExportReplicas to what the Server has. A live gateway's own snapshot replaces it.
func (server *Server) ImportReplica(imported *ovgatev1.ReplacementReplica) error {
	address, _ := netip.ParseAddr(imported.PublicAddress)
	if !address.Is4() || len(imported.Tuples)%len(tuple{}) != 0 {
		return fmt.Errorf("the list of gateway %s has address %q and %d bytes, expected an IPv4 address and whole tuples", imported.Name, imported.PublicAddress, len(imported.Tuples))
	}
	server.protectedMutex.Lock()
	defer server.protectedMutex.Unlock()
	id, now := model.IncarnationID(imported.Incarnation), server.config.GetTime()
	protected := server.protected[id]
	if protected == nil {
		// The mesh has no peer for a dead gateway.
		peer := &mesh.Peer{Incarnation: id, Name: imported.Name, Registration: &ovgatev1.Registration{PublicAddress: imported.PublicAddress}}
		protected = &protectedGateway{peer: peer, address: address}
		server.protected[id] = protected
	}
	if protected.previous == nil {
		protected.previous = map[tuple]struct{}{}
	}
	for encoded := range slices.Chunk(imported.Tuples, len(tuple{})) {
		protected.previous[tuple(encoded)] = struct{}{}
	}
	if protected.isDead {
		// The resetter ends with its empty list, and the next review starts one for both lists.
		protected.resetter.mutex.Lock()
		maps.Copy(protected.previous, protected.resetter.connections)
		clear(protected.resetter.connections)
		protected.resetter.mutex.Unlock()
		protected.isDead, protected.resetter = false, nil
	}
	if protected.stream == 0 {
		protected.backups = imported.Backups
	}
	if !protected.hasVerdict {
		if protected.hasVerdict, protected.updatedAt = imported.HasVerdict, now; imported.HasVerdict {
			protected.updatedAt -= time.Duration(imported.VerdictAgeMs) * time.Millisecond
		}
	}
	protected.isSuperseded = protected.isSuperseded || imported.IsSuperseded
	protected.successorExpiry = max(protected.successorExpiry, now+time.Duration(imported.SuccessorRemainingMs)*time.Millisecond)
	return nil
}
