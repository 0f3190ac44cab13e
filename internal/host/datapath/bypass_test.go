package datapath

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/fastpath"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/checksum"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/test/testenv"
)

// carrier names what has moved a packet.
type carrier string

const (
	byKernel carrier = "the kernel"
	byAgent  carrier = "the agent"
)

var (
	scriptedGuestMAC = [6]byte{2, 0, 0, 0, 0, 9}
	scriptedKey      = conntrack.Key{Gateway: ingressAddress.As4(), GatewayPort: 40000, GuestPort: 22}
)

// bypassPath has one established connection, whose two ends the test plays. The guest is a packet socket on the TAP device.
// The agent's datagrams go to recorder and the kernel's to gatewaySocket, and only the test reads the agent's socket.
type bypassPath struct {
	testPath
	t                      *testing.T
	recorder               *sendRecorder
	guestSocket            int
	gatewayNext, guestNext uint32
}

func newBypassPath(t *testing.T) *bypassPath {
	path := &bypassPath{t: t, gatewayNext: 1000, guestNext: 1<<32 - 150}
	path.recorder = &sendRecorder{packets: make(chan tunnelPacket, 1024), probes: make(chan tunnel.Probe, 1024)}
	path.testPath = newTestPath(t, createScriptedGuest(t, &path.guestSocket), path.recorder)
	fastPath, err := fastpath.Open("lo", path.plane.Socket.Endpoint())
	requireSuccess(t, err)
	path.plane.FastPath, path.plane.fastPath.Path = fastPath, fastPath
	path.plane.SendUnknownVM = func(*mesh.Peer, model.VMID) {}
	t.Cleanup(func() {
		path.attached.Disconnect()
		requireSuccess(t, path.plane.CloseFastPath())
	})
	path.renew()
	for range 2 {
		path.expectToGuest(byAgent, 10)
		path.expectFromGuest(byAgent, 10)
	}
	path.renew()
	path.expectExchange(byKernel)
	return path
}

// createScriptedGuest sets guestSocket.
func createScriptedGuest(t *testing.T, guestSocket *int) TAPPort {
	file, name, err := tap.Create("guest%d")
	requireSuccess(t, err)
	t.Cleanup(func() { file.Close() })
	device, err := netlink.LinkByName(name)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(netlink.LinkSetHardwareAddr(device, scriptedGuestMAC[:]), netlink.LinkSetUp(device)))
	*guestSocket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err)
	t.Cleanup(func() { unix.Close(*guestSocket) })
	protocol := binary.NativeEndian.Uint16([]byte{0x08, 0x00})
	requireSuccess(t, unix.Bind(*guestSocket, &unix.SockaddrLinklayer{Ifindex: device.Attrs().Index, Protocol: protocol}))
	return TAPPort{File: file}
}

// renew also extends a lease, which a busy machine could otherwise let expire.
func (path *bypassPath) renew() {
	path.plane.renewFastPath()
	if path.plane.fastPath.hasLease {
		path.plane.FastPath.SetLease(time.Hour)
	}
}

// newDataSegment returns a packet with random payload, which change may modify before the checksums are computed.
func newDataSegment(segment packet.EmptySegment, options []byte, payloadSize int, change func(header.IPv4)) []byte {
	segment.Flags, segment.Window = header.TCPFlagAck, 1000
	headers, payload := segment.Encode(), make([]byte, payloadSize)
	_, _ = rand.NewChaCha8([32]byte{byte(segment.Sequence), byte(payloadSize)}).Read(payload)
	ip := header.IPv4(slices.Concat(headers[:], options, payload))
	tcp := header.TCP(ip[header.IPv4MinimumSize:])
	ip.SetTotalLength(uint16(len(ip)))
	tcp.SetDataOffset(uint8(header.TCPMinimumSize + len(options)))
	if change != nil {
		change(ip)
	}
	ip.SetChecksum(0)
	ip.SetChecksum(^checksum.Sum(ip[:header.IPv4MinimumSize], 0))
	tcp.SetChecksum(0)
	tcp.SetChecksum(^checksum.Sum(tcp, checksum.Sum(ip[12:20], uint16(unix.IPPROTO_TCP+len(tcp)))))
	return ip
}

func (path *bypassPath) describeGatewaySegment() packet.EmptySegment {
	return packet.EmptySegment{
		Source: scriptedKey.Gateway, Destination: testVM.Address.As4(), SourcePort: scriptedKey.GatewayPort, DestinationPort: scriptedKey.GuestPort,
		Sequence: path.gatewayNext, Acknowledgment: path.guestNext,
	}
}

func (path *bypassPath) describeGuestSegment() packet.EmptySegment {
	return packet.EmptySegment{
		Source: testVM.Address.As4(), Destination: scriptedKey.Gateway, SourcePort: scriptedKey.GuestPort, DestinationPort: scriptedKey.GatewayPort,
		Sequence: path.guestNext, Acknowledgment: path.gatewayNext,
	}
}

// pollSocket returns nil if descriptor has had no message for a millisecond.
func pollSocket(descriptor int) []byte {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 1)
	buffer := make([]byte, 2048)
	size, _, err := unix.Recvfrom(descriptor, buffer, unix.MSG_DONTWAIT)
	if err != nil {
		return nil
	}
	return buffer[:size]
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// sendDatagram returns what has taken datagram, and the packet that the guest has received from the kernel.
func (path *bypassPath) sendDatagram(source *tunnel.Socket, datagram []byte) (taker carrier, received []byte) {
	path.t.Helper()
	for pollSocket(path.guestSocket) != nil { // The agent's earlier writes are synchronous.
	}
	source.Send(path.plane.Socket.Endpoint(), datagram)
	waitUntil(path.t, "the guest or the agent has the datagram", func() bool {
		if frame := pollSocket(path.guestSocket); frame != nil {
			if expected := append(scriptedGuestMAC[:], tap.RouterMAC[:]...); !bytes.HasPrefix(frame, expected) {
				path.t.Fatalf("the frame's addresses are %x, expected %x", frame[:12], expected)
			}
			taker, received = byKernel, frame[header.EthernetMinimumSize:]
			return true
		}
		path.inbound.receiver.Poll(func(source netip.AddrPort, datagram []byte) {
			taker = byAgent
			path.inbound.handleDatagram(source, datagram)
		})
		path.inbound.endBatch()
		return taker != ""
	})
	return taker, received
}

func (path *bypassPath) expectPacketToGuest(expected carrier, data []byte) {
	path.t.Helper()
	taker, received := path.sendDatagram(path.gatewaySocket, path.encodeDatagram(data))
	if taker != expected || taker == byKernel && !bytes.Equal(received, data) {
		path.t.Fatalf("%s has taken the gateway's packet and the guest has %x, expected %s and %x", taker, received, expected, data)
	}
}

func (path *bypassPath) expectToGuest(expected carrier, payloadSize int) {
	path.t.Helper()
	path.expectPacketToGuest(expected, newDataSegment(path.describeGatewaySegment(), nil, payloadSize, nil))
	path.gatewayNext += uint32(payloadSize)
}

func (path *bypassPath) writeGuestFrame(sourceMAC [6]byte, data []byte) {
	_, err := unix.Write(path.guestSocket, slices.Concat(tap.RouterMAC[:], sourceMAC[:], []byte{0x08, 0x00}, data))
	requireSuccess(path.t, err)
}

// expectPacketFromGuest skips the agent's copies of earlier segments.
func (path *bypassPath) expectPacketFromGuest(expected carrier, data []byte) {
	path.t.Helper()
	path.writeGuestFrame(scriptedGuestMAC, data)
	var taker carrier
	waitUntil(path.t, "the gateway has the packet", func() bool {
		datagram := pollSocket(path.gatewaySocket.Descriptor())
		if _, isProbe := tunnel.ParseProbe(datagram); datagram != nil && !isProbe {
			if taker = byKernel; !bytes.Equal(datagram, path.encodeDatagram(data)) {
				path.t.Fatalf("the gateway has %x, expected %x", datagram, path.encodeDatagram(data))
			}
		}
		for taker == "" && len(path.recorder.packets) > 0 {
			if sent := <-path.recorder.packets; bytes.Equal(sent.data[12:header.IPv4MinimumSize+12], data[12:header.IPv4MinimumSize+12]) {
				taker = byAgent
			}
		}
		return taker != ""
	})
	if taker != expected {
		path.t.Fatalf("%s has taken the guest's packet, expected %s", taker, expected)
	}
	path.waitForRelease()
}

// waitForRelease returns when the goroutine that reads the TAP device has ended its batch.
func (path *bypassPath) waitForRelease() {
	waitUntil(path.t, "no flow is held", func() bool {
		path.attached.mutex.Lock()
		defer path.attached.mutex.Unlock()
		f := path.attached.bypass.flows[scriptedKey]
		return f == nil || f.holdCount == 0
	})
}

func (path *bypassPath) expectFromGuest(expected carrier, payloadSize int) {
	path.t.Helper()
	path.expectPacketFromGuest(expected, newDataSegment(path.describeGuestSegment(), nil, payloadSize, nil))
	path.guestNext += uint32(payloadSize)
}

func (path *bypassPath) expectExchange(expected carrier) {
	path.t.Helper()
	path.expectToGuest(expected, 33)
	path.expectFromGuest(expected, 100)
	path.expectToGuest(expected, 0)
}

// runBypassTests gives each test a new connection that the kernel has.
func runBypassTests(t *testing.T, tests map[string]func(*bypassPath)) {
	testenv.RequireTCX(t)
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	for name, run := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newBypassPath(t))
		})
	}
}

var (
	timestampOption = []byte{1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 2}
	sackOption      = []byte{1, 1, 5, 10, 0, 0, 0, 1, 0, 0, 0, 2}
)

func TestFastPathCarriesSegmentsInOrder(t *testing.T) {
	runBypassTests(t, map[string]func(*bypassPath){
		"sizes and checksums": func(path *bypassPath) {
			// A UDP socket verifies the outer checksums. The inner ones are part of the compared bytes.
			for _, size := range []int{1, 2, 3, 255, 256, 999, path.plane.InnerMTU - packet.EmptySegmentSize} {
				path.expectToGuest(byKernel, size)
				path.expectFromGuest(byKernel, size)
			}
			path.expectPacketToGuest(byKernel, newDataSegment(path.describeGatewaySegment(), timestampOption, 5, nil))
			path.expectPacketFromGuest(byKernel, newDataSegment(path.describeGuestSegment(), timestampOption, 5, nil))
		},
		"an echo with repeated bytes": func(path *bypassPath) {
			request := path.describeGatewaySegment()
			request.Sequence -= 8
			path.expectPacketToGuest(byKernel, newDataSegment(request, nil, 8+64, nil))
			path.gatewayNext += 64
			path.expectPacketFromGuest(byKernel, newDataSegment(path.describeGuestSegment(), sackOption, 64, nil))
			path.guestNext += 64
			path.expectExchange(byKernel)
			// A probe has only old bytes.
			request = path.describeGatewaySegment()
			request.Sequence -= 8
			path.expectPacketToGuest(byAgent, newDataSegment(request, nil, 1, nil))
		},
		"a packet above the MTU": func(path *bypassPath) {
			path.expectFromGuest(byAgent, path.plane.InnerMTU-packet.EmptySegmentSize+1)
			path.expectExchange(byKernel)
		},
		"data behind a queued segment": func(path *bypassPath) {
			path.gatewayNext += 500
			path.expectToGuest(byAgent, 10)
			path.guestNext += 500
			path.expectFromGuest(byAgent, 10)
			path.expectExchange(byKernel)
		},
		"duplicate ACKs": func(path *bypassPath) {
			path.expectToGuest(byAgent, 0)
			path.expectFromGuest(byAgent, 0)
			path.expectExchange(byKernel)
		},
		"the end of a stream": func(path *bypassPath) {
			setFIN := func(ip header.IPv4) { ip[header.IPv4MinimumSize+header.TCPFlagsOffset] |= uint8(header.TCPFlagFin) }
			path.expectPacketToGuest(byAgent, newDataSegment(path.describeGatewaySegment(), nil, 1, setFIN))
			path.gatewayNext += 2
			path.expectFromGuest(byAgent, 10)
		},
		"a sweep": func(path *bypassPath) {
			// The agent would tickle and then remove a connection without packets.
			for range 45 {
				path.plane.SweepConnections(path.t.Context())
				path.expectToGuest(byKernel, 1)
			}
		},
	})
}

func TestFastPathLeavesEveryOtherPacketToTheAgent(t *testing.T) {
	const inner = tunnel.HeaderSize
	const tcp = inner + header.IPv4MinimumSize
	runBypassTests(t, map[string]func(*bypassPath){
		"each byte of the tunnel header and of the connection's key": func(path *bypassPath) {
			// The agent ignores the epoch. A replay mark ends the fast path, and has a test of its own.
			const epochStart, epochEnd, markStart = 28, 36, 45
			for offset := range tcp + 4 {
				if offset >= epochStart && offset < epochEnd || offset >= markStart && offset < inner+12 {
					continue
				}
				datagram := path.encodeDatagram(newDataSegment(path.describeGatewaySegment(), nil, 10, nil))
				datagram[offset] ^= 1
				if taker, _ := path.sendDatagram(path.gatewaySocket, datagram); taker != byAgent {
					path.t.Fatalf("%s has taken a datagram with a change at offset %d", taker, offset)
				}
				// The agent accepts some of them, such as one with a hop count, so the next segment follows a gap.
				path.gatewayNext += 1000
				path.expectToGuest(byAgent, 10)
				path.expectToGuest(byKernel, 10)
			}
		},
		"other headers": func(path *bypassPath) {
			for name, change := range map[string]func([]byte){
				"fragment":    func(datagram []byte) { datagram[inner+6] |= 0x20 },
				"protocol":    func(datagram []byte) { datagram[inner+9] = unix.IPPROTO_UDP },
				"long length": func(datagram []byte) { datagram[inner+3]++ },
				"zero window": func(datagram []byte) { clear(datagram[tcp+14:][:2]) },
				"urgent data": func(datagram []byte) { datagram[tcp+header.TCPFlagsOffset] |= uint8(header.TCPFlagUrg) },
			} {
				datagram := path.encodeDatagram(newDataSegment(path.describeGatewaySegment(), nil, 10, nil))
				change(datagram)
				if taker, _ := path.sendDatagram(path.gatewaySocket, datagram); taker != byAgent {
					path.t.Fatalf("%s has taken a datagram with the change %q", taker, name)
				}
				path.gatewayNext += 1000
				path.expectToGuest(byAgent, 10)
			}
		},
		"an unregistered endpoint": func(path *bypassPath) {
			datagram := path.encodeDatagram(newDataSegment(path.describeGatewaySegment(), nil, 10, nil))
			if taker, _ := path.sendDatagram(listenOnLoopback(path.t, nil), datagram); taker != byAgent {
				path.t.Fatalf("%s has taken the datagram", taker)
			}
			path.expectExchange(byKernel)
		},
		"another tenant's guest with the same addresses": func(path *bypassPath) {
			other := *path
			vm := VM{ID: model.VMID{2}, VNI: testVM.VNI, Address: testVM.Address}
			var err error
			other.attached, err = path.plane.Connect(vm, createScriptedGuest(path.t, &other.guestSocket), GuestState{}, func(time.Time) error { return nil })
			requireSuccess(path.t, err)
			defer other.attached.Disconnect()
			path.renew()
			other.expectFromGuest(byAgent, 10)
			path.expectExchange(byKernel)
		},
	})
}

func TestFastPathYieldsToTheAgent(t *testing.T) {
	runBypassTests(t, map[string]func(*bypassPath){
		"the end of the lease": func(path *bypassPath) {
			path.plane.FastPath.SetLease(0)
			path.expectExchange(byAgent)
			path.renew()
			path.expectExchange(byKernel)
		},
		"a pause": func(path *bypassPath) {
			path.attached.Disconnect()
			path.expectToGuest(byAgent, 10)
		},
		"a verdict": func(path *bypassPath) {
			requireSuccess(path.t, path.plane.Mesh.AddVerdict(path.verdict))
			path.plane.HandleVerdict()
			path.expectToGuest(byAgent, 10)
			// The numbers for the guest's reset include the packets that only the kernel has seen.
			path.attached.connections.ListResets(deadGateways{})
			if sequence, ack, _ := path.attached.connections.GetTickleNumbers(scriptedKey); path.gatewayNext-10-uint32(sequence) != 1021 || uint32(ack) != path.guestNext {
				path.t.Fatalf("the tickle has the numbers %d and %d, expected 1021 below %d, and %d", sequence, ack, path.gatewayNext-10, path.guestNext)
			}
		},
		"another gateway's claim": func(path *bypassPath) {
			results, _ := path.plane.ApplyClaims(path.gateway.Incarnation+1, testVM.ID, 1, []model.SessionClaim{{Connection: scriptedKey, Session: 1, Term: 2}})
			if results[0].Outcome != model.ClaimGranted {
				path.t.Fatalf("the result is %+v, expected a grant", results[0])
			}
			path.expectToGuest(byAgent, 10)
		},
		"the holder's own claim": func(path *bypassPath) {
			path.plane.ApplyClaims(path.gateway.Incarnation, testVM.ID, 1, []model.SessionClaim{{Connection: scriptedKey, Session: 1, Term: 2}})
			path.expectExchange(byKernel)
		},
		"a session that allows failover": func(path *bypassPath) {
			path.header.Mark = tunnel.NewReplayMark(path.guestNext)
			path.expectToGuest(byAgent, 10)
			path.header.Mark = 0
			path.expectExchange(byAgent)
		},
		"a rate limit": func(path *bypassPath) {
			requireSuccess(path.t, path.plane.ApplyRateLimit(path.gateway, &ovgatev1.RateLimit{VmId: testVM.ID[:], DatagramsPerSecond: 1000}))
			path.expectToGuest(byAgent, 10)
			path.expectFromGuest(byAgent, 10)
		},
		"a gateway's SACK": func(path *bypassPath) {
			path.expectPacketToGuest(byAgent, newDataSegment(path.describeGatewaySegment(), sackOption, 1, nil))
			path.expectFromGuest(byAgent, 10)
		},
		"a guest's retransmission timeout": func(path *bypassPath) {
			// The agent knows the time of the first transmission only from the kernel.
			lost := newDataSegment(path.describeGuestSegment(), nil, 10, nil)
			path.expectPacketFromGuest(byKernel, lost)
			time.Sleep(minGuestTimeout)
			path.expectPacketFromGuest(byAgent, lost)
			path.guestNext += 10
			path.expectExchange(byAgent)
		},
		"a lower MTU": func(path *bypassPath) {
			path.plane.applyPathMTU(path.gateway.DataEndpoints[0], &tunnel.Probe{Incarnation: path.gateway.Incarnation, PathMTU: 1000})
			path.expectFromGuest(byAgent, 1000-tunnel.Overhead-packet.EmptySegmentSize+1)
		},
	})
}

// TestFastPathUnderConcurrentWithdrawals lets both programs and the agent compete for the slot.
func TestFastPathUnderConcurrentWithdrawals(t *testing.T) {
	runBypassTests(t, map[string]func(*bypassPath){"no packet is lost": func(path *bypassPath) {
		var reviewer sync.WaitGroup
		done := make(chan struct{})
		defer reviewer.Wait()
		defer close(done)
		reviewer.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					path.attached.reviewFlows()
				}
			}
		})
		for range 200 {
			data := newDataSegment(path.describeGatewaySegment(), nil, 20, nil)
			taker, received := path.sendDatagram(path.gatewaySocket, path.encodeDatagram(data))
			if taker == byAgent {
				received = pollSocket(path.guestSocket)[header.EthernetMinimumSize:]
			}
			if path.gatewayNext += 20; !bytes.Equal(received, data) {
				path.t.Fatalf("the guest has %x from %s, expected %x", received, taker, data)
			}
		}
	}})
}
