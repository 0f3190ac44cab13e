package control

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

func TestCodecCountsNestedFields(t *testing.T) {
	for nameCount, isAccepted := range map[int]bool{maxNodeFieldCount - 1: true, maxNodeFieldCount: false} {
		data, err := proto.Marshal(&ovgatev1.ReportGatewayRequest{HeardHosts: &ovgatev1.HeardHosts{Names: make([]string, nameCount)}})
		requireSuccess(t, err)
		if err := nodeCodec.Unmarshal(data, &ovgatev1.ReportGatewayRequest{}); (err == nil) != isAccepted {
			t.Errorf("decoding %d names ended with %v, expected success: %t", nameCount, err, isAccepted)
		}
	}
}

func FuzzCodecAgreesWithProtobuf(f *testing.F) {
	f.Add([]byte("\x5a\x04\x0a\x00\x0a\x00"))
	f.Add([]byte("\x5a\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		err, expected := nodeCodec.Unmarshal(data, &ovgatev1.ReportGatewayRequest{}), proto.Unmarshal(data, &ovgatev1.ReportGatewayRequest{})
		if len(data) <= maxNodeFieldCount && (err == nil) != (expected == nil) {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
	})
}

func TestAdminRequestHasALimitedNumberOfElements(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	const count, refusal = 1<<20 + 1, "list elements"
	jsonList := `{"vms":[` + strings.Repeat("{},", count) + "{}]}"
	for _, test := range []struct{ contentType, body, expected string }{
		{"application/proto", strings.Repeat("\x0a\x00", count), refusal},
		{"application/json", jsonList, refusal},
		{"application/json; charset=utf-8", jsonList, refusal},
		{"application/json", `{"unknown":1,"vms":[{"name":"\"` + strings.Repeat(",", count) + `"}]}`, "(1 of 1)"},
		{"application/proto", strings.Repeat("\x10\x00", count) + "\x0a\x00", "(1 of 1)"},
	} {
		url := "https://" + cluster.configs[0].Listen + ovgatev1connect.AdminServiceCreateVMsProcedure
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(test.body))
		requireSuccess(t, err)
		request.Header.Set("Content-Type", test.contentType)
		request.Header.Set("Authorization", "Bearer "+cluster.operatorToken)
		response, err := cluster.transport.RoundTrip(request)
		requireSuccess(t, err)
		answer, err := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(answer), test.expected) {
			t.Errorf("the answer to %s %.30q is %.200q (%v), expected %q", test.contentType, test.body, answer, err, test.expected)
		}
	}
}
