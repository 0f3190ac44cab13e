package libvirt

import (
	"errors"
	"fmt"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
)

const (
	// maxJobCallCount is the number of calls that libvirtd serves for a client at a time.
	maxJobCallCount = 5
	// hungMonitorTimeout is far above the duration of a monitor command.
	hungMonitorTimeout = time.Second
)

var (
	errJobActive = errors.New("a migration or another job of the domain is in progress")
	// errJobUnknown follows a query that was left out because it might wait.
	errJobUnknown = fmt.Errorf("the domain's job was not read: %w", errJobActive)
)

// requireIdleMonitor fails if the domain's monitor has been in use for maxDuration or longer. It does not wait.
func (d *domain) requireIdleMonitor(client *golibvirt.Libvirt, maxDuration time.Duration) error {
	state, _, durationMS, err := client.DomainGetControlInfo(newReference(d.uuid), 0)
	if err != nil {
		return fmt.Errorf("read the state of its monitor: %w", err)
	}
	if golibvirt.DomainControlState(state) != golibvirt.DomainControlOk && durationMS >= uint64(maxDuration.Milliseconds()) {
		return errJobUnknown
	}
	return nil
}

func (d *domain) requireNoJob(client *golibvirt.Libvirt) error {
	if err := d.requireIdleMonitor(client, 0); err != nil {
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
