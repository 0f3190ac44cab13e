package libvirt

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// revocationDelay follows the write of an offer. A gateway takes each new epoch for a resume, which must not disturb the recovery from a migration.
const revocationDelay = 30 * time.Second

// offerContent identifies what an offer says apart from its key.
type offerContent struct {
	processStart string
	vm           model.VMID
	mac          string
	generation   uint64
	epochs       qemu.Epochs
	// signatures are those of the registrations, verdicts and grants.
	signatures string
	// ingressPrefixes are separated by spaces.
	ingressPrefixes string
}

// writtenOffer is the last offer that this process has put into the metadata.
type writtenOffer struct {
	content offerContent
	keySeed []byte
	time    time.Time
}

// planOffer returns the offer that the metadata should have, without its grant and key.
func (d *domain) planOffer(follower *qemu.Follower) (*ovgatev1.DomainOffer, offerContent, error) {
	record, epochs := follower.GetRecord(), follower.PlanStandingOffer(d.isOfferDisclosed.Load())
	// The host that uses the offer takes itself for the destination.
	transfer, err := d.manager.Agent.NewOffer(record.Vm, epochs.Running+1, d.manager.Agent.Host())
	if err != nil {
		return nil, offerContent{}, err
	}
	transfer.ReservedEpoch = uint64(epochs.Reserved)
	if spare := record.Domain.SpareGrant; spare != nil && !record.Domain.SpareGrantRevoked {
		// This host may learn too late that it needs that grant, which then connects the next host to the recorded owner.
		transfer.Grants = append(transfer.Grants, spare)
	}
	signatures := [][]byte{transfer.SourceRegistration.Signature}
	for _, signed := range slices.Concat(transfer.Gateways.Registrations, transfer.Gateways.Verdicts, transfer.Grants) {
		signatures = append(signatures, signed.Signature)
	}
	slices.SortFunc(signatures, bytes.Compare)
	content := offerContent{processStart: record.ProcessStart, vm: follower.ID, generation: transfer.Generation, epochs: epochs, signatures: string(slices.Concat(signatures...))}
	content.mac = record.Process.Mac
	// A guest that keeps changing its address causes one write for each check.
	if mac := d.manager.Agent.GetGuestMAC(follower.ID); mac != nil && time.Since(d.written.time) >= checkInterval {
		content.mac = mac.String()
	}
	offer := &ovgatev1.DomainOffer{Transfer: transfer, RunId: record.Domain.RunId, ProcessStart: record.ProcessStart, Uuid: record.Domain.Uuid, Mac: content.mac}
	for _, prefix := range d.manager.Followers.ListIngressPrefixes() {
		offer.IngressPrefixes = append(offer.IngressPrefixes, prefix.String())
	}
	content.ingressPrefixes = strings.Join(offer.IngressPrefixes, " ")
	return offer, content, nil
}

// renewOffer replaces an offer that is missing, outdated or known to another host.
//
// libvirt changes no metadata during a migration. So after a write, only a migration with `--xml` uses an earlier offer, whose
// destination then asks for a grant. Only after the write may the follower withdraw it. The offer of a cancelled migration stays valid for an immediate retry.
func (d *domain) renewOffer(follower *qemu.Follower) error {
	if d.written.content.vm != follower.ID {
		d.manager.Agent.WaitForAcceptance(d.manager.ctx, follower.ID)
	}
	offer, content, err := d.planOffer(follower)
	if err != nil {
		return err
	}
	if content == d.written.content && bytes.Equal(d.description.offer.GetKeySeed(), d.written.keySeed) {
		hasFallback := d.sendFallbackGrant(time.Now())
		if err := follower.ApplySpareGrant(); err != nil || !hasFallback || time.Since(d.written.time) < revocationDelay {
			return err
		}
		return follower.RevokePreviousOffer()
	}
	client, err := d.manager.getClient()
	if err != nil {
		return err
	}
	// A write would wait for the job, and occupy one of the few calls that libvirt allows a client. The job of an
	// incoming migration is about to end, and a write that waits for it precedes the next migration.
	if follower.GetRecord().ReceivedOffer == nil {
		if err := d.requireNoJob(client); err != nil {
			return err
		}
	}
	if err := d.signOffer(offer, content); err != nil {
		return err
	}
	if err := d.manager.runJobCall(func(jobClient *golibvirt.Libvirt) error { return d.writeOffer(jobClient, offer) }); err != nil {
		return err
	}
	// A failed migration may leave the guest paused here and running on the destination.
	if current, err := readStatus(client, d.uuid); err != nil || !current.isSettled() {
		return err
	}
	if err := d.signFallbackGrant(follower.GetRecord().Domain.SpareGrant, content); err != nil {
		return err
	}
	if content.epochs.Running > model.Epoch(follower.GetRecord().ReservedEpoch) {
		d.isOfferDisclosed.Store(false)
	}
	d.written = writtenOffer{content: content, keySeed: offer.KeySeed, time: time.Now()}
	return follower.CommitStandingOffer(content.epochs, content.mac)
}

func (d *domain) signOffer(offer *ovgatev1.DomainOffer, content offerContent) (err error) {
	var grant model.Grant
	if err := d.manager.Agent.UpdateTable(func(table *placement.Table, _ time.Time) error {
		grant = table.NewGrant(content.vm, content.epochs.Reserved)
		return table.CheckDeparture("offer", content.vm)
	}); err != nil {
		return err
	}
	if offer.Grant, offer.KeySeed, err = d.manager.Credentials.SignKeyGrant(grant); err != nil {
		return err
	}
	grant.Epoch += placement.SpareEpochOffset
	offer.SpareGrant, offer.SpareKeySeed, err = d.manager.Credentials.SignKeyGrant(grant)
	return err
}

func (d *domain) writeOffer(client *golibvirt.Libvirt, offer *ovgatev1.DomainOffer) error {
	element, err := encodeOffer(offer)
	if err != nil {
		return err
	}
	d.isChanged.Store(true)
	if err := client.DomainSetMetadata(newReference(d.uuid), int32(golibvirt.DomainMetadataElement),
		golibvirt.OptString{element}, golibvirt.OptString{"ovgate"}, golibvirt.OptString{metadataNamespace}, golibvirt.DomainAffectLive); err != nil {
		return fmt.Errorf("write the offer to its metadata: %w", err)
	}
	return nil
}
