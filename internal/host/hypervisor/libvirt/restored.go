package libvirt

import (
	"errors"

	golibvirt "github.com/digitalocean/go-libvirt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// classifyPause completes the description of a guest that is "paused (migrating)". libvirt says that of both
// ends of a migration, also of one that has failed, and of a saved guest that was restored without a resume.
func (d *domain) classifyPause(described *description) error {
	if described.status != (status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedMigration)}) {
		return nil
	}
	var record *ovgatev1.QEMURecord
	if follower := d.follower.Load(); follower != nil && follower.GetRecord().ProcessStart == described.processStart {
		record = follower.GetRecord()
	}
	hasOffer := described.offer != nil && d.endedRunProcess != described.processStart
	switch {
	case record.GetDomain().GetRestoredPaused():
		described.markRestoredPaused()
		return nil
	case record != nil && record.ReceivedOffer == nil, hasOffer && described.offer.ProcessStart == described.processStart:
		return nil // The guest has settled in this process before, so it is leaving.
	}
	isArrival := record != nil || (hasOffer && described.offer.Transfer.Source.GetName() != d.manager.Agent.Host().Name)
	isIdle, err := d.isIdle(described.status)
	if isArrival && errors.Is(err, errJobUnknown) {
		described.isUnclassified = true
		return nil
	}
	if err != nil || !isIdle {
		return err
	}
	if isArrival {
		described.isIdleArrival = true
		return nil
	}
	// The offer is that of the run which the save has ended.
	described.offer, d.endedRunProcess = nil, described.processStart
	described.markRestoredPaused()
	return nil
}

func (described *description) markRestoredPaused() {
	described.isRestoredPaused, described.reason = true, int32(golibvirt.DomainPausedUser)
}

// isIdle reports whether the domain has the expected status without a job.
func (d *domain) isIdle(expected status) (bool, error) {
	client, err := d.manager.getClient()
	if err != nil {
		return false, err
	}
	err = d.requireNoJob(client)
	// libvirt refuses the query during an incoming migration. An event follows the end of that job.
	if _, isRefusal := errors.AsType[golibvirt.Error](err); isRefusal || (errors.Is(err, errJobActive) && !errors.Is(err, errJobUnknown)) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	current, err := readStatus(client, d.uuid)
	return current == expected, err
}
