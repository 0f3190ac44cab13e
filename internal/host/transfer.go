package host

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// transferVersion changes only when an older agent could not ignore the change.
const transferVersion = 1

// transfer is a decoded offer or handoff.
type transfer struct {
	vm        VM
	ownership placement.Transfer
	source    model.Host
	// destination is zero in an offer.
	destination model.Host
	connections conntrack.Table
	message     *ovgatev1.Transfer
}

func (received *transfer) getGuestState() datapath.GuestState {
	return datapath.GuestState{Connections: received.connections, OverdueSegments: received.message.OverdueSegments, ReplayRecords: received.message.ReplayRecords}
}

func (agent *Agent) encodeTransfer(vm VM, epoch model.Epoch, destination model.Host, connections []byte) ([]byte, error) {
	return proto.Marshal(agent.newTransfer(vm, epoch, destination, connections))
}

func (agent *Agent) newTransfer(vm VM, epoch model.Epoch, destination model.Host, connections []byte) *ovgatev1.Transfer {
	agent.mutex.Lock()
	ownership := agent.table.GetTransfer(vm.ID, epoch)
	agent.mutex.Unlock()
	return agent.buildTransfer(vm, ownership, destination, connections)
}

func (agent *Agent) buildTransfer(vm VM, ownership placement.Transfer, destination model.Host, connections []byte) *ovgatev1.Transfer {
	ownership.Grants = agent.addSavedArrival(vm.ID, ownership.Grants)
	if !destination.Endpoint.IsValid() {
		ownership.Grants = nil
	}
	connections, fences := conntrack.SplitEncoding(connections)
	return &ovgatev1.Transfer{
		Version:            transferVersion,
		Vm:                 encodeVM(vm),
		Epoch:              uint64(ownership.Epoch),
		Generation:         uint64(ownership.Generation),
		Grants:             wire.EncodeGrants(ownership.Grants...),
		Source:             wire.EncodeHost(agent.self),
		SourceRegistration: agent.mesh.GetRegistration(),
		Destination:        wire.EncodeHost(destination),
		Gateways:           agent.encodeGateways(),
		Connections:        connections,
		Fences:             fences,
		LacksSubscribers:   ownership.LacksSubscribers,
	}
}

func decodeTransfer(data []byte) (*transfer, error) {
	message := &ovgatev1.Transfer{}
	if err := proto.Unmarshal(data, message); err != nil {
		return nil, fmt.Errorf("decode offer or handoff: %w: %w", err, ErrInvalid)
	}
	if message.Version != transferVersion || message.Epoch < 2 {
		return nil, fmt.Errorf("offer or handoff has version %d and epoch %d, expected version %d and an epoch above 1: %w",
			message.Version, message.Epoch, transferVersion, ErrInvalid)
	}
	vm, err := decodeVM(message.Vm)
	if err != nil {
		return nil, fmt.Errorf("decode offer or handoff: %w", err)
	}
	grants, err := wire.DecodeGrants(vm.ID, message.Grants)
	if err != nil {
		return nil, fmt.Errorf("decode offer or handoff: %w: %w", err, ErrInvalid)
	}
	ownership := placement.Transfer{
		VM: vm.ID, Generation: model.Generation(message.Generation), Epoch: model.Epoch(message.Epoch),
		Grants: grants, LacksSubscribers: message.LacksSubscribers,
	}
	decoded := &transfer{vm: vm, ownership: ownership, source: wire.DecodeHost(message.Source), destination: wire.DecodeHost(message.Destination), message: message}
	addConnections := decoded.connections.Decode
	if message.ReservedEpoch != 0 {
		// The guest of a QEMU process runs on after its offer, which the destination also keeps in a file.
		addConnections = decoded.connections.AddUnverified
	}
	if err := addConnections(slices.Concat(message.Connections, message.Fences)); err != nil {
		return nil, fmt.Errorf("handoff of VM %s: %w: %w", vm.ID, err, ErrInvalid)
	}
	return decoded, nil
}

// addPeers makes the source and the gateways known, so that the host needs no control plane to receive the VM.
func (agent *Agent) addPeers(received *transfer) {
	agent.addGateways(received.message.Gateways)
	if received.source == agent.self {
		return
	}
	if _, err := agent.mesh.AddRegistration(received.message.SourceRegistration); err != nil {
		agent.logger.Warn("the source's registration is refused, so its forwarded packets will be dropped", "vm", received.vm.ID, "error", err)
	}
}
