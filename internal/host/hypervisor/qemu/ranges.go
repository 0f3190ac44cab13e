package qemu

import (
	"errors"
	"net/netip"

	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/util/wait"
)

var errDeviceClosed = errors.New("the process has closed a TAP device that is still connected")

// SetGatewayAddresses makes the followers redirect addresses besides Config.IngressRanges, since a gateway
// keeps its lease when the ranges are replaced. isComplete is set once the agent knows every gateway.
func (set *Set) SetGatewayAddresses(addresses []netip.Addr, isComplete bool) {
	ranges := redirect.Ranges{Prefixes: set.IngressRanges, IsComplete: isComplete}.AddAddresses(addresses)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if ranges.Equal(set.ranges) {
		return
	}
	set.ranges = ranges
	for _, f := range set.byID {
		f.deviceSignal.Notify()
	}
}

// RecordRanges keeps record current until the Set's context ends.
func (set *Set) RecordRanges(record redirect.RangeRecord) {
	for isFailing, isRunning := false, true; isRunning; isRunning = wait.Sleep(set.ctx, chainCheckInterval) {
		err := record.WriteRanges(set.getRanges())
		if err != nil && !isFailing {
			set.Logger.Warn("libvirt's hook may not cover every gateway's address; retrying", "error", err)
		}
		isFailing = err != nil
	}
}

// MaintainHostChains keeps the chains of redirect.AddHostChains current until the Set's context ends. Further calls do nothing.
func (set *Set) MaintainHostChains() {
	set.hostChainsOnce.Do(func() {
		set.goroutines.Go(func() {
			for isFailing, isRunning := false, true; isRunning; isRunning = wait.Sleep(set.ctx, chainCheckInterval) {
				err := redirect.AddHostChains(set.getRanges())
				if err != nil && !isFailing {
					set.Logger.Warn("session packets of a hot-plugged interface may reach the bridge; retrying", "error", err)
				}
				isFailing = err != nil
			}
		})
	})
}

// ListIngressPrefixes returns what the followers redirect, which the caller must not modify.
func (set *Set) ListIngressPrefixes() []netip.Prefix { return set.getRanges().Prefixes }

func (set *Set) getRanges() redirect.Ranges {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.ranges
}

// updateRanges reports whether the filters have the ranges of the Set. Otherwise reconcileDevices replaces them.
func (f *Follower) updateRanges() bool {
	return f.runCommand(func() error {
		if len(f.link.ListInterfaces()) > 0 && !f.holdsDevices() {
			return errDeviceClosed
		}
		err := f.link.SetRanges(f.set.getRanges())
		f.isLinkIncomplete = f.isLinkIncomplete || err != nil
		return err
	}) == nil
}
