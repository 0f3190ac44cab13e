package control

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxNodeFieldCount exceeds the fields of a full batch of location reports, and the hosts of a fleet.
const maxNodeFieldCount = 1 << 17

// boundedCodec is Connect's Protobuf codec with a limit on a message's fields. A limit on its bytes
// is not enough: two bytes can encode an element that takes over a hundred in memory.
type boundedCodec struct{}

func (boundedCodec) Name() string { return "proto" }

func (boundedCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (boundedCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if countFields(data, message.ProtoReflect().Descriptor()) > maxNodeFieldCount {
		return fmt.Errorf("%s has more than %d fields", proto.MessageName(message), maxNodeFieldCount)
	}
	return proto.Unmarshal(data, message)
}

// countFields includes those of nested messages. It stops beyond maxNodeFieldCount, and where decoding would fail.
func countFields(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxNodeFieldCount {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += countFields(nested, field.Message())
		}
		count++
		data = data[size:]
	}
	return count
}
