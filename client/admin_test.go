package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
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

// ListHosts answers with the broker's address. The page token names the only broker that hears every gateway.
func (broker *fakeBroker) ListHosts(ctx context.Context, request *ovgatev1.ListHostsRequest) (*ovgatev1.ListHostsResponse, error) {
	if call, _ := connect.CallInfoForHandlerContext(ctx); request.PageToken != broker.address {
		call.ResponseHeader().Set(wire.UnheardCountHeader, "1")
	}
	return &ovgatev1.ListHostsResponse{NextPageToken: broker.address}, nil
}

func TestListingComesFromTheBrokerThatHearsMostGateways(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		complete := cluster.startBroker(nil).address
		client := cluster.newClient(Options{}, cluster.broker.address, cluster.startBroker(nil).address, complete)
		client.brokers.brokers[0].trustedUntil.Store(int64(readClock() + time.Hour))
		response, err := client.Admin().ListHosts(t.Context(), &ovgatev1.ListHostsRequest{PageToken: complete})
		check(t, err)
		if response.NextPageToken != complete {
			t.Errorf("the listing is from %s, expected %s", response.NextPageToken, complete)
		}
		_, err = client.Admin().ListHosts(t.Context(), &ovgatev1.ListHostsRequest{PageToken: "no broker"})
		check(t, err)
	})
}

// Backup is refused as by a member with a slow disk, unless the broker has an empty caPEM.
func (broker *fakeBroker) Backup(_ context.Context, _ *ovgatev1.BackupRequest, stream *connect.ServerStream[ovgatev1.BackupResponse]) error {
	if len(broker.caPEM) > 0 {
		stream.ResponseHeader().Set(wire.RefusalHeader, "1")
		return connect.NewError(connect.CodeUnavailable, errors.New("the disk is slow"))
	}
	return stream.Send(&ovgatev1.BackupResponse{})
}

func TestRefusedBackupIsRepeatedAtAnotherBroker(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		healthy := cluster.startBroker(nil)
		cluster.broker.caPEM, healthy.caPEM = cluster.control.CAPEM(), nil
		client := cluster.newClient(Options{}, cluster.broker.address, healthy.address)
		client.brokers.brokers[0].trustedUntil.Store(int64(readClock() + time.Hour))
		stream, err := client.Admin().Backup(t.Context(), &ovgatev1.BackupRequest{})
		check(t, err)
		defer stream.Close()
		if !stream.Receive() {
			t.Fatalf("the backup failed with %v", stream.Err())
		}
	})
}
