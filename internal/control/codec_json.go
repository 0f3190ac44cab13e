package control

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// boundedJSONCodec is Connect's JSON codec with the limit of adminCodec.
type boundedJSONCodec struct{ name string }

func (codec boundedJSONCodec) Name() string { return codec.name }

func (boundedJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (boundedJSONCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if countJSONElements(data) > maxAdminElementCount {
		return fmt.Errorf("%s has more than %d list elements", proto.MessageName(message), maxAdminElementCount)
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: isReadRequest(message)}).Unmarshal(data, message); err != nil {
		return fmt.Errorf("%.300s", err.Error()) // It quotes the request.
	}
	return nil
}

// isReadRequest reports whether message changes nothing. In any other request an unknown field is an error,
// because a misspelled restriction would otherwise grant more than the caller has intended.
func isReadRequest(message proto.Message) bool {
	name := string(proto.MessageName(message).Name())
	return slices.ContainsFunc([]string{"Get", "List", "Check", "Backup"}, func(verb string) bool { return strings.HasPrefix(name, verb) })
}

// countJSONElements also counts each empty object or array. It stops beyond maxAdminElementCount.
func countJSONElements(data []byte) (count int) {
	isInString := false
	for index := 0; index < len(data) && count <= maxAdminElementCount; index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[', character == '{', character == ',':
			count++
		case character == ':': // The value is a field, and no element.
			count--
		}
	}
	return count
}
