package libvirt

import (
	"bytes"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// maxFallbackInterval bounds the backoff toward a gateway that does not acknowledge a fallback grant, such as an older one.
const maxFallbackInterval = time.Minute

// fallbackGrant keeps the previous host's offer usable for `virsh migrate --xml` after its revocation. It grants the VM
// to that offer's spare key, and the gateways release it only while this host does not confirm its location.
type fallbackGrant struct {
	vm     model.VMID
	signed *ovgatev1.Signed
	dueAt  time.Time
	// acknowledged is guarded by Manager.mutex.
	acknowledged map[model.IncarnationID]bool
}

// signFallbackGrant follows the write of the offer with content. A placement ends the previous offer's use.
func (d *domain) signFallbackGrant(spare *ovgatev1.Signed, content offerContent) (err error) {
	var fallback *fallbackGrant
	if previous, decodeErr := wire.DecodeGrant(spare); decodeErr == nil && previous.AssumeGeneration(model.Generation(content.generation)).Generation == model.Generation(content.generation) {
		fallback = &fallbackGrant{vm: content.vm, acknowledged: map[model.IncarnationID]bool{}}
		grant := model.Grant{VM: content.vm, Generation: model.Generation(content.generation), Epoch: content.epochs.Reserved, From: d.manager.Agent.Host().Name}
		if fallback.signed, err = d.manager.Credentials.SignGrantToKey(grant, pki.GetGrantKey(spare)); err != nil {
			return err
		}
	}
	d.manager.mutex.Lock()
	defer d.manager.mutex.Unlock()
	d.fallback = fallback
	return nil
}

// sendFallbackGrant repeats the fallback grant if that is due, and reports whether no live gateway lacks it.
func (d *domain) sendFallbackGrant(now time.Time) (isComplete bool) {
	if d.fallback == nil {
		return true
	}
	awaited := d.manager.Mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY)
	d.manager.mutex.Lock()
	awaited = slices.DeleteFunc(awaited, func(gateway *mesh.Peer) bool { return d.fallback.acknowledged[gateway.Incarnation] })
	d.manager.mutex.Unlock()
	if now.After(d.fallback.dueAt) {
		d.fallback.dueAt = now.Add(min(max(now.Sub(d.written.time), retryInterval), maxFallbackInterval))
		for _, gateway := range awaited {
			d.manager.Mesh.Send(gateway, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_FallbackGrant{FallbackGrant: d.fallback.signed}})
		}
	}
	return len(awaited) == 0
}

// HandleFallbackAck does not block.
func (manager *Manager) HandleFallbackAck(gateway model.IncarnationID, ack *ovgatev1.FallbackAck) {
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	for _, d := range manager.domains {
		if d.fallback != nil && bytes.Equal(d.fallback.vm[:], ack.GetVmId()) && bytes.Equal(d.fallback.signed.Signature, ack.GetSignature()) {
			d.fallback.acknowledged[gateway] = true
		}
	}
}

// ApplyFallbackGrant runs a refused VM under the grant that a gateway has released, if its guest is here and has arrived with that key.
func (manager *Manager) ApplyFallbackGrant(signed *ovgatev1.Signed) {
	released, _ := wire.DecodeGrant(signed) // No follower has the zero ID.
	follower := manager.Followers.GetFollower(released.VM)
	if follower == nil {
		return
	}
	run, state := follower.GetRecord().Domain, follower.GetState()
	if (state != qemu.StateRunning && state != qemu.StateSuspended) || !bytes.Equal(pki.GetGrantKey(signed), pki.GetGrantKey(run.GetSpareGrant())) {
		return
	}
	completed, err := pki.CompleteGrant(signed, run.GetSpareKeySeed(), manager.Agent.Host().Name)
	if err != nil {
		return // An older agent has written the record.
	}
	isApplied := false
	if err := manager.Agent.UpdateTable(func(table *placement.Table, now time.Time) error {
		grant, err := wire.DecodeGrant(completed)
		isApplied = err == nil && table.ApplyRequestedGrant(now, grant)
		return err
	}); err == nil && isApplied {
		manager.Logger.Info("a gateway has released the previous host's fallback grant", "vm", released.VM, "host", released.From, "epoch", released.Epoch)
	}
}
