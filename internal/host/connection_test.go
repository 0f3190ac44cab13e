package host

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/statefile"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

func TestStreamSurvivesMigrations(t *testing.T) {
	for kind, startGuest := range guestStarters {
		t.Run(kind, func(t *testing.T) {
			port, listener := startGuest(t)
			path := newTestPath(t, port)
			path.gateway.waitForLocation(path.vm, 1, model.StateRunning, path.agent)
			connection := path.gateway.newDialer(path.vm)()
			accepted, err := listener.Accept()
			requireSuccess(t, err)
			var copiers sync.WaitGroup
			defer copiers.Wait()
			defer accepted.Close()
			defer connection.Close()
			sent := make([]byte, 2<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
			requireSuccess(t, connection.SetDeadline(time.Now().Add(4*testTimeout)))
			copiers.Go(func() { _, _ = io.Copy(accepted, accepted) })
			copiers.Go(func() { _, _ = connection.Write(sent) })

			agents, received := []*Agent{path.agent, path.cluster.startHost("b")}, make([]byte, len(sent)/8)
			for index := range 8 {
				_, err := io.ReadFull(connection, received)
				if err != nil || !bytes.Equal(received, sent[index*len(received):][:len(received)]) {
					t.Fatalf("part %d of the echo differs, or failed with %v", index, err)
				}
				migrateVM(t, agents[index%2], agents[1-index%2], path.vm, port)
			}
		})
	}
}

// acceptIdleConnections returns the guest's side of count new connections. Every second one has carried
// data, and so gets a tickle ACK instead of a SYN.
func acceptIdleConnections(t *testing.T, dial func() net.Conn, listener net.Listener, count int) (connections []net.Conn) {
	for index := range count {
		dialed := dial()
		accepted, err := listener.Accept()
		requireSuccess(t, err)
		t.Cleanup(func() { accepted.Close() })
		if index%2 == 0 {
			_, writeErr := accepted.Write([]byte{1})
			_, readErr := dialed.Read(make([]byte, 1))
			requireSuccess(t, errors.Join(writeErr, readErr))
		}
		connections = append(connections, accepted)
	}
	return connections
}

func waitForConnectionCount(t *testing.T, agent *Agent, vm VM, expected int) {
	t.Helper()
	_, attached := agent.getVM(vm.ID)
	waitUntil(t, "the connection table has the expected size", func() bool { return attached.GetConnectionCount() == expected })
}

func TestVerdictResetsIdleConnections(t *testing.T) {
	for kind, startGuest := range guestStarters {
		for _, situation := range []string{"running", "migrated", "paused", "aborted", "restarted"} {
			t.Run(kind+"/"+situation, func(t *testing.T) {
				t.Parallel()
				port, listener := startGuest(t)
				cluster := newTestCluster(t)
				gateway, config, vm := cluster.startGateway("gateway-0", ingressAddress), cluster.newConfig("a"), newTestVM()
				owner, other := cluster.startAgent(&config), cluster.startHost("b")
				gateway.greet(owner)
				attachVM(t, owner, vm, 1, port)
				gateway.waitForLocation(vm, 1, model.StateRunning, owner)
				connections := acceptIdleConnections(t, gateway.newDialer(vm), listener, datapath.TickleBurstSize+10)

				switch situation {
				case "running":
					requireSuccess(t, owner.mesh.AddVerdict(gateway.verdict))
				case "migrated":
					migrateVM(t, owner, other, vm, port)
					owner = other
					requireSuccess(t, owner.mesh.AddVerdict(gateway.verdict))
				case "paused":
					handoff, _ := pauseVM(t, owner, other, vm)
					owner = other
					requireSuccess(t, owner.mesh.AddVerdict(gateway.verdict))
					resumeVM(t, owner, handoff, port)
				case "aborted":
					handoff, _ := pauseVM(t, owner, other, vm)
					requireSuccess(t, owner.mesh.AddVerdict(gateway.verdict))
					_, err := owner.Abort(t.Context(), handoff, port)
					requireSuccess(t, err)
				case "restarted":
					requireSuccess(t, owner.Close())
					owner = cluster.startAgent(&config)
					requireSuccess(t, owner.mesh.AddVerdict(gateway.verdict))
					owner.handleSnapshot() // The feed shows that no other gateway has the address.
					attachVM(t, owner, vm, 1, port)
				}
				for index, connection := range connections {
					requireSuccess(t, connection.SetDeadline(time.Now().Add(testTimeout)))
					if _, err := connection.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "reset") {
						t.Fatalf("Read on connection %d returned %v, expected a reset", index, err)
					}
				}
				waitForConnectionCount(t, owner, vm, 0)
			})
		}
	}
}

// sendToListener sends an empty segment with a valid checksum to the guest's listening port.
func (path testPath) sendToListener(sequence, acknowledgment uint32, flags header.TCPFlags) {
	data := packet.EmptySegment{
		Source: ingressAddress.As4(), Destination: path.vm.Address.As4(), SourcePort: 1024, DestinationPort: guestPort, Sequence: sequence, Flags: flags,
	}.Encode()
	tcp := header.TCP(data[header.IPv4MinimumSize:])
	tcp.SetAckNumber(acknowledgment)
	tcp.SetWindowSize(0xffff) // In the checksum, this equals the zero that it replaces.
	tcp.SetChecksum(^checksum.Checksum(tcp[8:12], ^tcp.Checksum()))
	path.gateway.data.Send(path.agent.Host().Endpoint, encodeDatagram(path.gateway.newHeader(path.vm, 1), data[:]))
}

func (path testPath) receiveSegment(t *testing.T) header.TCP {
	return header.IPv4(receiveValue(t, path.gateway.packets).data).Payload()
}

func TestVerdictEndsAnUnfinishedHandshake(t *testing.T) {
	for kind, startGuest := range guestStarters {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			port, _ := startGuest(t)
			path := newTestPath(t, port)
			path.sendToListener(1, 0, header.TCPFlagSyn)
			reply := path.receiveSegment(t)
			// A bare ACK, which a segment outside the window causes, does not end the handshake.
			path.sendToListener(1<<30, 0, header.TCPFlagSyn)
			for path.receiveSegment(t).Flags() != header.TCPFlagAck {
			}
			destination := path.cluster.startHost("b")
			migrateVM(t, path.agent, destination, path.vm, port)
			path.agent = destination
			requireSuccess(t, path.agent.mesh.AddVerdict(path.gateway.verdict))
			waitForConnectionCount(t, path.agent, path.vm, 0)

			// The next holder of the address sends what would complete the handshake.
			path.gateway = path.cluster.startGateway("gateway-1", ingressAddress)
			path.gateway.greet(path.agent)
			path.sendToListener(2, reply.SequenceNumber()+1, header.TCPFlagAck|header.TCPFlagFin)
			if flags := path.receiveSegment(t).Flags(); !flags.Contains(header.TCPFlagRst) {
				t.Fatalf("the guest answered with the flags %q, expected a RST", flags)
			}
		})
	}
}

// gVisor does not answer an empty segment inside its window, so no fixed sequence number suits a tickle ACK.
func TestVerdictResetsConnectionWhoseWindowContainsZero(t *testing.T) {
	const initialSequence = 1<<32 - 1000
	for kind, startGuest := range guestStarters {
		t.Run(kind, func(t *testing.T) {
			port, listener := startGuest(t)
			path := newTestPath(t, port)
			path.gateway.waitForLocation(path.vm, 1, model.StateRunning, path.agent)
			path.sendToListener(initialSequence, 0, header.TCPFlagSyn)
			reply := path.receiveSegment(t)
			path.sendToListener(initialSequence+1, reply.SequenceNumber()+1, header.TCPFlagAck)
			accepted, err := listener.Accept()
			requireSuccess(t, err)
			defer accepted.Close()
			// A connection that has carried no data would get a SYN.
			_, err = accepted.Write([]byte{1})
			requireSuccess(t, err)
			for len(path.receiveSegment(t).Payload()) == 0 {
			}
			path.sendToListener(initialSequence+1, reply.SequenceNumber()+2, header.TCPFlagAck)

			requireSuccess(t, errors.Join(path.agent.mesh.AddVerdict(path.gateway.verdict), accepted.SetDeadline(time.Now().Add(testTimeout))))
			if _, err := accepted.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "reset") {
				t.Fatalf("Read returned %v, expected a reset", err)
			}
		})
	}
}

func TestIdleProbeKeepsLiveConnectionsAndRemovesStaleOnes(t *testing.T) {
	for kind, startGuest := range guestStarters {
		t.Run(kind, func(t *testing.T) {
			port, listener := startGuest(t)
			path := newTestPath(t, port)
			path.gateway.waitForLocation(path.vm, 1, model.StateRunning, path.agent)
			connection := path.gateway.newDialer(path.vm)()
			accepted, err := listener.Accept()
			requireSuccess(t, err)
			defer accepted.Close()

			keepLocation := func(time.Time) error { return nil }
			attached, err := path.agent.plane.Remove(path.vm.ID, keepLocation)
			requireSuccess(t, err)
			stale := conntrack.Key{Gateway: ingressAddress.As4(), GatewayPort: 1, GuestPort: guestPort}
			var state datapath.GuestState
			requireSuccess(t, state.Connections.AddUnverified(conntrack.AppendConnection(attached.EncodeConnections(), stale, path.gateway.incarnation)))
			_, err = path.agent.plane.Connect(path.vm, port, state, keepLocation)
			requireSuccess(t, err)
			path.agent.plane.SweepConnections(t.Context())
			waitForConnectionCount(t, path.agent, path.vm, 1)

			requireSuccess(t, accepted.SetDeadline(time.Now().Add(testTimeout)))
			_, writeErr := connection.Write([]byte{1})
			_, readErr := accepted.Read(make([]byte, 1))
			requireSuccess(t, errors.Join(writeErr, readErr))
		})
	}
}

// The file is read while the agent runs, as a successor would find it after SIGKILL.
func TestStateFileFollowsConnectionsInBoundedSize(t *testing.T) {
	cluster := newTestCluster(t)
	gateway, config, vm, guest := cluster.startGateway("gateway-0", ingressAddress), cluster.newConfig("a"), newTestVM(), newRecordingGuest()
	agent := cluster.startAgent(&config)
	gateway.greet(agent)
	attachVM(t, agent, vm, 1, guest)
	gateway.sendSegment(agent, vm, 1, 1)
	guest.expectSequence(t, 1)
	key := conntrack.Key{Gateway: ingressAddress.As4(), GatewayPort: guestPort, GuestPort: guestPort}
	expected := conntrack.AppendConnection(nil, key, gateway.incarnation)
	isSaved := func() bool {
		file := statefile.New(config.DataDirectory)
		gateways, _ := file.Load()
		info, err := os.Stat(filepath.Join(config.DataDirectory, "state"))
		return err == nil && len(gateways.GetRegistrations()) == 1 && bytes.Contains(file.TakeConnections(vm.ID), expected) && info.Size() < 768<<10
	}
	waitUntil(t, "the connection is in the state file", isSaved)
	for range 200 {
		agent.state.AddConnections(model.NewVMID(), bytes.Repeat(expected, 1000))
		waitUntil(t, "the state file is compact and complete", isSaved)
	}
}
