package traffic

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
)

// A published session has no Opened frame to name its VM. Its guest recognizes the session by the
// PROXY protocol header, and answers that with its VM ID before the opening exchange.

const (
	proxySignature  = "\r\n\r\n\x00\r\nQUIT\n"
	proxyHeaderSize = 28
	// stepTimeout is the wait for one name server or one address, after which a client tries the next.
	stepTimeout = time.Second
)

// PublicNetwork describes how published services are reached.
type PublicNetwork struct {
	Zone        string
	NameServers []string
	// GatewayNames attributes a session to a gateway in the records. It has no part in the choice of one.
	GatewayNames map[netip.Addr]string
}

// answerProxyHeader returns data without a leading PROXY header.
func (handler *handler) answerProxyHeader(data []byte) []byte {
	if handler.endpoint.Opening.Version != 0 || len(data) < proxyHeaderSize || !bytes.HasPrefix(data, []byte(proxySignature)) {
		return data
	}
	handler.unsent = append(handler.unsent, handler.application.identity.VM[:]...)
	return data[proxyHeaderSize:]
}

// queryName asks the name servers in random order, without a cache, as separate users would.
func (dialer *productDialer) queryName(ctx context.Context, name string, recordType uint16) (answer []dns.RR, err error) {
	// Without a source address, the kernel would search for a port that no user's UDP socket has.
	resolver := dns.Client{Timeout: stepTimeout, Dialer: dialer.newSocketDialer(false)}
	servers := dialer.public.NameServers
	for _, index := range rand.Perm(len(servers)) {
		var response *dns.Msg
		if response, _, err = resolver.ExchangeContext(ctx, new(dns.Msg).SetQuestion(name, recordType), servers[index]); err != nil {
			continue
		}
		if len(response.Answer) > 0 {
			return response.Answer, nil
		}
		err = fmt.Errorf("no answer, with response code %s", dns.RcodeToString[response.Rcode])
	}
	return nil, fmt.Errorf("resolve %s: %w", name, err)
}

func (dialer *productDialer) resolveEndpoints(ctx context.Context, name string) (endpoints []netip.AddrPort, err error) {
	port, isKnown := dialer.publicPorts.Load(name)
	if !isKnown {
		answer, err := dialer.queryName(ctx, name, dns.TypeSRV)
		if err != nil {
			return nil, err
		}
		port, _ = dialer.publicPorts.LoadOrStore(name, answer[0].(*dns.SRV).Port)
	}
	answer, err := dialer.queryName(ctx, name, dns.TypeA)
	for _, address := range answer {
		endpoints = append(endpoints, netip.AddrPortFrom(netip.AddrFrom4([4]byte(address.(*dns.A).A.To4())), port.(uint16)))
	}
	return endpoints, err
}

// dialPublished is a dialFunction. Like curl, it tries the next address only if connect fails.
func (dialer *productDialer) dialPublished(ctx context.Context, destination target, attempt *record.Attempt) (clientConnection, error) {
	attempt.IsPublished, attempt.Code = true, string(client.CodeIngressUnavailable)
	name := strings.TrimPrefix(destination.name, ServicePrefix) + "." + destination.tenant + "." + dialer.public.Zone + "."
	endpoints, err := dialer.resolveEndpoints(ctx, name)
	for _, endpoint := range endpoints {
		attempt.GatewayDials = append(attempt.GatewayDials, record.GatewayDial{Endpoint: endpoint.String(), Time: monotime.Now()})
		var socket *net.TCPConn
		if socket, err = dialer.connectSocket(ctx, endpoint); err != nil {
			continue
		}
		attempt.GatewayDials[len(attempt.GatewayDials)-1].ClientEndpoint = socket.LocalAddr().String()
		connection := &plainConnection{TCPConn: socket}
		stop := context.AfterFunc(ctx, connection.Abort)
		_, err = io.ReadFull(connection, attempt.VM[:])
		if stop(); err != nil {
			connection.Abort()
			attempt.Code = string(client.CodeConnectionReset)
			break
		}
		attempt.Code, attempt.Gateway, attempt.GatewayEndpoint = "", dialer.public.GatewayNames[endpoint.Addr()], endpoint.String()
		attempt.ProductID = socket.LocalAddr().String() // The gateway's audit records have the client's endpoint.
		return connection, nil
	}
	return nil, err
}

// connectSocket resets a connection whose handshake completes as its timeout expires. The guest
// would take an ordinary close for the end of a stream that no session has sent.
func (dialer *productDialer) connectSocket(ctx context.Context, endpoint netip.AddrPort) (*net.TCPConn, error) {
	socketDialer := dialer.newSocketDialer(true)
	socketDialer.Timeout = stepTimeout
	socketDialer.Control = func(network, address string, raw syscall.RawConn) error {
		var optionError error
		err := raw.Control(func(descriptor uintptr) {
			optionError = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
		return errors.Join(err, optionError, deferPortSelection(network, address, raw))
	}
	socket, err := socketDialer.DialContext(ctx, "tcp", endpoint.String())
	if err != nil {
		return nil, err
	}
	return socket.(*net.TCPConn), socket.(*net.TCPConn).SetLinger(-1)
}

// plainConnection implements clientConnection with the kernel's TCP alone.
type plainConnection struct {
	*net.TCPConn
	// A reset is reported once. After a Write has taken it, the socket reads as if it had received a FIN.
	writeMutex sync.Mutex
	writeErr   error
}

func (connection *plainConnection) Write(data []byte) (size int, err error) {
	connection.writeMutex.Lock()
	defer connection.writeMutex.Unlock()
	size, err = connection.TCPConn.Write(data)
	connection.writeErr = cmp.Or(connection.writeErr, err)
	return size, err
}

func (connection *plainConnection) Read(buffer []byte) (int, error) {
	size, err := connection.TCPConn.Read(buffer)
	if errors.Is(err, io.EOF) {
		connection.writeMutex.Lock()
		defer connection.writeMutex.Unlock()
		// EPIPE means that the FIN came first.
		if errors.Is(connection.writeErr, unix.ECONNRESET) {
			err = connection.writeErr
		}
	}
	return size, err
}

func (connection *plainConnection) Abort() {
	_ = connection.SetLinger(0) // It fails only after Close.
	connection.Close()
}

func (connection *plainConnection) Err() (socketErr error) {
	raw, err := connection.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			if code, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ERROR); code != 0 {
				socketErr = unix.Errno(code)
			}
		})
	}
	return errors.Join(err, socketErr)
}
