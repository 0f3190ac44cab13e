package traffic

import (
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/record"
)

// Each direction of a session is an opening frame followed by ordinary frames. An ordinary
// frame is a header and pseudorandom content, and a message's size includes its headers:
//
//	bytes 0      frameType
//	bytes 1-2    size of the frame
//	bytes 3-6    argument
//	bytes 7-11   hash of bytes 0-6, the stream's key and the frame's offset
const (
	wireVersion   = 1
	openingSize   = 58
	headerSize    = 12
	maxFrameSize  = 16 << 10
	lastFrameSize = 48
)

type frameType uint8

const (
	frameData    frameType = iota + 1 // Needs no answer.
	frameRequest                      // Ends a message. The argument is the size of the answer.
	frameProbe                        // Ends a probe. The argument is the record.Sent.PauseTag.
)

type frameHeader struct {
	Type     frameType
	Size     uint16
	Argument uint32
}

func (header frameHeader) encode(key, offset uint64) (data [headerSize]byte) {
	fields := uint64(header.Type) | uint64(header.Size)<<8 | uint64(header.Argument)<<24
	hash := mixBits(mixBits(key^offset) ^ fields)
	binary.LittleEndian.PutUint64(data[:], fields|hash<<56)
	binary.LittleEndian.PutUint32(data[8:], uint32(hash>>8))
	return data
}

// decodeHeader reports whether data is a header that the stream's sender can have written at offset.
func decodeHeader(data [headerSize]byte, key, offset uint64) (header frameHeader, isValid bool) {
	header = frameHeader{
		Type:     frameType(data[0]),
		Size:     binary.LittleEndian.Uint16(data[1:]),
		Argument: binary.LittleEndian.Uint32(data[3:]),
	}
	return header, header.Size >= headerSize && header.encode(key, offset) == data
}

type closeMode uint8

const (
	closeClientFIN closeMode = iota
	closeGuestFIN
	closeHalf
	closeClientReset
	closeVerification // Both ends send one last frame; the client closes first.
)

// identity names a VM and its tenant.
type identity struct {
	TenantHash uint64
	VM         model.VMID
}

func newIdentity(tenant string, vm model.VMID) identity {
	hash := fnv.New64a()
	hash.Write([]byte(tenant))
	return identity{TenantHash: hash.Sum64(), VM: vm}
}

// opening is the first frame of each direction. The client states the session's parameters and
// the VM that it expects. The guest answers with the same frame only if it is that VM.
type opening struct {
	Version   uint8
	Session   record.SessionID
	Kind      int32
	CloseMode closeMode
	CloseTime int64
	StopTime  int64 // Scheduled traffic stops and read limits are lifted.
	Identity  identity
}

func (frame opening) encode() []byte {
	data := appendFixed(make([]byte, 0, openingSize), frame)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeOpening(data [openingSize]byte) (frame opening, isValid bool) {
	_, err := binary.Decode(data[:], binary.LittleEndian, &frame)
	return frame, err == nil && frame.Version == wireVersion && [openingSize]byte(frame.encode()) == data
}

// appendFixed encodes a value that has only fixed-size fields.
func appendFixed[T opening | endpointState | []message](data []byte, value T) []byte {
	data, err := binary.Append(data, binary.LittleEndian, value)
	if err != nil {
		panic(err) // The type has gained a field of variable size.
	}
	return data
}
