package public

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/clientleg"
)

// A listener whose SYN queue is full answers with a cookie, and opens a socket for every segment that matches it. That includes
// a retransmission after the socket's reset, and in Linux 6.1 a segment that follows a lost one (journal/bugs/cookies-on-a-published-port.md).

const (
	// cookieLifetime is the time for which Linux accepts a cookie.
	cookieLifetime = 2 * time.Minute
	// maxCookieShift is the number of bytes by which a matching segment can be late. A cookie encodes one of four MSS values in that sum.
	maxCookieShift = 3
	// maxSequenceCount bounds one generation of a sequenceTable.
	maxSequenceCount = 1 << 16
	// maxSavedSYNSize is that of the IPv4 and TCP headers with all options.
	maxSavedSYNSize = 120
)

// sequenceTable keeps the initial sequence number of each tuple for cookieLifetime, or until maxSequenceCount later ones have been added.
type sequenceTable struct {
	// generations has the newer one first.
	generations [2]map[tuple]uint32
	rotatedAt   time.Duration
}

func (table *sequenceTable) setSequence(t tuple, sequence uint32, now time.Duration) {
	if newest := table.generations[0]; newest == nil || len(newest) >= maxSequenceCount || now-table.rotatedAt >= cookieLifetime {
		table.generations, table.rotatedAt = [2]map[tuple]uint32{{}, newest}, now
	}
	table.generations[0][t] = sequence
}

func (table *sequenceTable) getSequence(t tuple) (sequence uint32, isKnown bool) {
	if sequence, isKnown = table.generations[0][t]; !isKnown {
		sequence, isKnown = table.generations[1][t]
	}
	return sequence, isKnown
}

// cookieGuard is safe for concurrent use.
type cookieGuard struct {
	mutex sync.Mutex
	// released has the SYNs that have passed the gate, and admitted the connections from cookies.
	released, admitted sequenceTable
}

func (guard *cookieGuard) recordSYN(t tuple, sequence uint32, now time.Duration) {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	guard.released.setSequence(t, sequence, now)
}

// admitCookie reports whether a connection from a cookie is the first for its SYN, and begins at that SYN's first byte.
func (guard *cookieGuard) admitCookie(t tuple, sequence uint32, now time.Duration) bool {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	if first, isKnown := guard.admitted.getSequence(t); isKnown && sequence-first+maxCookieShift <= 2*maxCookieShift {
		return false
	}
	// A refused one counts too, since its client gets a RST.
	guard.admitted.setSequence(t, sequence, now)
	expected, isKnown := guard.released.getSequence(t)
	return !isKnown || sequence == expected || sequence-expected > maxCookieShift
}

// cookieRecordSize is that of a tuple and its big-endian initial sequence number.
const cookieRecordSize = len(tuple{}) + 4

// ExportCookies returns the connections from cookies that this process has seen, with the older generation first.
func (server *Server) ExportCookies() (encoded []byte) {
	guard := &server.cookies
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	for _, generation := range slices.Backward(guard.admitted.generations[:]) {
		for t, sequence := range generation {
			encoded = binary.BigEndian.AppendUint32(append(encoded, t[:]...), sequence)
		}
	}
	return encoded
}

// ImportCookies takes a result of the predecessor's ExportCookies, because the listeners still accept those cookies.
func (server *Server) ImportCookies(encoded []byte) {
	guard, now := &server.cookies, server.config.GetTime()
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	for ; len(encoded) >= cookieRecordSize; encoded = encoded[cookieRecordSize:] {
		guard.admitted.setSequence(tuple(encoded), binary.BigEndian.Uint32(encoded[len(tuple{}):]), now)
	}
}

// verifyCookie reports false for a connection that may give the guest wrong bytes.
func (server *Server) verifyCookie(accepted acceptedClient) bool {
	if takeSavedSYN(accepted.descriptor) {
		return true
	}
	if sequence, ok := clientleg.GetInitialSequence(accepted.descriptor); ok {
		return server.cookies.admitCookie(accepted.getTuple(), sequence, server.config.GetTime())
	}
	// Either the process lacks CAP_NET_ADMIN, or the client has already reset the connection.
	_, err := unix.Getpeername(accepted.descriptor)
	return err == nil
}

// takeSavedSYN frees the SYN of an accepted socket. It reports false if there is none, as after a cookie.
func takeSavedSYN(descriptor int) bool {
	var headers [maxSavedSYNSize]byte
	size := uint32(len(headers))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_TCP, unix.TCP_SAVED_SYN, uintptr(unsafe.Pointer(&headers)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0 && size > 0
}
