package client

import (
	"context"
	"net/http"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// CheckHostReboot aborts the request if its name is the broker's address.
func (broker *fakeBroker) CheckHostReboot(_ context.Context, request *ovgatev1.CheckHostRebootRequest) (*ovgatev1.CheckHostRebootResponse, error) {
	if request.Name == broker.address {
		panic(http.ErrAbortHandler)
	}
	return &ovgatev1.CheckHostRebootResponse{}, nil
}

func TestLostRebootCheckIsRepeatedAtAnotherBroker(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{}, cluster.broker.address, cluster.startBroker(nil).address)
		first := client.brokers.brokers[0]
		first.trustedUntil.Store(int64(readClock() + time.Hour))
		_, err := client.Admin().CheckHostReboot(t.Context(), &ovgatev1.CheckHostRebootRequest{Name: first.address})
		check(t, err)
	})
}
