package public

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"pgregory.net/rapid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// Messages are lost, duplicated and reordered while the backups change.
func TestConfirmedConnectionIsOnABackup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, replicas := connectionLog{connections: map[tuple]int{}}, map[model.IncarnationID]*replica{1: {}, 2: {}, 3: {}}
		positions, now := map[tuple]uint64{}, time.Duration(0)
		var messages []func()
		sendUpdates := func() {
			for _, next := range log.takeUpdates(now) {
				messages = append(messages, func() {
					ack := replicas[next.peer].applyUpdate(next.update)
					messages = append(messages, func() { log.applyAck(next.peer, ack, now) })
				})
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"open or close": func(t *rapid.T) {
				first := rapid.Uint16Range(0, 300).Draw(t, "port")
				for offset := range rapid.SampledFrom([]uint16{1, 150}).Draw(t, "count") {
					if connection := newTuple([4]byte{}, first+offset, 80); positions[connection] == 0 {
						positions[connection] = log.addConnection(connection)
					} else {
						log.removeConnection(connection)
						delete(positions, connection)
					}
				}
			},
			"change backups": func(t *rapid.T) {
				log.setBackups(rapid.Permutation([]model.IncarnationID{1, 2, 3}).Draw(t, "order")[:backupCount], now)
			},
			"send": func(t *rapid.T) {
				now += time.Duration(rapid.IntRange(0, 60).Draw(t, "milliseconds")) * time.Millisecond
				sendUpdates()
			},
			"deliver": func(t *rapid.T) {
				for _, index := range rapid.SliceOf(rapid.IntRange(0, 8)).Draw(t, "ages") {
					if index < len(messages) {
						messages[len(messages)-1-index]()
					}
				}
			},
			"": func(t *rapid.T) {
				for connection, position := range positions {
					if position <= log.getConfirmedPosition() && !slices.ContainsFunc(log.listBackups(), func(peer model.IncarnationID) bool {
						_, isListed := replicas[peer].connections[connection]
						return isListed
					}) {
						t.Fatalf("connection %x is confirmed, and no backup has it", connection)
					}
				}
			},
		})
		for range 20 {
			now, messages = now+retransmissionTimeout, nil
			sendUpdates()
			for index := 0; index < len(messages); index++ {
				messages[index]()
			}
		}
		for _, peer := range log.listBackups() {
			if !maps.EqualFunc(replicas[peer].connections, positions, func(struct{}, uint64) bool { return true }) {
				t.Fatalf("backup %d has %d connections, expected the %d open ones", peer, len(replicas[peer].connections), len(positions))
			}
		}
	})
}

// Connections open every 100 µs and close at once. Each must be confirmed without a wait while both
// backups answer, and within two update intervals of the first one's death.
func TestUpdatesAreBatchedWithoutDelayingConfirmations(t *testing.T) {
	const connectionCount, step = 1000, 100 * time.Microsecond
	log, replicas := connectionLog{connections: map[tuple]int{}}, map[model.IncarnationID]*replica{1: {}, 2: {}}
	log.setBackups([]model.IncarnationID{1, 2}, 0)
	updateCount, failoverCount := 0, int(2*redundantUpdateInterval/step)
	for index := range 2 * connectionCount {
		now, connection := time.Duration(index)*step, newTuple([4]byte{}, uint16(index), 80)
		exchangeUpdates := func() {
			for _, next := range log.takeUpdates(now) {
				if updateCount++; index < connectionCount || next.peer != 1 {
					log.applyAck(next.peer, replicas[next.peer].applyUpdate(next.update), now)
				}
			}
		}
		position := log.addConnection(connection)
		if exchangeUpdates(); log.getConfirmedPosition() < position && (index < connectionCount || index > connectionCount+failoverCount) {
			t.Fatalf("connection %d is not confirmed after one exchange", index)
		}
		log.removeConnection(connection)
		if exchangeUpdates(); index == connectionCount-1 && updateCount > connectionCount*11/10 {
			t.Fatalf("%d connections took %d updates, expected at most 1.1 each", connectionCount, updateCount)
		}
	}
}

func FuzzApplyUpdate(f *testing.F) {
	f.Add(uint64(1), uint64(0), []byte("\x01addrppPP"))
	f.Fuzz(func(t *testing.T, stream, offset uint64, operations []byte) {
		var r replica
		for range 2 {
			r.applyUpdate(&ovgatev1.ConnectionUpdate{Stream: stream, Offset: offset, Operations: operations})
		}
		if count := len(operations) / operationSize; len(r.connections) > count || r.offset > uint64(count) {
			t.Fatalf("%d operations gave %d connections and offset %d", count, len(r.connections), r.offset)
		}
	})
}

func TestResetterSparesNewConnections(t *testing.T) {
	client, address := [4]byte{192, 0, 2, 1}, netip.MustParseAddr("192.0.2.2")
	r := resetter{address: address, connections: map[tuple]struct{}{newTuple(client, 1000, 80): {}}}
	for _, step := range []struct {
		port       uint16
		flags      header.TCPFlags
		isAnswered bool
	}{{1001, header.TCPFlagAck, false}, {1000, header.TCPFlagAck, true}, {1000, header.TCPFlagSyn, false}, {1000, header.TCPFlagAck, false}} {
		segment := packet.EmptySegment{Source: client, Destination: address.As4(), SourcePort: step.port, DestinationPort: 80, Flags: step.flags}.Encode()
		if _, isAnswered := r.handleSegment(segment[:]); isAnswered != step.isAnswered {
			t.Fatalf("step %+v: answered is %t", step, isAnswered)
		}
	}
}

func TestDeadGatewayIsNotItsOwnSuccessor(t *testing.T) {
	server := &Server{config: Config{Registration: &ovgatev1.Registration{PublicAddress: "192.0.2.1"}}}
	dead := &mesh.Peer{Incarnation: 2, Registration: &ovgatev1.Registration{PublicAddress: "192.0.2.2"}}
	if server.hasSuccessor(dead, []*mesh.Peer{dead}) {
		t.Error("a list from before the verdict prevents the takeover")
	}
	if !server.hasSuccessor(dead, []*mesh.Peer{dead, {Incarnation: 3, Registration: dead.Registration}}) {
		t.Error("a new incarnation with the same address is no successor")
	}
}

func TestBackupThatDroppedItsReplicaGetsASnapshot(t *testing.T) {
	const peer = 1
	log, backup := connectionLog{connections: map[tuple]int{}}, replica{}
	var now time.Duration
	for port := range uint16(2) {
		backup = replica{}
		position := log.addConnection(newTuple([4]byte{}, port, 80))
		for range 2 {
			now += tickInterval
			log.setBackups([]model.IncarnationID{peer}, now)
			for _, next := range log.takeUpdates(now) {
				log.applyAck(peer, backup.applyUpdate(next.update), now)
			}
		}
		if confirmed := log.getConfirmedPosition(); confirmed != position || len(backup.connections) != len(log.connections) {
			t.Fatalf("position %d is confirmed with %d tuples, expected %d with %d", confirmed, len(backup.connections), position, len(log.connections))
		}
	}
}

func TestReplicaKeepsItsListDuringASnapshot(t *testing.T) {
	const peer, connectionCount = 1, 3 * maxUpdateOperationCount
	log, backup := connectionLog{connections: map[tuple]int{}}, replica{}
	for port := range uint16(connectionCount) {
		log.addConnection(newTuple([4]byte{}, port, 80))
	}
	for _, deliveredCount := range []int{3, 1, 2} {
		log.setBackups(nil, 0)
		log.setBackups([]model.IncarnationID{peer}, 0)
		for _, next := range log.takeUpdates(0)[:deliveredCount] {
			backup.applyUpdate(next.update)
		}
	}
	if count := len(backup.takeConnections()); count != connectionCount {
		t.Errorf("the replica has %d connections, expected %d", count, connectionCount)
	}
}

func TestTakeoverWaitsForAbsentClients(t *testing.T) {
	const clientTimeout = 10 * time.Minute
	protected := protectedGateway{isDead: true, resetter: &resetter{}}
	if protected.isTakeoverComplete(time.Hour, clientTimeout) {
		t.Error("the takeover ends before its resetter")
	}
	protected.resetter.hasEnded.Store(true)
	if protected.isTakeoverComplete(time.Minute, clientTimeout) || !protected.isTakeoverComplete(time.Hour, clientTimeout) {
		t.Error("a takeover without clients does not last for the client timeout")
	}
}

func TestOneBackupIsInTheOwnZoneAndOneIsNot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const zoneCount, gatewayCount = 3, 9
		ids := rapid.SliceOfNDistinct(rapid.Uint64(), gatewayCount, gatewayCount, rapid.ID).Draw(t, "incarnations")
		var peers []*mesh.Peer
		zones := map[model.IncarnationID]string{}
		for index, id := range ids {
			registration := &ovgatev1.Registration{Incarnation: id, Name: fmt.Sprint("gateway-", index), Zone: fmt.Sprint("zone-", index%zoneCount)}
			peers = append(peers, &mesh.Peer{Incarnation: model.IncarnationID(id), Name: registration.Name, Registration: registration})
			zones[model.IncarnationID(id)] = registration.Zone
		}
		self, candidates := peers[0].Registration, peers[1:]
		selected := rankBackups(self, candidates, []model.IncarnationID{peers[1].Incarnation, peers[2].Incarnation})
		if zones[selected[0]] != self.Zone || zones[selected[1]] == self.Zone {
			t.Fatalf("the backups are in %s and %s, expected only the first in %s", zones[selected[0]], zones[selected[1]], self.Zone)
		}
		if repeated := rankBackups(self, candidates, selected); !slices.Equal(repeated, selected) {
			t.Fatalf("backups %v changed to %v without a cause", selected, repeated)
		}
	})
}
