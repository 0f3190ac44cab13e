package mesh

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// The payload of a Geneve control message starts with the protocol version and a kind.
//
//	kindHello:   a Hello
//	kindMessage: sender incarnation (8), counter (8), a MeshMessage, HMAC-SHA-256 of all that (16)
const (
	protocolVersion = 1
	kindHello       = 1
	kindMessage     = 2

	prefixSize   = 2
	envelopeSize = prefixSize + 8 + 8
	macSize      = 16
)

var (
	errMalformed = errors.New("malformed")
	errBadMAC    = errors.New("bad_mac")
	errReplayed  = errors.New("replayed")
)

func isEnvelope(payload []byte) bool {
	return len(payload) >= envelopeSize+macSize && payload[0] == protocolVersion && payload[1] == kindMessage
}

// getSenderID requires isEnvelope(payload).
func getSenderID(payload []byte) model.IncarnationID {
	return model.IncarnationID(binary.BigEndian.Uint64(payload[prefixSize:]))
}

// ParseMessage decodes the payload of a Geneve control message without authenticating it.
// It fails for a Hello.
func ParseMessage(payload []byte) (*ovgatev1.MeshMessage, error) {
	message := &ovgatev1.MeshMessage{}
	if !isEnvelope(payload) || proto.Unmarshal(payload[envelopeSize:len(payload)-macSize], message) != nil {
		return nil, errMalformed
	}
	return message, nil
}

// channel authenticates the messages between two incarnations. Each direction has its own key.
type channel struct {
	mutex         sync.Mutex
	send, receive hash.Hash
	sendCounter   uint64
	received      replayWindow
	sum           [sha256.Size]byte
	// ticketKey is immutable. Tickets go in one direction, so both ends use the same key.
	ticketKey []byte
	getSealer func() (cipher.AEAD, error)
}

// newChannel derives the keys. firstCounter must exceed every counter that an earlier channel
// between the same incarnations has sent.
func newChannel(self *Identity, peer model.IncarnationID, peerKey []byte, firstCounter uint64) (*channel, error) {
	publicKey, err := ecdh.X25519().NewPublicKey(peerKey)
	if err != nil {
		return nil, fmt.Errorf("parse public key: %w", err)
	}
	secret, err := self.key.ECDH(publicKey)
	if err != nil {
		return nil, fmt.Errorf("derive shared secret: %w", err)
	}
	deriveKey := func(from, to model.IncarnationID) ([]byte, error) {
		return hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("ovgate mesh 1 %s %s", from, to), sha256.Size)
	}
	sendKey, sendErr := deriveKey(self.Incarnation, peer)
	receiveKey, receiveErr := deriveKey(peer, self.Incarnation)
	ticketKey, ticketErr := hkdf.Key(sha256.New, secret, nil, "ovgate ticket 1", sha256.Size)
	if err := errors.Join(sendErr, receiveErr, ticketErr); err != nil {
		return nil, fmt.Errorf("derive keys: %w", err)
	}
	return &channel{
		send: hmac.New(sha256.New, sendKey), receive: hmac.New(sha256.New, receiveKey), sendCounter: firstCounter, ticketKey: ticketKey,
		getSealer: sync.OnceValues(func() (cipher.AEAD, error) { return newSealer(secret) }),
	}, nil
}

// appendSealed appends the whole datagram for an encoded MeshMessage to buffer.
func (c *channel) appendSealed(buffer []byte, sender model.IncarnationID, body []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendCounter++
	buffer = slices.Grow(buffer, tunnel.ControlHeaderSize+envelopeSize+len(body)+macSize)
	buffer = tunnel.AppendControlHeader(buffer)
	payloadOffset := len(buffer)
	buffer = append(buffer, protocolVersion, kindMessage)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(sender))
	buffer = binary.BigEndian.AppendUint64(buffer, c.sendCounter)
	buffer = append(buffer, body...)
	return append(buffer, c.computeMAC(c.send, buffer[payloadOffset:])...)
}

// authenticatePayload accepts each payload of the peer once. isEnvelope(payload) must hold.
func (c *channel) authenticatePayload(payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	macOffset := len(payload) - macSize
	if !hmac.Equal(c.computeMAC(c.receive, payload[:macOffset]), payload[macOffset:]) {
		return errBadMAC
	}
	if !c.received.acceptCounter(binary.BigEndian.Uint64(payload[prefixSize+8:])) {
		return errReplayed
	}
	return nil
}

// rejectEarlierCounters makes every counter up to the highest received one a replay.
func (c *channel) rejectEarlierCounters() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received.rejectEarlierCounters()
}

func (c *channel) computeMAC(mac hash.Hash, data []byte) []byte {
	mac.Reset()
	mac.Write(data)
	return mac.Sum(c.sum[:0])[:macSize]
}
