package libvirt

import (
	"errors"
	"fmt"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
)

const (
	// maxJobCallCount bounds the calls that wait for a domain's job, which takes 30 s if its QEMU hangs. libvirtd
	// serves five calls of a client at a time, and an arrival needs only calls that do not wait.
	maxJobCallCount = 3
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
	select {
	case d.manager.jobCalls <- struct{}{}:
		defer func() { <-d.manager.jobCalls }()
	default:
		return errJobUnknown
	}
	jobType, _, err := client.DomainGetJobStats(newReference(d.uuid), 0)
	if err != nil {
		return fmt.Errorf("read its job: %w", err)
	}
	if golibvirt.DomainJobType(jobType) != golibvirt.DomainJobNone {
		return errJobActive
	}
	return nil
}
