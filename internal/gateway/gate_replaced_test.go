package gateway

import (
	"errors"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func TestReplacedGateObeysTheOperatorsDrain(t *testing.T) {
	g := newGate(100)
	g.setReady()
	g.setReplaced(true)
	g.markTerminating()
	if err := g.admitRequest(&loop.Request{ID: 1, Tenant: "a"}, originNew); err != nil {
		t.Errorf("the admission without a drain returned %v", err)
	}
	g.applyDrain(&ovgatev1.Drain{Draining: true})
	if err := g.admitRequest(&loop.Request{ID: 2, Tenant: "a"}, originNew); !errors.Is(err, errDraining) {
		t.Errorf("the admission after the drain returned %v, expected %v", err, errDraining)
	}
}
