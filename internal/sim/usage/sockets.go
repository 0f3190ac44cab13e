// Package usage reads the kernel's resource accounting for the processes and sockets of a run.
package usage

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The layout of sock_diag(7) messages.
const (
	requestBytes         = 56 // struct inet_diag_req_v2
	responseHeaderBytes  = 72 // struct inet_diag_msg
	sourceAddressOffset  = 8
	memoryAttribute      = 7 // INET_DIAG_SKMEMINFO
	memoryAttributeBytes = 4 * (unix.SK_MEMINFO_BACKLOG + 1)
	// socketStates omits TIME_WAIT and SYN_RECV, which are not full sockets.
	socketStates = ^uint32(1<<unix.BPF_TCP_TIME_WAIT | 1<<unix.BPF_TCP_SYN_RECV | 1<<unix.BPF_TCP_NEW_SYN_RECV)
)

// SocketObjectBytes is the slab memory of one polled TCP socket: the sum of the object sizes of
// TCP, sock_inode_cache, dentry, filp, eventpoll_epi, eventpoll_pwq and ep_head in /proc/slabinfo
// on x86-64. The kernel offers no figure for each socket.
const SocketObjectBytes = 2496 + 832 + 192 + 192 + 128 + 64 + 24

// SocketMemory is the kernel memory of a set of sockets.
type SocketMemory struct {
	SocketCount int
	// BufferBytes is queued in either direction, or reserved for that.
	BufferBytes int64
}

// GetTotalBytes returns the memory of the buffers and of the socket objects.
func (memory SocketMemory) GetTotalBytes() int64 {
	return memory.BufferBytes + int64(memory.SocketCount)*SocketObjectBytes
}

// ReadSocketMemory sums over the IPv4 TCP and UDP sockets whose local address is in addresses.
func ReadSocketMemory(addresses map[netip.Addr]bool) (SocketMemory, error) {
	var memory SocketMemory
	for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
		body := make([]byte, requestBytes)
		body[0], body[1], body[2] = unix.AF_INET, protocol, 1<<(memoryAttribute-1)
		binary.NativeEndian.PutUint32(body[4:], socketStates)
		request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
		request.AddRawData(body)
		err := request.ExecuteIter(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY, func(message []byte) bool {
			if len(message) >= responseHeaderBytes && addresses[netip.AddrFrom4([4]byte(message[sourceAddressOffset:]))] {
				attributes, _ := nl.ParseRouteAttr(message[responseHeaderBytes:])
				memory.addSocket(attributes)
			}
			return true
		})
		if err != nil {
			return memory, fmt.Errorf("list the sockets of IP protocol %d: %w", protocol, err)
		}
	}
	return memory, nil
}

func (memory *SocketMemory) addSocket(attributes []syscall.NetlinkRouteAttr) {
	memory.SocketCount++
	for _, attribute := range attributes {
		if attribute.Attr.Type != memoryAttribute || len(attribute.Value) < memoryAttributeBytes {
			continue
		}
		for _, index := range []int{
			unix.SK_MEMINFO_RMEM_ALLOC, unix.SK_MEMINFO_WMEM_QUEUED, unix.SK_MEMINFO_FWD_ALLOC, unix.SK_MEMINFO_OPTMEM, unix.SK_MEMINFO_BACKLOG,
		} {
			// The forward allocation is signed, and can be negative for a moment.
			memory.BufferBytes += int64(int32(binary.NativeEndian.Uint32(attribute.Value[4*index:])))
		}
	}
}
