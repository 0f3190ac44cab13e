package clientleg

import (
	"bytes"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// uploadRecorder treats a terminated leg as a session does. Its other methods must not be called.
type uploadRecorder struct {
	PlainHandler
	leg            Leg
	received       []byte
	hasFin, isLost bool
	// expectedSize is the size of the stream that the leg has announced at the loss.
	expectedSize int
	// reservedSize is the sum of the leg's reservations.
	reservedSize int
}

func (recorder *uploadRecorder) OnClientData(data []byte) {
	recorder.received = append(recorder.received, data...)
}
func (recorder *uploadRecorder) OnClientFin([]byte)   { recorder.hasFin = true }
func (*uploadRecorder) OnClientCredit(int)            {}
func (*uploadRecorder) OnClientProgress()             {}
func (*uploadRecorder) ScheduleInput(bool)            {}
func (*uploadRecorder) HasSpareWindowMemory() bool    { return true }
func (*uploadRecorder) ReserveRoundingMemory(int) int { return 0 }
func (recorder *uploadRecorder) ReserveInputMemory(size int) int {
	recorder.reservedSize += size
	return size
}
func (recorder *uploadRecorder) ReserveWindowMemory(size int) int {
	return recorder.ReserveInputMemory(size)
}
func (recorder *uploadRecorder) OnClientLoss(session.Loss) {
	if recorder.isLost = true; !recorder.leg.CloseAfterFin() {
		recorder.expectedSize = len(recorder.received) + recorder.leg.CloseAfterInput()
	}
}

func startTerminatedLeg(t *testing.T, version uint16) (*uploadRecorder, *tls.Conn, *net.TCPConn) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	certificate, err := x509.CreateCertificate(cryptorand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, key)
	requireNoError(t, err)
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	socket, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	accepted, err := listener.Accept()
	requireNoError(t, err)
	descriptor, err := NewTransport(accepted).detachDescriptor()
	requireNoError(t, err)
	records := NewRecordConn(descriptor, nil, nil)
	server := tls.Server(records, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, SessionTicketsDisabled: true})
	client, clientErr := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, MaxVersion: version, DynamicRecordSizingDisabled: true}), make(chan error)
	go func() { clientErr <- client.Handshake() }()
	requireNoError(t, errors.Join(server.Handshake(), <-clientErr))
	descriptor, err = records.DetachDescriptor()
	requireNoError(t, err)
	recorder, isFalse := &uploadRecorder{}, func() bool { return false }
	recorder.leg = NewGroup(func() time.Duration { return 0 }, isFalse, isFalse).NewTerminated(descriptor, Termination{server, records}, nil, recorder)
	t.Cleanup(recorder.leg.Close)
	return recorder, client, socket
}

// The client ends while the leg has no credit, as during a pause. Its bytes must arrive in any case, and a FIN only for a close_notify alert.
func TestOnlyCloseNotifyEndsATerminatedUpload(t *testing.T) {
	data := make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, ending := range []string{"close_notify", "nothing", "partial record", "forged record"} {
			for _, isReset := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %s, reset %t", tls.VersionName(version), ending, isReset), func(t *testing.T) {
					recorder, client, socket := startTerminatedLeg(t, version)
					leg := recorder.leg
					_, err := client.Write(data)
					requireNoError(t, err)
					switch ending {
					case "close_notify":
						err = errors.Join(client.CloseWrite(), socket.SetDeadline(time.Time{}))
					case "partial record":
						_, err = socket.Write([]byte("\x17\x03\x03\x00\x20abc"))
					case "forged record":
						_, err = socket.Write(append([]byte("\x17\x03\x03\x00\x20"), make([]byte, 0x20)...))
					}
					requireNoError(t, errors.Join(err, socket.CloseWrite()))
					waitForEvent(t, leg, unix.POLLRDHUP)
					if isReset {
						requireNoError(t, errors.Join(socket.SetLinger(0), socket.Close()))
						waitForEvent(t, leg, unix.POLLERR)
						leg.HandleEvents(unix.EPOLLERR)
						leg.ContinueInput(MaxSmallSize)
					}
					leg.Open(nil)
					leg.HandleEvents(unix.EPOLLIN | unix.EPOLLRDHUP)
					const increment = 1000
					for credit := frame.InitialCredit; credit < frame.InitialCredit+2*len(data); credit += increment {
						leg.ContinueInput(MaxSmallSize)
						leg.SendCredit(increment, frame.InitialCredit)
					}
					isComplete := ending == "close_notify"
					if !bytes.Equal(recorder.received, data) || recorder.hasFin != isComplete || recorder.isLost != (isReset || !isComplete) {
						t.Errorf("received %d of %d bytes, FIN %t and loss %t", len(recorder.received), len(data), recorder.hasFin, recorder.isLost)
					}
					if !isComplete && (recorder.expectedSize != len(data) || leg.Descriptor() >= 0) {
						t.Errorf("the leg announced %d bytes and has descriptor %d, expected %d and none", recorder.expectedSize, leg.Descriptor(), len(data))
					}
				})
			}
		}
	}
}

// The socket is empty after the loss, but its bytes wait in the leg for as long as the guest reads none.
func TestLostTerminatedLegKeepsItsReservations(t *testing.T) {
	recorder, client, socket := startTerminatedLeg(t, tls.VersionTLS13)
	leg := recorder.leg.(*terminatedLeg)
	leg.reserveExtension(4 << 20)
	leg.buffer.overhead += int32(recorder.ReserveInputMemory(1 << 20))
	expectedSize := recorder.reservedSize
	_, err := client.Write(make([]byte, 40<<10))
	requireNoError(t, errors.Join(err, socket.CloseWrite()))
	waitForEvent(t, leg, unix.POLLRDHUP)
	recorder.OnClientLoss(session.LossReset)
	leg.SendHeartbeat(time.Second)
	leg.SendCredit(0, 2*frame.InitialCredit)
	leg.SendCredit(0, frame.InitialCredit)
	if leg.remainder.Len() == 0 || recorder.reservedSize != expectedSize {
		t.Errorf("the leg holds %d bytes with a reservation of %d, expected %d", leg.remainder.Len(), recorder.reservedSize, expectedSize)
	}
}

func waitForEvent(t *testing.T, leg Leg, event int16) {
	t.Helper()
	descriptors := []unix.PollFd{{Fd: int32(leg.Descriptor()), Events: event}}
	for deadline := time.Now().Add(time.Minute); descriptors[0].Revents&event == 0; {
		if _, err := unix.Poll(descriptors, 100); time.Now().After(deadline) {
			t.Fatalf("event %#x did not occur: %v", event, err)
		}
	}
}
