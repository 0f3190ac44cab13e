package guest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

func TestPausedVMProcessesPacketsAtResume(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	peer := h.connect(1, EchoPort)
	h.vm.Pause()
	peer.send(flagACK, "queued")
	if _, err := h.vm.Save(); err != nil {
		t.Fatal(err)
	}
	if len(h.segments) != 0 || h.vm.Call(func() {}) {
		t.Fatal("the paused VM ran")
	}
	h.vm.Resume(h.collectPackets, ResumeEvent{Argument: []byte("probe")})
	peer.receiveData("queued")
	if events := h.getApplication().events; len(events) != 1 || string(events[0].Argument) != "probe" {
		t.Fatalf("the application got events %v, expected one with the argument", events)
	}
}

func TestConnectionTimer(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.connect(1, manualPort)
	readyTimes := make(chan int64, 1)
	deadline := monotime.Now() + int64(20*time.Millisecond)
	h.useConnection(func(connection *Connection) {
		connection.SetTimer(deadline + int64(time.Hour))
		connection.SetTimer(deadline)
		h.getApplication().onReady = func() { readyTimes <- monotime.Now() }
	})
	select {
	case readyTime := <-readyTimes:
		if readyTime < deadline {
			t.Fatalf("the timer fired %s early", time.Duration(deadline-readyTime))
		}
	case <-time.After(testTimeout):
		t.Fatal("the timer did not fire")
	}
}

func TestAbortSendsReset(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	peer := h.connect(1, manualPort)
	h.useConnection((*Connection).Abort)
	if sequence := h.waitForFlags(flagRST).SequenceNumber(); sequence != peer.ack {
		t.Fatalf("RST has sequence number %d, expected %d", sequence, peer.ack)
	}
	h.expectOpenConnections(0)
}

func TestBatchWithWrongChecksum(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	peer := h.connect(1, manualPort)
	batch := [][]byte{peer.buildPacket(flagACK, "a"), peer.buildPacket(flagACK, "b"), peer.buildPacket(flagACK, "c"), peer.buildPacket(flagACK|flagFIN, "d")}
	corrupted := bytes.Clone(batch[2])
	corrupted[len(corrupted)-1] = 'x'
	h.vm.Deliver([][]byte{batch[0], batch[1], corrupted, batch[3]})
	h.expectRead("ab", ErrWouldBlock)
	h.vm.Deliver(batch[2:3])
	h.expectRead("cd", io.EOF)
}

func TestMisdeliveredBytes(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	peer := h.connect(1, EchoPort)
	duplicate := peer.buildPacket(flagACK, "own")
	h.vm.Deliver([][]byte{duplicate})
	peer.send(flagRST, "")
	h.newPeer(2, EchoPort).send(flagACK, "12345")
	h.migrate()
	otherAddress := peer.buildPacket(flagACK, "67")
	header.IPv4(otherAddress).SetDestinationAddressWithChecksumUpdate(tcpip.AddrFrom4([4]byte{10, 0, 0, 3}))
	h.vm.Deliver([][]byte{duplicate, otherAddress, {0x45}})
	if count := h.vm.Statistics().MisdeliveredBytes; count != 7 {
		t.Fatalf("%d bytes count as misdelivered, expected 7", count)
	}
}

func TestRestoreRejectsInvalidState(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	if _, err := h.vm.Save(); err == nil {
		t.Fatal("Save of a running VM succeeded")
	}
	h.vm.Pause()
	state, err := h.vm.Save()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Restore(state[:len(state)-1], testFactories); err == nil {
		t.Fatal("Restore of a truncated state succeeded")
	}
	if _, err := Restore(state, nil); err == nil || !strings.Contains(err.Error(), "applications") {
		t.Fatalf("Restore with other factories returned %v, expected an error about the applications", err)
	}
}

func FuzzDeliver(f *testing.F) {
	peer := (&harness{}).newPeer(1, EchoPort)
	f.Add(peer.buildPacket(flagSYN, ""))
	f.Add(peer.buildPacket(flagACK, "payload"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		h := newHarness(t)
		h.vm.Deliver([][]byte{peer.buildPacket(flagACK, "x"), packet})
		if count := h.vm.Statistics().MisdeliveredBytes; count > uint64(1+len(packet)) {
			t.Fatalf("%d bytes count as misdelivered from a packet of %d", count, len(packet))
		}
	})
}

// An unmodified gVisor stack uses the three services over a lossy link while the VM migrates continuously.
func TestServicesSurviveMigrations(t *testing.T) {
	t.Parallel()
	const seed, streamBytes, lossFraction = 1, 2 << 20, 0.002
	link := channel.New(4096, 1424, "")
	client := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
	})
	defer client.Destroy()
	if err := client.CreateNIC(1, link); err != nil {
		t.Fatal(err)
	}
	if err := client.AddProtocolAddress(1, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: peerAddress.WithPrefix()}, stack.AddressProperties{}); err != nil {
		t.Fatal(err)
	}
	client.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: 1}})

	outputRandom := rand.New(rand.NewPCG(seed, 1))
	send := func(packets [][]byte) {
		for _, packet := range packets {
			if outputRandom.Float64() >= lossFraction {
				packetBuffer := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
				link.InjectInbound(ipv4.ProtocolNumber, packetBuffer)
				packetBuffer.DecRef()
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout)
	var migrationCount atomic.Int64
	var network errgroup.Group
	network.Go(func() error {
		vm, err := New(testIdentity, nil)
		if err != nil {
			return err
		}
		vm.Start(send)
		var batch [][]byte
		inputRandom := rand.New(rand.NewPCG(seed, 2))
		for packet := link.ReadContext(ctx); packet != nil; packet = link.ReadContext(ctx) {
			if inputRandom.Float64() >= lossFraction {
				batch = append(batch, packet.ToView().AsSlice())
			}
			packet.DecRef()
			if len(batch) == 16 || link.NumQueued() == 0 {
				vm.Deliver(batch)
				batch = nil
			}
			if inputRandom.IntN(100) == 0 {
				if vm, err = copyVM(vm); err != nil {
					return err
				}
				vm.Resume(send, ResumeEvent{})
				migrationCount.Add(1)
			}
		}
		vm.Destroy()
		return nil
	})

	stream := make([]byte, streamBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(stream)
	var clients errgroup.Group
	for port, expected := range map[uint16][]byte{
		EchoPort:     stream,
		DigestPort:   fmt.Appendf(nil, "%x\n", sha256.Sum256(stream)),
		GreetingPort: append([]byte("web demo 198.19.240.1\n"), stream...),
	} {
		clients.Go(func() error {
			connection, err := gonet.DialContextTCP(ctx, client, tcpip.FullAddress{Addr: guestAddress, Port: port}, ipv4.ProtocolNumber)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })
			clients.Go(func() error {
				if _, err := connection.Write(stream); err != nil {
					return err
				}
				return connection.CloseWrite()
			})
			if received, err := io.ReadAll(connection); err != nil || !bytes.Equal(received, expected) {
				return fmt.Errorf("port %d returned %d bytes that differ from the expected %d: %w", port, len(received), len(expected), err)
			}
			return nil
		})
	}
	clientError := clients.Wait()
	cancel()
	if err := network.Wait(); err != nil || clientError != nil || migrationCount.Load() < 20 {
		t.Fatalf("seed %d, %d migrations: VM error %v, client error %v", seed, migrationCount.Load(), err, clientError)
	}
}

// copyVM pauses and destroys vm, and returns a paused copy of it.
func copyVM(vm *VM) (*VM, error) {
	vm.Pause()
	state, err := vm.Save()
	if err != nil {
		return nil, err
	}
	vm.Destroy()
	return Restore(state, nil)
}
