package control

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestCodecCountsNestedFields(t *testing.T) {
	for nameCount, isAccepted := range map[int]bool{maxNodeFieldCount - 1: true, maxNodeFieldCount: false} {
		data, err := proto.Marshal(&ovgatev1.ReportGatewayRequest{HeardHosts: &ovgatev1.HeardHosts{Names: make([]string, nameCount)}})
		requireSuccess(t, err)
		if err := (boundedCodec{}).Unmarshal(data, &ovgatev1.ReportGatewayRequest{}); (err == nil) != isAccepted {
			t.Errorf("decoding %d names ended with %v, expected success: %t", nameCount, err, isAccepted)
		}
	}
}

func FuzzCodecAgreesWithProtobuf(f *testing.F) {
	f.Add([]byte("\x5a\x04\x0a\x00\x0a\x00"))
	f.Add([]byte("\x5a\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		err, expected := boundedCodec{}.Unmarshal(data, &ovgatev1.ReportGatewayRequest{}), proto.Unmarshal(data, &ovgatev1.ReportGatewayRequest{})
		if len(data) <= maxNodeFieldCount && (err == nil) != (expected == nil) {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
	})
}
