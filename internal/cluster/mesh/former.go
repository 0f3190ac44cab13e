package mesh

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// maxFormerPeerCount covers several restarts of every gateway and control node of a large fleet.
	maxFormerPeerCount = 256
	incarnationSize    = 8
)

// recordFormerPeerLocked keeps the keys of a removed peer, whose clients may still present what it has
// sealed or issued. Only a gateway has such clients.
func (mesh *Mesh) recordFormerPeerLocked(peer *Peer) {
	if mesh.credentials.Role != ovgatev1.Role_ROLE_GATEWAY || peer.Role == ovgatev1.Role_ROLE_HOST {
		return
	}
	former := mesh.peers.former
	mesh.peers.former = slices.Insert(former[:min(len(former), maxFormerPeerCount-1)], 0, peer)
}

// getCurrentOrFormerPeer returns nil for an unknown incarnation.
func (mesh *Mesh) getCurrentOrFormerPeer(incarnation model.IncarnationID) *Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	if peer := mesh.peers.byIncarnation[incarnation]; peer != nil {
		return peer
	}
	for _, peer := range mesh.peers.former {
		if peer.Incarnation == incarnation {
			return peer
		}
	}
	return nil
}

// newSealer derives the cipher of a pair of incarnations from their shared secret.
func newSealer(secret []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, nil, "ovgate sealed 1", sha256.Size)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (mesh *Mesh) getSealer(incarnation model.IncarnationID) (cipher.AEAD, error) {
	peer := mesh.getCurrentOrFormerPeer(incarnation)
	if peer == nil || peer.Role != ovgatev1.Role_ROLE_GATEWAY {
		return nil, fmt.Errorf("incarnation %s is no known gateway", incarnation)
	}
	channel, err := peer.getChannel()
	if err != nil {
		return nil, err
	}
	return channel.getSealer()
}

// SealSecret encrypts secret for the gateway incarnation reader. A client may carry the result there.
func (mesh *Mesh) SealSecret(reader model.IncarnationID, secret []byte) ([]byte, error) {
	sealer, err := mesh.getSealer(reader)
	if err != nil {
		return nil, fmt.Errorf("seal secret: %w", err)
	}
	sender := binary.BigEndian.AppendUint64(nil, uint64(mesh.identity.Incarnation))
	return sealer.Seal(slices.Clone(sender), nil, secret, sender), nil
}

// OpenSecret decrypts a result of SealSecret for the local incarnation, also after its sender's verdict.
func (mesh *Mesh) OpenSecret(sealed []byte) ([]byte, error) {
	if len(sealed) < incarnationSize {
		return nil, fmt.Errorf("open secret: it has %d bytes, expected at least %d", len(sealed), incarnationSize)
	}
	sealer, err := mesh.getSealer(model.IncarnationID(binary.BigEndian.Uint64(sealed)))
	if err != nil {
		return nil, fmt.Errorf("open secret: %w", err)
	}
	return sealer.Open(nil, nil, sealed[incarnationSize:], sealed[:incarnationSize])
}
