package datapath

import (
	"context"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/host/datapath/fastpath"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// leaseDuration bounds the time for which the kernel carries packets for a frozen agent. It is below the time to a verdict.
	leaseDuration         = time.Second
	leaseRenewalInterval  = 250 * time.Millisecond
	renewalsPerRouteCheck = 8
)

// fastPath is the Plane's use of Config.FastPath.
type fastPath struct {
	*fastpath.Path
	// clockOrigin is the value of fastpath.ReadClock at uptime 0.
	clockOrigin time.Duration
	// renewalCount and routedAddresses belong to renewFastPath.
	renewalCount    int
	routedAddresses map[netip.Addr]bool

	// mutex guards the following fields, and orders the changes of the lease. It is the last in the lock order.
	mutex    sync.Mutex
	hasLease bool
	// retiredPorts wait for the next renewal, since closing one takes tens of milliseconds.
	retiredPorts []*fastpath.Port
}

// bypass is an attachment's part of the fast path. Attachment.mutex guards it.
type bypass struct {
	// device is the last one for which a port was opened. If that has failed, port and flows are nil.
	device *tap.Device
	port   *fastpath.Port
	flows  map[model.ConnectionKey]*flow
	// The other fields are inputs of getRouteLocked, as of the last renewal.
	bypassConditions
	// routedGateways has each gateway of a flow, and the result of Path.IsRouted for it.
	routedGateways map[model.IncarnationID]bool
}

type bypassConditions struct {
	isAllowed bool
	guestMAC  [6]byte
}

// isRouted also asks the next renewal for the answer.
func (b *bypass) isRouted(gateway model.IncarnationID) bool {
	isRouted, isKnown := b.routedGateways[gateway]
	if !isKnown {
		b.routedGateways[gateway] = false
	}
	return isRouted
}

func (plane *Plane) runFastPath(ctx context.Context) {
	for plane.FastPath != nil && wait.Sleep(ctx, leaseRenewalInterval) {
		plane.renewFastPath()
	}
}

// renewFastPath renews the lease, and opens and closes the ports of the attachments that have come and gone.
func (plane *Plane) renewFastPath() {
	if plane.fastPath.renewalCount++; plane.fastPath.renewalCount%renewalsPerRouteCheck == 1 {
		plane.fastPath.routedAddresses = map[netip.Addr]bool{}
	}
	attachments := plane.ListAttachments()
	for _, attached := range attachments {
		attached.renewBypass()
	}
	plane.renewLease()
	plane.metrics.countFastPathTraffic(plane.fastPath.TakeTraffic())
	plane.closeRetiredPorts()
	for _, attached := range attachments {
		attached.openBypass()
	}
}

// CloseFastPath follows the return of Run and the disconnection of every attachment.
func (plane *Plane) CloseFastPath() error {
	if plane.FastPath == nil {
		return nil
	}
	plane.endLease()
	plane.closeRetiredPorts()
	return plane.FastPath.Close()
}

// checkRoute is Path.IsRouted with a cache.
func (path *fastPath) checkRoute(gateway netip.Addr) bool {
	isRouted, isKnown := path.routedAddresses[gateway]
	if !isKnown {
		isRouted = path.IsRouted(gateway)
		path.routedAddresses[gateway] = isRouted
	}
	return isRouted
}

// renewLease does nothing in the lossPeriod of all guests, in which the agent copies every segment.
func (plane *Plane) renewLease() {
	plane.fastPath.mutex.Lock()
	defer plane.fastPath.mutex.Unlock()
	if plane.getUptime() >= time.Duration(plane.lossUntil.Load()) {
		plane.fastPath.SetLease(leaseDuration)
		plane.fastPath.hasLease = true
	}
}

// endLease follows each change of Plane.lossUntil.
func (plane *Plane) endLease() {
	if plane.FastPath == nil {
		return
	}
	plane.fastPath.mutex.Lock()
	defer plane.fastPath.mutex.Unlock()
	if plane.fastPath.hasLease {
		plane.fastPath.SetLease(0)
		plane.fastPath.hasLease = false
	}
}

// updateAllFlows calls updateLocked for each attachment, under its mutex.
func (plane *Plane) updateAllFlows(updateLocked func(*Attachment)) {
	if plane.FastPath == nil {
		return
	}
	for _, attached := range plane.ListAttachments() {
		attached.mutex.Lock()
		updateLocked(attached)
		attached.mutex.Unlock()
	}
}

func (plane *Plane) closeRetiredPorts() {
	plane.fastPath.mutex.Lock()
	ports := plane.fastPath.retiredPorts
	plane.fastPath.retiredPorts = nil
	plane.fastPath.mutex.Unlock()
	for _, port := range ports {
		if err := port.Close(); err != nil {
			plane.Logger.Warn("fast path's port not closed", "error", err)
		}
	}
}

func (plane *Plane) retirePort(port *fastpath.Port) {
	plane.fastPath.mutex.Lock()
	defer plane.fastPath.mutex.Unlock()
	plane.fastPath.retiredPorts = append(plane.fastPath.retiredPorts, port)
}

// renewBypass reviews the flows after a change that no event reports.
func (attached *Attachment) renewBypass() {
	attached.rateLimits.removeExpired(attached.plane.getUptime())
	attached.mutex.Lock()
	port, device, previousGateways := attached.bypass.port, attached.bypass.device, maps.Clone(attached.bypass.routedGateways)
	attached.mutex.Unlock()
	if port == nil {
		return
	}
	conditions, gateways := bypassConditions{device.AllowsBypass(), device.GetGuestMAC()}, map[model.IncarnationID]bool{}
	for id := range previousGateways {
		if gateway := attached.plane.Mesh.GetPeer(id); gateway != nil {
			gateways[id] = attached.plane.fastPath.checkRoute(gateway.GetDataEndpoint(0).Addr())
		}
	}
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	if b := &attached.bypass; b.port == port && (conditions != b.bypassConditions || !maps.Equal(gateways, previousGateways)) {
		b.bypassConditions, b.routedGateways = conditions, gateways
		attached.reviewFlowsLocked()
	}
}

// openBypass tries once for each device.
func (attached *Attachment) openBypass() {
	attached.deliveryMutex.Lock()
	attached.mutex.Lock()
	device, isTAP := attached.device.(tapDevice)
	isNew := isTAP && device.Device != attached.bypass.device
	attached.mutex.Unlock()
	attached.deliveryMutex.Unlock()
	if !isNew || !device.AllowsBypass() {
		return
	}
	port, err := attached.openFastPort(device.Device)
	// AllowsBypass may block, and the tunnel's goroutine needs both mutexes.
	conditions := bypassConditions{device.AllowsBypass(), device.GetGuestMAC()}
	attached.deliveryMutex.Lock()
	defer attached.deliveryMutex.Unlock()
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	switch isConnected := attached.device == Device(device); {
	case isConnected && err == nil:
		attached.bypass = bypass{device: device.Device, port: port, flows: map[model.ConnectionKey]*flow{}, routedGateways: map[model.IncarnationID]bool{}}
		attached.bypass.bypassConditions = conditions
	case isConnected:
		attached.bypass = bypass{device: device.Device}
		attached.plane.Logger.Warn("VM without fast path", "vm", attached.vm.ID, "error", err)
	case err == nil:
		attached.plane.retirePort(port)
	}
}

func (attached *Attachment) openFastPort(device *tap.Device) (*fastpath.Port, error) {
	namespace, name, err := device.OpenNamespace()
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	return attached.plane.fastPath.OpenPort(fastpath.PortConfig{Namespace: namespace, Name: name, VNI: attached.vm.VNI, IsRedirected: device.IsRedirected()})
}

// closeBypass accompanies each change of Attachment.device, under deliveryMutex. When it returns, the kernel
// accepts no further packet of the VM, and the connection table covers those that it has accepted. It makes no system call.
func (attached *Attachment) closeBypass() {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	for _, f := range attached.bypass.flows {
		attached.withdrawFlowLocked(f)
		f.freeSlot()
	}
	if attached.bypass.port != nil {
		attached.plane.retirePort(attached.bypass.port)
	}
	attached.bypass = bypass{}
}
