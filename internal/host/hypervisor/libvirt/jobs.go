package libvirt

import (
	"errors"
	"fmt"

	golibvirt "github.com/digitalocean/go-libvirt"
)

// maxJobCallCount is the number of calls that libvirtd serves for a client at a time.
const maxJobCallCount = 5

var (
	errJobActive = errors.New("a migration or another job of the domain is in progress")
	// errJobUnknown follows a query that was left out because it might wait.
	errJobUnknown = fmt.Errorf("the domain's job was not read: %w", errJobActive)
)

// requireIdleMonitor fails if the domain's monitor is in use. It does not wait.
func (d *domain) requireIdleMonitor(client *golibvirt.Libvirt) error {
	state, _, _, err := client.DomainGetControlInfo(newReference(d.uuid), 0)
	if err != nil {
		return fmt.Errorf("read the state of its monitor: %w", err)
	}
	if golibvirt.DomainControlState(state) != golibvirt.DomainControlOk {
		return errJobUnknown
	}
	return nil
}

func (d *domain) requireNoJob(client *golibvirt.Libvirt) error {
	if err := d.requireIdleMonitor(client); err != nil {
		return err
	}
	return d.manager.runJobCall(func(jobClient *golibvirt.Libvirt) error {
		jobType, _, err := jobClient.DomainGetJobStats(newReference(d.uuid), 0)
		if err != nil {
			return fmt.Errorf("read its job: %w", err)
		}
		if golibvirt.DomainJobType(jobType) != golibvirt.DomainJobNone {
			return errJobActive
		}
		return nil
	})
}

// runJobCall runs call, which may wait for as long as a QEMU process hangs. It returns errJobUnknown if call would wait for other domains.
func (manager *Manager) runJobCall(call func(jobClient *golibvirt.Libvirt) error) error {
	opened, err := manager.getConnection()
	if err != nil {
		return err
	}
	select {
	case manager.jobCalls <- struct{}{}:
		defer func() { <-manager.jobCalls }()
		return call(opened.jobClient)
	default:
		return errJobUnknown
	}
}
