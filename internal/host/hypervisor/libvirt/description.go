package libvirt

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
)

// metadataNamespace includes the version of the format: an element offer, with an ovgatev1.DomainOffer in base64.
const metadataNamespace = "urn:ovgate:offer:1"

// definition holds the parts of a domain's XML that the package reads.
type definition struct {
	// ID is 0 unless the domain is active.
	ID       int    `xml:"id,attr"`
	Name     string `xml:"name"`
	Metadata struct {
		Offer string `xml:"urn:ovgate:offer:1 offer"`
	} `xml:"metadata"`
	Interfaces []interfaceDefinition `xml:"devices>interface"`
}

type interfaceDefinition struct {
	Type string `xml:"type,attr"`
	MAC  struct {
		Address string `xml:"address,attr"`
	} `xml:"mac"`
	Target struct {
		Device string `xml:"dev,attr"`
	} `xml:"target"`
	Outbound struct {
		// Average is in units of 1,000 bytes per second, and 0 without a limit.
		Average uint64 `xml:"average,attr"`
	} `xml:"bandwidth>outbound"`
}

func parseDefinition(text string) (parsed definition, err error) {
	if err := xml.Unmarshal([]byte(text), &parsed); err != nil {
		return definition{}, fmt.Errorf("decode the domain's XML: %w", err)
	}
	return parsed, nil
}

// decodeOffer returns nil if the metadata has no offer or a damaged one, which the owner then replaces.
func (parsed definition) decodeOffer() *ovgatev1.DomainOffer {
	offer := &ovgatev1.DomainOffer{}
	encoded, err := base64.StdEncoding.DecodeString(strings.TrimSpace(parsed.Metadata.Offer))
	if err != nil || proto.Unmarshal(encoded, offer) != nil || offer.Transfer.GetEpoch() < 2 {
		return nil
	}
	return offer
}

func encodeOffer(offer *ovgatev1.DomainOffer) (string, error) {
	encoded, err := proto.Marshal(offer)
	return "<offer>" + base64.StdEncoding.EncodeToString(encoded) + "</offer>", err
}

// errDeviceLookup says nothing about the device, as during a lack of descriptors.
var errDeviceLookup = errors.New("a device lookup has failed")

// findInterfaces returns the interfaces that have a TAP device, or an error if none has or a lookup has failed.
func (parsed definition) findInterfaces() ([]*ovgatev1.GuestInterface, error) {
	var interfaces []*ovgatev1.GuestInterface
	var otherTypes []string
	for _, defined := range parsed.Interfaces {
		mac, macErr := net.ParseMAC(defined.MAC.Address)
		deviceIndex, deviceErr := redirect.FindDevice(defined.Target.Device)
		// With any other type, a device of that name would not be the domain's.
		mayHaveTAP := slices.Contains([]string{"bridge", "network", "ethernet"}, defined.Type) && defined.Target.Device != ""
		if _, isErrno := errors.AsType[syscall.Errno](deviceErr); mayHaveTAP && isErrno && !redirect.IsNotFound(deviceErr) {
			return nil, fmt.Errorf("%w: %w", errDeviceLookup, deviceErr)
		}
		if errors.Join(macErr, deviceErr) != nil || !mayHaveTAP {
			otherTypes = append(otherTypes, defined.Type)
			continue
		}
		interfaces = append(interfaces, &ovgatev1.GuestInterface{DeviceIndex: int32(deviceIndex), Mac: mac})
	}
	if len(interfaces) == 0 {
		return nil, fmt.Errorf("its interfaces, of the types %v, have no TAP device in the agent's network namespace; "+
			"add one on a bridge, since macvtap, vhost-user and SR-IOV interfaces have none", otherTypes)
	}
	return interfaces, nil
}

// status is a domain's state with libvirt's reason for it. It is zero for a domain that libvirt does not have.
type status struct {
	state  golibvirt.DomainState
	reason int32
}

// suspensionReasons are those of the pauses that last until an operator ends them, and that no migration causes.
var suspensionReasons = []golibvirt.DomainPausedReason{
	golibvirt.DomainPausedUser, golibvirt.DomainPausedFromSnapshot, golibvirt.DomainPausedIoerror, golibvirt.DomainPausedWatchdog, golibvirt.DomainPausedCrashed,
}

func (current status) getGuestState() qemu.State {
	switch {
	case current.state == golibvirt.DomainRunning:
		return qemu.StateRunning
	case current.state == golibvirt.DomainPmsuspended, current.state == golibvirt.DomainPaused && slices.Contains(suspensionReasons, golibvirt.DomainPausedReason(current.reason)):
		return qemu.StateSuspended
	}
	return qemu.StateStopped
}

func (current status) isActive() bool {
	return current.state != golibvirt.DomainNostate && current.state != golibvirt.DomainShutoff
}

// isSettled reports whether the guest is in this process, and stays unless a migration takes it away.
func (current status) isSettled() bool {
	return current.getGuestState() != qemu.StateStopped && current != status{golibvirt.DomainRunning, int32(golibvirt.DomainRunningPostcopy)}
}

// getMigrationPhase reports whether the status shows a phase. isOfferDisclosed tells that a suspended guest is
// migrating, which leaves its status unchanged.
func (current status) getMigrationPhase(isOfferDisclosed bool) (phase ovgatev1.MigrationPhase, isKnown bool) {
	switch current {
	case status{golibvirt.DomainRunning, int32(golibvirt.DomainRunningPostcopy)}, status{golibvirt.DomainRunning, int32(golibvirt.DomainRunningPostcopyFailed)}:
		return ovgatev1.MigrationPhase_MIGRATION_PHASE_POSTCOPY, true
	case status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedMigration)}, status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedPostcopy)},
		status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedPostcopyFailed)}:
		return ovgatev1.MigrationPhase_MIGRATION_PHASE_SWITCHOVER, true
	}
	if isOfferDisclosed && current.getGuestState() == qemu.StateSuspended {
		return ovgatev1.MigrationPhase_MIGRATION_PHASE_SWITCHOVER, true
	}
	return ovgatev1.MigrationPhase_MIGRATION_PHASE_UNSPECIFIED, current.isSettled()
}

// description is what libvirt and the kernel say about a domain. Without a process, it has only the status.
type description struct {
	status
	// id is libvirt's number for the process. It is unique while the daemon runs.
	id           int
	name         string
	pid          int
	processStart string
	// isBooted is set for a process that has received no guest state, from either a migration or a saved image.
	isBooted   bool
	offer      *ovgatev1.DomainOffer
	interfaces []*ovgatev1.GuestInterface
	// interfaceErr explains why interfaces is empty.
	interfaceErr error
	// definedInterfaces includes those without a TAP device.
	definedInterfaces []interfaceDefinition
	// isRestoredPaused is set for a saved guest that was restored without a resume. status is then that of a suspension.
	isRestoredPaused bool
	// isIdleArrival is set for a guest that was either restored in that way, or left by an unfinished migration.
	isIdleArrival bool
	// isUnclassified is set if isIdleArrival needs another read.
	isUnclassified bool
}

func (described description) hasProcess() bool { return described.processStart != "" }

// ownsOffer reports whether the offer was written for this guest. A definition that was made from a running
// domain's XML, as by `virsh migrate --persistent`, gives that domain's offer to every guest that starts from it.
func (described description) ownsOffer(id uuid.UUID) bool {
	startStatuses := []status{
		{golibvirt.DomainPaused, int32(golibvirt.DomainPausedStartingUp)},
		{golibvirt.DomainPaused, int32(golibvirt.DomainPausedFromSnapshot)},
		{golibvirt.DomainRunning, int32(golibvirt.DomainRunningBooted)},
		{golibvirt.DomainRunning, int32(golibvirt.DomainRunningRestored)},
		{golibvirt.DomainRunning, int32(golibvirt.DomainRunningFromSnapshot)},
	}
	isSameProcess := described.offer.GetProcessStart() == described.processStart
	return described.offer.GetUuid() == id.String() && (isSameProcess || (!described.isBooted && !slices.Contains(startStatuses, described.status)))
}

// getMAC returns the likeliest MAC address for the VM's IP address. The guest's frames correct it.
func (described description) getMAC() string {
	if described.offer.GetMac() != "" || len(described.interfaces) == 0 {
		return described.offer.GetMac()
	}
	return net.HardwareAddr(described.interfaces[0].Mac).String()
}

// getOutboundRate returns the limit of the interface with the given MAC address in bytes per second, or 0
// for none. A guest that has chosen another address gets the lowest limit of all its interfaces.
func (described description) getOutboundRate(mac string) (lowest uint64) {
	for _, defined := range described.definedInterfaces {
		rate := 1000 * defined.Outbound.Average
		if strings.EqualFold(defined.MAC.Address, mac) {
			return rate
		}
		if rate > 0 {
			lowest = min(cmp.Or(lowest, rate), rate)
		}
	}
	return lowest
}

// newReference returns the argument that selects a domain. The daemon reads only its UUID.
func newReference(id uuid.UUID) golibvirt.Domain {
	return golibvirt.Domain{Name: id.String(), UUID: golibvirt.UUID(id)}
}

func readStatus(client *golibvirt.Libvirt, id uuid.UUID) (status, error) {
	state, reason, err := client.DomainGetState(newReference(id), 0)
	if golibvirt.IsNotFound(err) {
		return status{}, nil
	}
	return status{golibvirt.DomainState(state), reason}, err
}

func readDefinition(client *golibvirt.Libvirt, id uuid.UUID) (definition, error) {
	text, err := client.DomainGetXMLDesc(newReference(id), 0)
	if err != nil {
		return definition{}, fmt.Errorf("read the domain's XML: %w", err)
	}
	return parseDefinition(text)
}

func (manager *Manager) describeDomain(id uuid.UUID) (description, error) {
	client, err := manager.getClient()
	if err != nil {
		return description{}, err
	}
	if current, err := readStatus(client, id); err != nil || !current.isActive() {
		return description{status: current}, err
	}
	before, err := readDefinition(client, id)
	if err != nil {
		return description{}, err
	}
	described := description{id: before.ID, name: before.Name, offer: before.decodeOffer(), definedInterfaces: before.Interfaces}
	if described.interfaces, described.interfaceErr = before.findInterfaces(); errors.Is(described.interfaceErr, errDeviceLookup) {
		return description{}, described.interfaceErr
	}
	if described.pid, described.processStart, err = manager.findProcess(before.Name); err != nil {
		return description{}, err
	}
	// Before its exec, the process has the daemon's arguments, and so no -uuid.
	arguments := process.ReadArguments(described.pid)
	described.isBooted = slices.Contains(arguments, "-uuid") && !slices.Contains(arguments, "-incoming")
	// The names of devices and PID files are reused, and a second read shows that they were this domain's throughout.
	after, err := readDefinition(client, id)
	if err != nil {
		return description{}, err
	}
	if after.ID != before.ID || !slices.Equal(after.Interfaces, before.Interfaces) {
		return description{}, errors.New("the domain has changed while it was read")
	}
	described.status, err = readStatus(client, id)
	if !described.ownsOffer(id) {
		described.offer = nil
	}
	return described, err
}

// findProcess reads the PID file of the named domain, since libvirt's API does not tell the PID.
func (manager *Manager) findProcess(name string) (pid int, start string, err error) {
	content, err := os.ReadFile(filepath.Join(filepath.Dir(manager.SocketPath), "qemu", name+".pid"))
	if err == nil {
		pid, err = strconv.Atoi(string(bytes.TrimSpace(content)))
	}
	if err != nil {
		return 0, "", fmt.Errorf("read QEMU's PID; the agent needs the whole directory of libvirt-socket: %w", err)
	}
	running, err := process.Open(pid)
	if err != nil {
		return 0, "", fmt.Errorf("find QEMU; the agent needs libvirt's PID namespace: %w", err)
	}
	return pid, running.Start, running.Close()
}
