package gateway

import (
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func TestSessionFilterIgnoresTheCaseOfAVM(t *testing.T) {
	session := &loop.Request{Targets: []loop.Target{{Name: "build-1"}}}
	for name, expected := range map[string]bool{"": true, "build-1": true, "Build-1": true, "build-2": false} {
		matches, err := newSessionFilter(&ovgatev1.ListSessionsRequest{Vm: name})
		if err != nil || matches(session) != expected {
			t.Errorf("the filter for VM %q has the error %v, and is expected to return %t for build-1", name, err, expected)
		}
	}
}
