package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

const nonceSize = 12

type cipherSuite struct {
	secretSize, keySize int
	newHash             func() hash.Hash
	newAEAD             func(key []byte) (cipher.AEAD, error)
}

// cipherSuites has all that crypto/tls can negotiate for TLS 1.3.
var cipherSuites = map[uint16]cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.Size, 16, sha256.New, newAESGCM},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.Size384, 32, sha512.New384, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.Size, chacha20poly1305.KeySize, sha256.New, chacha20poly1305.New},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// secret starts with a traffic secret, whose size depends on the cipher suite.
type secret [sha512.Size384]byte

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s *secret) expandLabel(suite cipherSuite, label string, size int) []byte {
	label = "tls13 " + label
	info := string([]byte{0, byte(size), byte(len(label))}) + label + "\x00"
	result, err := hkdf.Expand(suite.newHash, s[:suite.secretSize], info, size)
	if err != nil {
		panic(fmt.Sprintf("expand %q to %d bytes: %v", label, size, err))
	}
	return result
}

// deriveKey takes a key of cipherSuites (section 7.3).
func (s *secret) deriveKey(suiteID uint16) trafficKey {
	suite := cipherSuites[suiteID]
	aead, err := suite.newAEAD(s.expandLabel(suite, "key", suite.keySize))
	if err != nil {
		panic(fmt.Sprintf("create the cipher of suite %#x: %v", suiteID, err))
	}
	return trafficKey{aead: aead, iv: [nonceSize]byte(s.expandLabel(suite, "iv", nonceSize))}
}

// advanceKey replaces s with the next traffic secret (section 7.2), and returns its key.
func (s *secret) advanceKey(suiteID uint16) trafficKey {
	suite := cipherSuites[suiteID]
	copy(s[:], s.expandLabel(suite, "traffic upd", suite.secretSize))
	return s.deriveKey(suiteID)
}

// trafficKey protects the records of one direction.
type trafficKey struct {
	aead cipher.AEAD
	// sequence is the number of the next record.
	sequence uint64
	// nonce is a field because a variable would be allocated for each call of aead.
	iv, nonce [nonceSize]byte
}

// computeNonce returns the nonce of the next record (section 5.3).
func (key *trafficKey) computeNonce() []byte {
	key.nonce = key.iv
	binary.BigEndian.PutUint64(key.nonce[4:], binary.BigEndian.Uint64(key.iv[4:])^key.sequence)
	return key.nonce[:]
}

// seal appends a record's body to output, which ends with its header.
func (key *trafficKey) seal(output, plaintext []byte) []byte {
	output = key.aead.Seal(output, key.computeNonce(), plaintext, output[len(output)-headerSize:])
	key.sequence++
	return output
}

// open appends the plaintext of a whole record to buffer.
func (key *trafficKey) open(buffer, record []byte) ([]byte, error) {
	plaintext, err := key.aead.Open(buffer, key.computeNonce(), record[headerSize:], record[:headerSize])
	if err == nil {
		key.sequence++
	}
	return plaintext, err
}
