package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/libvirt"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qemu"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// createFollowers precedes the metrics, which read the set.
func (agent *Agent) createFollowers(ctx context.Context, config Config) {
	agent.followers = qemu.NewSet(ctx, qemu.Config{
		Agent: followerAgent{agent, ctx}, DataDirectory: config.DataDirectory, IngressRanges: config.parseIngressRanges(), Logger: agent.logger,
		AcceptsPersistentTAPs: config.AcceptsPersistentTAPs,
		WaitForDomain:         func(uuid string) { agent.domains.WaitForDomain(uuid) },
	})
}

// restoreFollowers follows the processes of an earlier agent, and then libvirt if that is configured.
func (agent *Agent) restoreFollowers(ctx context.Context, config Config, credentials *pki.Credentials) error {
	agent.domains = libvirt.NewManager(ctx, libvirt.Config{
		SocketPath: config.LibvirtSocket, Agent: followerAgent{agent, ctx}, Followers: agent.followers,
		Mesh: agent.mesh, Controls: agent.controls, Credentials: credentials, Logger: agent.logger,
	})
	agent.closers = append(agent.closers, agent.followers.Close)
	agent.goroutines.Go(agent.domains.ProcessMessages)
	record := redirect.NewRangeRecord(config.DataDirectory)
	if !config.Libvirt {
		if err := os.RemoveAll(string(record)); err != nil {
			agent.logger.Warn("libvirt's hook still covers every domain", "error", err)
		}
	}
	exited, err := agent.followers.RestoreFollowers()
	// A guest may have left under its offer while no agent ran.
	for id, destination := range agent.followers.ListOffers() {
		agent.goroutines.Go(func() { agent.domains.DeliverOfferedConnections(id, 0, destination, agent.state.PeekConnections(id)) })
	}
	if err == nil && config.Libvirt {
		agent.followers.MaintainHostChains()
		agent.goroutines.Go(func() { agent.followers.RecordRanges(record) })
		agent.goroutines.Go(func() { agent.domains.Run(exited) })
	}
	return err
}

// followerAgent implements qemu.Agent and libvirt.Agent.
type followerAgent struct {
	*Agent
	// ctx ends with the agent.
	ctx context.Context
}

func (agent followerAgent) GetEntry(id model.VMID) placement.Entry {
	entry, _ := agent.getVM(id)
	return entry
}

func (agent followerAgent) UpdateTable(event qemu.TableEvent) (err error) {
	agent.updateTable(func(now time.Time) { err = event(agent.table, now) })
	return err
}

func (agent followerAgent) PrepareVM(offer []byte) (conntrack.Table, error) {
	received, err := decodeTransfer(offer)
	if err != nil {
		return conntrack.Table{}, err
	}
	return received.connections, agent.prepareVM(agent.ctx, received)
}

func (agent followerAgent) ConnectVM(eventName string, identity *ovgatev1.VMIdentity, port tap.Config, guest qemu.Guest, event qemu.TableEvent) error {
	vm, err := decodeVM(identity)
	if err == nil {
		state := datapath.GuestState{Connections: guest.Connections, Process: guest.Process, AwaitsReplays: guest.Source.Endpoint.IsValid() && guest.Source != agent.self}
		_, err = agent.connectVM(eventName, vm, TAPPort(port), guestOrigin{GuestState: state, source: guest.Source}, func(now time.Time) error { return event(agent.table, now) })
	}
	return err
}

func (agent followerAgent) PauseVM(id model.VMID, destination model.Host) (conntrack.Table, error) {
	_, attached := agent.getVM(id)
	handoff, epoch, err := agent.pauseVM(id, destination, 0)
	if err != nil || attached == nil {
		return conntrack.Table{}, err
	}
	if len(attached.GetOverdueSegments()) > 0 {
		agent.goroutines.Go(func() {
			agent.forwardOverdueSegments(attached, model.Location{VM: id, Epoch: epoch, Host: destination})
		})
	}
	paused, err := decodeTransfer(handoff)
	if err != nil {
		return conntrack.Table{}, err
	}
	return paused.connections, nil
}

// forwardOverdueSegments sends them to the host of next for as long as that pause lasts, since the destination's buffer expires.
func (agent followerAgent) forwardOverdueSegments(attached *datapath.Attachment, next model.Location) {
	const interval = tunnel.MaxBufferAge * 2 / 3
	for isRunning := true; isRunning; isRunning = wait.Sleep(agent.ctx, interval) {
		if entry := agent.GetEntry(next.VM); entry.Role != placement.RolePaused || entry.Location.Epoch != next.Epoch {
			return
		}
		attached.ForwardOverdueSegments(next)
	}
}

func (agent followerAgent) KeepReplays(id model.VMID, destination string) {
	agent.eventMutex.Lock()
	defer agent.eventMutex.Unlock()
	if _, attached := agent.getVM(id); attached != nil {
		attached.Disconnect()
		agent.keepFinalReplays(attached, destination)
	}
}

func (agent followerAgent) ReleaseVM(id model.VMID) error { return agent.releaseVM(id) }

func (agent followerAgent) EncodeConnections(id model.VMID) []byte {
	if _, attached := agent.getVM(id); attached != nil {
		return attached.EncodeConnections()
	}
	return nil
}

// SendConnections repeats the list, since a datagram may be lost and the first may only exchange the registrations.
func (agent followerAgent) SendConnections(id model.VMID, destination model.Host, connections []byte) {
	if len(connections) == 0 {
		return
	}
	epoch := agent.GetEntry(id).Location.Epoch
	agent.goroutines.Go(func() { agent.domains.DeliverOfferedConnections(id, epoch, destination, connections) })
	agent.goroutines.Go(func() {
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
			if !wait.Sleep(agent.ctx, delay) {
				return
			}
			if peer := agent.mesh.GetPeerByEndpoint(destination.Endpoint); peer == nil {
				agent.mesh.Introduce(destination.Endpoint)
			} else if peer.Name == destination.Name {
				agent.domains.SendConnections(peer, id, connections)
			}
		}
	})
}

func (agent followerAgent) GetSavedConnections(id model.VMID) []byte {
	return agent.state.PeekConnections(id)
}

func (agent followerAgent) AddConnections(id model.VMID, connections []byte) error {
	if _, attached := agent.getVM(id); attached != nil {
		return attached.AddConnections(connections)
	}
	return nil
}

func (agent followerAgent) NewOffer(identity *ovgatev1.VMIdentity, epoch model.Epoch, destination model.Host) (*ovgatev1.Transfer, error) {
	vm, err := decodeVM(identity)
	if err != nil {
		return nil, err
	}
	return agent.newTransfer(vm, epoch, destination, nil), nil
}

func (agent followerAgent) WaitForAcceptance(ctx context.Context, id model.VMID) {
	agent.waitForAnswers(ctx, id, func(entry placement.Entry) bool { return entry.Accepted })
}

func (agent followerAgent) GetGuestMAC(id model.VMID) net.HardwareAddr {
	_, attached := agent.getVM(id)
	if attached == nil {
		return nil
	}
	return attached.GetGuestMAC()
}

func (agent followerAgent) StopVM(ctx context.Context, id model.VMID) error {
	known, err := agent.findUnattachedLocation(ctx, id)
	if err != nil {
		return err
	}
	return agent.endVM(ctx, "stop", id, func(now time.Time) error { return agent.table.Stop(now, id, known) })
}

func (agent followerAgent) GetClaim(id model.VMID) model.Claim {
	agent.mutex.Lock()
	claim := agent.table.GetClaim(id)
	agent.mutex.Unlock()
	if saved, isFound := agent.state.GetPlacement(id); isFound && claim.Location.State == 0 {
		// After a restart, the table has no location for a guest that has not run since.
		claim.Location = saved.GetLocation()
		claim.Location.Host = agent.self
	}
	claim.Grants = agent.addSavedPlacement(id, claim.Grants)
	return claim
}

// qemuService implements QEMUService.
type qemuService struct{ agent *Agent }

func (service qemuService) findFollower(encodedID string) (*qemu.Follower, error) {
	id, err := model.ParseVMID(encodedID)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	follower, err := service.agent.followers.FindFollower(id)
	if err == nil && follower.GetRecord().Domain != nil {
		return nil, fmt.Errorf("VM %s is a libvirt domain, which needs only 'virsh migrate': %w", id, ErrConflict)
	}
	return follower, err
}

func (service qemuService) AttachQEMU(ctx context.Context, request *ovgatev1.AttachQEMURequest) (*ovgatev1.AttachQEMUResponse, error) {
	vm, err := decodeVM(request.Vm)
	if err == nil {
		err = service.agent.followers.Attach(vm.ID, encodeVM(vm), request.Process)
	}
	if err == nil {
		err = service.agent.confirmEvent(ctx, "attach", vm.ID)
	}
	return respond(&ovgatev1.AttachQEMUResponse{}, err)
}

func (service qemuService) OfferQEMU(ctx context.Context, request *ovgatev1.OfferQEMURequest) (*ovgatev1.OfferQEMUResponse, error) {
	response, destination := &ovgatev1.OfferQEMUResponse{}, wire.DecodeHost(request.Destination)
	follower, err := service.findFollower(request.VmId)
	if err = cmp.Or(err, service.agent.validateDestination(destination)); err == nil {
		// The answers correct the VM's epoch, which is too low after the loss of the follower's file.
		service.agent.waitForAnswers(ctx, follower.ID, func(placement.Entry) bool { return false })
		response.Offer, err = follower.Offer(destination)
	}
	return respond(response, err)
}

func (service qemuService) PrepareQEMU(_ context.Context, request *ovgatev1.PrepareQEMURequest) (*ovgatev1.PrepareQEMUResponse, error) {
	return respond(&ovgatev1.PrepareQEMUResponse{}, service.prepareProcess(request))
}

func (service qemuService) prepareProcess(request *ovgatev1.PrepareQEMURequest) error {
	received, err := decodeTransfer(request.Offer)
	if err != nil {
		return err
	}
	id, epoch := received.vm.ID, received.message.ReservedEpoch
	if received.destination != service.agent.self || epoch == 0 {
		return fmt.Errorf("prepare VM %s: the offer has destination %v and reserved epoch %d, expected a QEMU offer for %v: %w",
			id, received.destination, epoch, service.agent.self, ErrInvalid)
	}
	return service.agent.followers.Prepare(id, &ovgatev1.QEMURecord{Vm: encodeVM(received.vm), Process: request.Process, Epoch: epoch, ReceivedOffer: request.Offer})
}

func (service qemuService) WithdrawQEMU(_ context.Context, request *ovgatev1.WithdrawQEMURequest) (*ovgatev1.WithdrawQEMUResponse, error) {
	follower, err := service.findFollower(request.VmId)
	if err == nil {
		err = follower.Withdraw()
	} else if errors.Is(err, ErrNotFound) {
		id, _ := model.ParseVMID(request.VmId) // findFollower has validated it.
		err = service.agent.followers.WithdrawAfterExit(id)
	}
	return respond(&ovgatev1.WithdrawQEMUResponse{}, err)
}
