package control

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxNodeFieldCount exceeds the fields of a full batch of location reports, and the hosts of a fleet.
const maxNodeFieldCount = 1 << 17

// maxAdminElementCount is twice the VMs of the largest import.
const maxAdminElementCount = 1 << 20

var (
	nodeCodec  = boundedCodec{maxCount: maxNodeFieldCount, unit: "fields", isCounted: func(protoreflect.FieldDescriptor) bool { return true }}
	adminCodec = boundedCodec{
		maxCount: maxAdminElementCount, unit: "list elements",
		isCounted: func(field protoreflect.FieldDescriptor) bool { return field != nil && field.IsList() },
	}
	withAdminCodecs = connect.WithOptions(
		connect.WithCodec(adminCodec), connect.WithCodec(boundedJSONCodec{"json"}), connect.WithCodec(boundedJSONCodec{"json; charset=utf-8"}),
	)
)

// boundedCodec is Connect's Protobuf codec with a limit on a message's fields. A limit on its bytes
// is not enough: two bytes can encode an element that takes over a hundred in memory.
type boundedCodec struct {
	maxCount int
	unit     string
	// isCounted takes nil for an unknown field.
	isCounted func(protoreflect.FieldDescriptor) bool
}

func (boundedCodec) Name() string { return "proto" }

func (boundedCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (codec boundedCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if codec.countFields(data, message.ProtoReflect().Descriptor()) > codec.maxCount {
		return fmt.Errorf("%s has more than %d %s", proto.MessageName(message), codec.maxCount, codec.unit)
	}
	return proto.Unmarshal(data, message)
}

// countFields includes those of nested messages. It stops beyond maxCount, and where decoding would fail.
func (codec boundedCodec) countFields(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= codec.maxCount {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		field := descriptor.Fields().ByNumber(number)
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += codec.countFields(nested, field.Message())
		}
		if codec.isCounted(field) {
			count++
		}
		data = data[size:]
	}
	return count
}
