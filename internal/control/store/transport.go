package store

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"reflect"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"
)

// peerAcknowledgmentTimeout ends a connection between members on which TCP gets no acknowledgment.
// A new connection works as soon as an outage ends, whereas the delay of a retransmission doubles.
const peerAcknowledgmentTimeout = 3 * time.Second

// peerKeepAlive applies peerAcknowledgmentTimeout to the reader of a Raft stream, which sends no data.
var peerKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}

// transferAcknowledgmentTimeout applies while a member sends its replica. The kernel also counts the
// time with a zero window, and the receiver reads nothing while it decodes and writes the log.
const transferAcknowledgmentTimeout = 2 * time.Minute

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// setTransferTimeout applies transferAcknowledgmentTimeout to the connection of request, which serves no other request.
func setTransferTimeout(request *http.Request) error {
	connection := request.Context().Value(connectionKey{}).(net.Conn)
	for {
		wrapper, isWrapper := connection.(interface{ NetConn() net.Conn })
		if !isWrapper {
			break
		}
		connection = wrapper.NetConn()
	}
	socket, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	return setUserTimeout(socket, transferAcknowledgmentTimeout)
}

func setAcknowledgmentTimeout(_, _ string, socket syscall.RawConn) error {
	return setUserTimeout(socket, peerAcknowledgmentTimeout)
}

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// configurePeerTransport makes roundTripper dial without a proxy, and with peerAcknowledgmentTimeout.
func configurePeerTransport(roundTripper *http.Transport, config Config) error {
	source, err := net.ResolveTCPAddr("tcp", config.sourceHost()+":0")
	if err != nil {
		return err
	}
	dialer := net.Dialer{LocalAddr: source, Timeout: 2 * time.Second, KeepAliveConfig: peerKeepAlive, Control: setAcknowledgmentTimeout}
	roundTripper.Proxy, roundTripper.DialContext = nil, dialer.DialContext
	config.applyKeyPair(roundTripper.TLSClientConfig)
	roundTripper.TLSClientConfig.ServerName = newPeerTLSInfo(config).ServerName
	roundTripper.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error { return config.checkPeer(state.PeerCertificates[0]) }
	return nil
}

// restartRaftTransport applies configurePeerTransport to server, which must not have started.
// etcd has no setting for its dialer, and NewServer has already begun to dial.
func restartRaftTransport(server *etcdserver.EtcdServer, config Config) error {
	transport := getRaftTransport(server)
	transport.Stop()
	if err := transport.Start(); err != nil {
		return err
	}
	for _, field := range []reflect.Value{
		reflect.ValueOf(transport).Elem().FieldByName("streamRt"),
		reflect.ValueOf(transport).Elem().FieldByName("pipelineRt"),
		reflect.ValueOf(server).Elem().FieldByName("peerRt"), // requests for versions, leases and hashes
	} {
		if err := configurePeerTransport(readUnexportedPointer[http.Transport](field), config); err != nil {
			return err
		}
	}
	for _, peer := range config.listPeers() {
		transport.AddPeer(peer.computeID(), []string{peer.formatURL()})
	}
	return nil
}

func getRaftTransport(server *etcdserver.EtcdServer) *rafthttp.Transport {
	return readUnexportedPointer[rafthttp.Transport](reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("transport"))
}

// readUnexportedPointer panics, in every test, if another version of etcd lacks field or has changed its type.
func readUnexportedPointer[Target rafthttp.Transport | http.Transport](field reflect.Value) *Target {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(*Target)
}
