package guest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	manualPort      = 1000
	testTimeout     = 30 * time.Second
	childVariable   = "OVGATE_GUEST_TEST_CHILD"
	peerSegmentSize = 1384

	flagSYN = header.TCPFlagSyn
	flagACK = header.TCPFlagAck
	flagFIN = header.TCPFlagFin
	flagRST = header.TCPFlagRst
)

var (
	testIdentity  = Identity{ID: model.VMID{1}, Name: "web", Tenant: "demo", Address: netip.MustParseAddr("10.0.0.2")}
	guestAddress  = tcpip.AddrFrom4(testIdentity.Address.As4())
	peerAddress   = tcpip.AddrFrom4([4]byte{198, 19, 240, 1})
	testFactories = []ApplicationFactory{func(*VM, []byte) (Application, error) { return &manualApplication{}, nil }}
)

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	if err := restoreAndSave(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// restoreAndSave restores the VM on stdin, and writes its state to stdout.
func restoreAndSave() error {
	state, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	vm, err := Restore(state, testFactories)
	if err != nil {
		return err
	}
	if state, err = vm.Save(); err != nil {
		return err
	}
	_, err = os.Stdout.Write(state)
	return err
}

// manualApplication leaves its newest connection to the test.
type manualApplication struct {
	connection *Connection
	onReady    func()
	events     []ResumeEvent
}

func (*manualApplication) Ports() []uint16            { return []uint16{manualPort} }
func (*manualApplication) Save() []byte               { return nil }
func (a *manualApplication) Resume(event ResumeEvent) { a.events = append(a.events, event) }

func (a *manualApplication) Ready() {
	if a.onReady != nil {
		a.onReady()
	}
}

func (a *manualApplication) Accept(connection *Connection) Handler {
	a.connection = connection
	return a
}

func (a *manualApplication) RestoreHandler(connection *Connection, _ []byte) (Handler, error) {
	return a.Accept(connection), nil
}

// harness holds the current copy of a VM and the segments that it has sent.
type harness struct {
	t        testing.TB
	vm       *VM
	segments chan header.TCP
}

func newHarness(t testing.TB) *harness {
	vm, err := New(testIdentity, testFactories)
	if err != nil {
		t.Fatal(err)
	}
	h := &harness{t: t, vm: vm, segments: make(chan header.TCP, 1<<14)}
	t.Cleanup(func() { h.vm.Destroy() })
	vm.Start(h.collectPackets)
	return h
}

func (h *harness) collectPackets(packets [][]byte) {
	for _, packet := range packets {
		h.segments <- slices.Clone(header.IPv4(packet).Payload())
	}
}

// migrate replaces the VM by a copy whose state has been restored and saved in another process.
func (h *harness) migrate() {
	h.t.Helper()
	h.vm.Pause()
	state, err := h.vm.Save()
	if err != nil {
		h.t.Fatal(err)
	}
	h.vm.Destroy()
	child := exec.Command(os.Args[0])
	child.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
	child.Stdin, child.Stderr = bytes.NewReader(state), os.Stderr
	if state, err = child.Output(); err != nil {
		h.t.Fatalf("restore in a child process: %v", err)
	}
	if h.vm, err = Restore(state, testFactories); err != nil {
		h.t.Fatal(err)
	}
	h.vm.Resume(h.collectPackets, ResumeEvent{})
}

func (h *harness) getApplication() *manualApplication {
	return h.vm.Application(0).(*manualApplication)
}

func (h *harness) useConnection(function func(*Connection)) {
	h.t.Helper()
	if !h.vm.Call(func() { function(h.getApplication().connection) }) {
		h.t.Fatal("the VM is not running")
	}
}

func (h *harness) write(data string) {
	h.t.Helper()
	h.useConnection(func(connection *Connection) {
		if _, err := connection.Write([]byte(data)); err != nil {
			h.t.Errorf("write %d bytes: %v", len(data), err)
		}
	})
}

// expectRead reads until an error, and compares the data and that error.
func (h *harness) expectRead(expectedData string, expectedError error) {
	h.t.Helper()
	var data []byte
	var err error
	h.useConnection(func(connection *Connection) {
		for buffer := make([]byte, 1000); err == nil; {
			var count int
			count, err = connection.Read(buffer)
			data = append(data, buffer[:count]...)
		}
	})
	if string(data) != expectedData || !errors.Is(err, expectedError) {
		h.t.Fatalf("read %.40q (%d bytes) and %v, expected %.40q (%d bytes) and %v", data, len(data), err, expectedData, len(expectedData), expectedError)
	}
}

func (h *harness) expectOpenConnections(expected int) {
	h.t.Helper()
	if count := h.vm.Statistics().OpenConnectionCount; count != expected {
		h.t.Fatalf("%d connections are open, expected %d", count, expected)
	}
}

// waitForSegment discards segments until one matches.
func (h *harness) waitForSegment(description string, matches func(header.TCP) bool) header.TCP {
	h.t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case segment := <-h.segments:
			if matches(segment) {
				return segment
			}
		case <-timeout:
			h.t.Fatalf("the guest sent no %s", description)
		}
	}
}

func (h *harness) waitForFlags(flags header.TCPFlags) header.TCP {
	h.t.Helper()
	return h.waitForSegment(flags.String(), func(segment header.TCP) bool { return segment.Flags().Contains(flags) })
}

func (h *harness) waitForData(sequence uint32, data string) {
	h.t.Helper()
	h.waitForSegment(fmt.Sprintf("segment with %.40q", data), func(segment header.TCP) bool {
		return segment.SequenceNumber() == sequence && string(segment.Payload()) == data
	})
}

func (h *harness) discardSegments() {
	for len(h.segments) > 0 {
		<-h.segments
	}
}

// scriptedPeer is the remote end of one connection. The test sets each segment's fields.
type scriptedPeer struct {
	*harness
	localPort, guestPort uint16
	sequence, ack        uint32
	window               uint16
}

func (h *harness) newPeer(localPort, guestPort uint16) *scriptedPeer {
	return &scriptedPeer{harness: h, localPort: localPort, guestPort: guestPort, sequence: 1<<32 - 3, window: 65535}
}

func (p *scriptedPeer) buildPacket(flags header.TCPFlags, data string) []byte {
	var options []byte
	if flags.Contains(flagSYN) {
		options = []byte{
			header.TCPOptionMSS, 4, peerSegmentSize >> 8, peerSegmentSize & 0xff,
			header.TCPOptionSACKPermitted, 2, header.TCPOptionNOP, header.TCPOptionNOP,
			header.TCPOptionWS, 3, 4, header.TCPOptionNOP,
		}
	}
	packet := slices.Concat(make([]byte, header.IPv4MinimumSize+header.TCPMinimumSize), options, []byte(data))
	ip := header.IPv4(packet)
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(packet)), TTL: 64, Protocol: uint8(header.TCPProtocolNumber), SrcAddr: peerAddress, DstAddr: guestAddress})
	ip.SetChecksum(^ip.CalculateChecksum())
	segment := header.TCP(ip.Payload())
	segment.Encode(&header.TCPFields{
		SrcPort: p.localPort, DstPort: p.guestPort, SeqNum: p.sequence, AckNum: p.ack,
		DataOffset: uint8(header.TCPMinimumSize + len(options)), Flags: flags, WindowSize: p.window,
	})
	segment.SetChecksum(^checksum.Checksum(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, peerAddress, guestAddress, uint16(len(segment)))))
	p.sequence += uint32(len(data))
	if flags.Intersects(flagSYN | flagFIN) {
		p.sequence++
	}
	return packet
}

func (p *scriptedPeer) send(flags header.TCPFlags, data string) {
	p.vm.Deliver([][]byte{p.buildPacket(flags, data)})
}

func (p *scriptedPeer) startHandshake() {
	p.t.Helper()
	p.send(flagSYN, "")
	p.ack = p.waitForFlags(flagSYN|flagACK).SequenceNumber() + 1
}

func (h *harness) connect(localPort, guestPort uint16) *scriptedPeer {
	h.t.Helper()
	peer := h.newPeer(localPort, guestPort)
	peer.startHandshake()
	peer.send(flagACK, "")
	return peer
}

// receiveData waits for data at the next sequence number, and acknowledges it.
func (p *scriptedPeer) receiveData(data string) {
	p.t.Helper()
	p.waitForData(p.ack, data)
	p.ack += uint32(len(data))
	p.send(flagACK, "")
}

// receiveFIN waits for a FIN at the next sequence number, and acknowledges it.
func (p *scriptedPeer) receiveFIN() {
	p.t.Helper()
	if sequence := p.waitForFlags(flagFIN).SequenceNumber(); sequence != p.ack {
		p.t.Fatalf("FIN has sequence number %d, expected %d", sequence, p.ack)
	}
	p.ack++
	p.send(flagACK, "")
}
