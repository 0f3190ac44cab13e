package rawsocket

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// socketID is struct inet_diag_sockid.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// diagnosticRequest is a netlink message with a struct inet_diag_req_v2.
type diagnosticRequest struct {
	unix.NlMsghdr
	Family, Protocol, Extensions, Padding uint8
	States                                uint32
	ID                                    socketID
}

// diagnosticReply is a netlink message with a struct inet_diag_msg.
type diagnosticReply struct {
	unix.NlMsghdr
	Family, State, Timer, Retransmits uint8
	ID                                socketID
	Expires, ReceiveQueueSize         uint32
	SendQueueSize, UserID, Inode      uint32
}

// GetPeerUnreadSize returns the number of bytes in the receive queue of a TCP socket's peer. It reports
// false unless that peer is in this network namespace.
func GetPeerUnreadSize(descriptor int) (size int, ok bool) {
	peer, ok := queryPeer(descriptor)
	return int(peer.ReceiveQueueSize), ok
}

// IsPeerOrphaned reports whether a TCP socket's peer is in this network namespace, and has been closed with output that is not acknowledged yet.
func IsPeerOrphaned(descriptor int) bool {
	peer, ok := queryPeer(descriptor)
	return ok && peer.Inode == 0 && peer.SendQueueSize > 0
}

func queryPeer(descriptor int) (reply diagnosticReply, ok bool) {
	const allBits = ^uint32(0)
	request := diagnosticRequest{Protocol: unix.IPPROTO_TCP, States: allBits, ID: socketID{Cookie: [2]uint32{allBits, allBits}}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	// After an error, the address is nil and the family zero.
	local, _ := unix.Getsockname(descriptor)
	peer, _ := unix.Getpeername(descriptor)
	_, request.ID.Destination, request.ID.DestinationPort = encodeAddress(local)
	request.Family, request.ID.Source, request.ID.SourcePort = encodeAddress(peer)
	if request.Family == 0 {
		return reply, false
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, false
	}
	defer unix.Close(socket)
	message, _ := binary.Append(nil, binary.NativeEndian, request) // It has a fixed size.
	if _, err := unix.Write(socket, message); err != nil {
		return reply, false
	}
	// The kernel has answered during the write. It truncates the reply to the buffer.
	buffer := make([]byte, binary.Size(reply))
	if _, err := unix.Read(socket, buffer); err != nil {
		return reply, false
	}
	_, err = binary.Decode(buffer, binary.NativeEndian, &reply)
	return reply, err == nil && reply.Type == unix.SOCK_DIAG_BY_FAMILY && reply.State != unix.BPF_TCP_LISTEN
}

func encodeAddress(address unix.Sockaddr) (family uint8, host [16]byte, port [2]byte) {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		family = unix.AF_INET
		copy(host[:], address.Addr[:])
		binary.BigEndian.PutUint16(port[:], uint16(address.Port))
	case *unix.SockaddrInet6:
		family, host = unix.AF_INET6, address.Addr
		binary.BigEndian.PutUint16(port[:], uint16(address.Port))
	}
	return family, host, port
}
