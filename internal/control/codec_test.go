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
		{"application/json", `{"vms":[{"name":"\"` + strings.Repeat(",", count) + `"}]}`, "(1 of 1)"},
		{"application/proto", strings.Repeat("\x10\x00", count) + "\x0a\x00", "(1 of 1)"},
	} {
		if answer := postAdminRequest(t, cluster, ovgatev1connect.AdminServiceCreateVMsProcedure, test.contentType, test.body); !strings.Contains(answer, test.expected) {
			t.Errorf("the answer to %s %.30q is %.200q, expected %q", test.contentType, test.body, answer, test.expected)
		}
	}
}

// postAdminRequest returns the body of the answer to an operator's request.
func postAdminRequest(t *testing.T, cluster *testCluster, procedure, contentType, body string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+cluster.configs[0].Listen+procedure, strings.NewReader(body))
	requireSuccess(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Authorization", "Bearer "+cluster.operatorToken)
	response, err := cluster.transport.RoundTrip(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return string(answer)
}

func TestJSONRequestThatWritesHasNoUnknownField(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	for _, test := range []struct{ procedure, body, expected string }{
		{ovgatev1connect.AdminServiceCreateTenantProcedure, `{"name":"acme"}`, `"acme"`},
		{ovgatev1connect.AdminServiceCreateTokenProcedure, `{"tenant":"acme","role":"member","user":"contractor","allow":["web-*:22"]}`, `unknown field \"allow\"`},
		{ovgatev1connect.AdminServiceUpdateTenantProcedure, `{"name":"acme","identity_provider":{"group":["a=member"]}}`, `unknown field \"group\"`},
		{ovgatev1connect.AdminServiceDeleteTenantProcedure, `{"name":"acme","` + strings.Repeat("x", 1<<16) + `":true}`, "invalid_argument"},
		{ovgatev1connect.LoginServiceLogoutProcedure, `{"keepSession":true}`, `unknown field \"keepSession\"`},
		{ovgatev1connect.AdminServiceListTenantsProcedure, `{"unknown":1}`, `"acme"`},
	} {
		if answer := postAdminRequest(t, cluster, test.procedure, "application/json", test.body); !strings.Contains(answer, test.expected) || len(answer) > 1<<10 {
			t.Errorf("the answer to %.100s has %d bytes and is %.200q, expected a short one with %q", test.body, len(answer), answer, test.expected)
		}
	}
	if answer := postAdminRequest(t, cluster, ovgatev1connect.AdminServiceListTokensProcedure, "application/json", `{"tenant":"acme"}`); strings.Contains(answer, "contractor") {
		t.Errorf("the tokens are %s, expected none from the refused request", answer)
	}
}
