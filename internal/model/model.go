// Package model defines the identifiers and the location ordering that all other packages share.
package model

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// VMID identifies one run of a VM. It is random and never reused: a cold start creates a new one.
type VMID [16]byte

// NewVMID returns a random VMID.
func NewVMID() VMID {
	var id VMID
	rand.Read(id[:])
	return id
}

// ParseVMID parses the output of VMID.String.
func ParseVMID(text string) (VMID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(VMID{}) {
		return VMID{}, fmt.Errorf("VM ID %q is not 32 hexadecimal digits", text)
	}
	return VMID(decoded), nil
}

// DecodeVMID converts the binary form of a VMID, which must have 16 bytes.
func DecodeVMID(data []byte) (VMID, error) {
	if len(data) != len(VMID{}) {
		return VMID{}, fmt.Errorf("VM ID has %d bytes, expected %d", len(data), len(VMID{}))
	}
	return VMID(data), nil
}

func (id VMID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id VMID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *VMID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseVMID(string(text))
	return err
}

// IncarnationID identifies one run of a gateway, host agent or control node. It is random and never zero.
type IncarnationID uint64

// NewIncarnationID returns a random IncarnationID.
func NewIncarnationID() IncarnationID {
	var data [8]byte
	rand.Read(data[:])
	return IncarnationID(binary.BigEndian.Uint64(data[:]) | 1)
}

func (id IncarnationID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// VNI is the 24-bit Geneve virtual network identifier of an overlay.
type VNI uint32

// MaxVNI is the largest VNI that the Geneve header can carry.
const MaxVNI VNI = 1<<24 - 1
