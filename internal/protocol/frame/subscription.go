package frame

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"
)

// A subscription replaces most Heartbeat frames of a client's sessions with one UDP datagram in each
// DatagramInterval, which nothing acknowledges (journal/idle-sessions.md):
//
//  1. Opened states the gateway's client timeout, which bounds the interval below.
//  2. The client sends the gateway a verdict query. The answer has a Cookie for the query's source.
//  3. Each session presents the Cookie in a Subscribe frame, with a longer interval for its Heartbeat frames.
//  4. The gateway sends heartbeatPrefix, the Cookie and the seconds until the next datagram to that
//     source, while any of those sessions remains.
//  5. A client that misses a datagram sends a Heartbeat frame, which ends that session's subscription.
//  6. A datagram with CancelInterval counts as a missing one. The gateway sends it after it has lost
//     a session's connection, since the datagrams for the other sessions would hide that from the client.
const (
	heartbeatPrefix = "OVGH\x01"
	// HeartbeatDatagramSize is the size that AppendHeartbeatDatagram appends.
	HeartbeatDatagramSize = len(heartbeatPrefix) + len(Cookie{}) + 1
	// DatagramInterval is the longest time between heartbeat datagrams. A verdict takes longer.
	DatagramInterval = 3 * time.Second
	// CancelInterval in a heartbeat datagram ends the subscription.
	CancelInterval time.Duration = 0
	// maxSubscribedInterval keeps the client leg in the tables of NATs and load balancers.
	maxSubscribedInterval = 30 * time.Second
	// intervalsPerClientTimeout bounds the error of a client timeout, which counts from a Heartbeat frame.
	intervalsPerClientTimeout = 20
	cookieEndpointSize        = 4 + 2
)

// GetSubscribedInterval returns the longest time between the frames of a subscribed session, in whole
// seconds. A result of HeartbeatInterval means that clientTimeout is too short for a subscription.
func GetSubscribedInterval(clientTimeout time.Duration) time.Duration {
	return min(max((clientTimeout/intervalsPerClientTimeout).Truncate(time.Second), HeartbeatInterval), maxSubscribedInterval)
}

// Cookie is an IPv4 endpoint and its MAC. It proves that a client receives datagrams there, so that
// nobody can direct heartbeats at a third party. Clients treat it as opaque.
type Cookie [16]byte

// Endpoint returns the destination of the heartbeats.
func (cookie Cookie) Endpoint() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(cookie[:])), binary.BigEndian.Uint16(cookie[4:]))
}

// CookieKey is the secret of one incarnation.
type CookieKey [32]byte

// NewCookieKey returns a random key.
func NewCookieKey() (key CookieKey) {
	rand.Read(key[:])
	return key
}

// IssueCookie returns the Cookie for an IPv4 endpoint.
func (key *CookieKey) IssueCookie(endpoint netip.AddrPort) Cookie {
	encoded := binary.BigEndian.AppendUint16(endpoint.Addr().AsSlice(), endpoint.Port())
	code := hmac.New(sha256.New, key[:])
	code.Write(encoded)
	return Cookie(code.Sum(encoded[:cookieEndpointSize]))
}

// VerifyCookie reports whether key has issued cookie.
func (key *CookieKey) VerifyCookie(cookie Cookie) bool {
	expected := key.IssueCookie(cookie.Endpoint())
	return hmac.Equal(cookie[:], expected[:])
}

// AppendHeartbeatDatagram appends the datagram for the subscription with cookie.
func AppendHeartbeatDatagram(buffer []byte, cookie Cookie, interval time.Duration) []byte {
	buffer = append(append(buffer, heartbeatPrefix...), cookie[:]...)
	return append(buffer, byte(interval/time.Second))
}

// ParseHeartbeatDatagram returns the time until the next datagram, if datagram belongs to the subscription with cookie.
func ParseHeartbeatDatagram(datagram []byte, cookie Cookie) (interval time.Duration, ok bool) {
	payload, hasPrefix := bytes.CutPrefix(datagram, []byte(heartbeatPrefix))
	if !hasPrefix || len(datagram) != HeartbeatDatagramSize || Cookie(payload) != cookie {
		return 0, false
	}
	interval = time.Duration(payload[len(cookie)]) * time.Second
	return interval, interval == CancelInterval || (interval >= HeartbeatInterval && interval <= DatagramInterval)
}

// AppendSubscribe appends a Subscribe frame: cookie, and one byte with the seconds of interval.
func AppendSubscribe(buffer []byte, cookie Cookie, interval time.Duration) []byte {
	buffer = append(AppendHeader(buffer, TypeSubscribe, len(cookie)+1), cookie[:]...)
	return append(buffer, byte(interval/time.Second))
}

// ParseSubscribe decodes the payload of a Subscribe frame.
func ParseSubscribe(payload []byte) (cookie Cookie, interval time.Duration, err error) {
	if len(payload) != len(cookie)+1 {
		return cookie, 0, fmt.Errorf("subscribe frame has %d payload bytes, expected %d", len(payload), len(cookie)+1)
	}
	interval = time.Duration(payload[len(cookie)]) * time.Second
	if interval <= HeartbeatInterval {
		return cookie, 0, fmt.Errorf("subscribe frame has interval %v, expected more than %v", interval, HeartbeatInterval)
	}
	return Cookie(payload), interval, nil
}
