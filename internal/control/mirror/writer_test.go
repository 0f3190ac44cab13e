package mirror

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/internal/model"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWriteDoesNotUseAQuorumRoundThatStartedBeforeIt(t *testing.T) {
	// The test performs the quorum rounds. No mutation writes, so there is no store.
	mirror, now := New(Config{MaxOperationCount: 16, Metrics: prometheus.NewRegistry(), Logger: slog.Default()}), time.Now().Add(time.Hour)
	mirror.confirmedAt.Store(&now)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { mirror.Reports.run(ctx, nil) })
	enqueueRequest := func(mutation directory.Mutation) chan error {
		request := &writeRequest{ctx: ctx, mutation: mutation, result: make(chan error, 1)}
		mirror.Reports.queue <- request
		return request.result
	}

	firstResult := enqueueRequest(func(*directory.Transaction) error { return nil })
	<-mirror.roundTrigger
	firstRound := mirror.startRound()
	// Another control node commits the tenant after the first round has read the store's revision.
	hasTenant := false
	secondResult := enqueueRequest(func(transaction *directory.Transaction) error {
		hasTenant = transaction.Tenants["red"] != nil
		return nil
	})
	close(firstRound)
	requireSuccess(t, <-firstResult)
	select {
	case <-mirror.roundTrigger:
		mirror.applyChanges([]directory.Change{newTenantChange("red")}, false)
		close(mirror.startRound())
		requireSuccess(t, <-secondResult)
	case err := <-secondResult:
		requireSuccess(t, err)
	}
	if !hasTenant {
		t.Error("the second mutation ran on a State without the tenant that was committed before it")
	}
}

func requireTombstone(t *testing.T, mirror *Mirror, id model.VMID) {
	t.Helper()
	mirror.Read(func(state *directory.State) {
		if location, _ := state.GetLocation(id); location.GetState() != ovgatev1.State_STATE_DELETED {
			t.Errorf("the directory has %d VMs and the location %v, expected a tombstone", len(state.VMs), location)
		}
	})
}

var testHost = model.Host{Name: "host-0", Endpoint: netip.MustParseAddrPort("192.0.2.1:6081")}

// startMirrorsWithOverlay returns two Mirrors of one store, which holds the overlay "net".
func startMirrorsWithOverlay(t *testing.T) (creator, reporter *Mirror) {
	source := storetest.Open(t)
	creator, reporter = startMirror(t, source), startMirror(t, source)
	requireSuccess(t, creator.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
		if err := transaction.CreateTenant("red"); err != nil {
			return err
		}
		_, err := transaction.CreateOverlay("red", &ovgatev1.Overlay{Name: "net", Cidr: "10.0.0.0/24"}, nil)
		return err
	}))
	return creator, reporter
}

func createVM(t *testing.T, creator *Mirror) model.VMID {
	id := model.NewVMID()
	requireSuccess(t, creator.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Name: testHost.Name, Endpoint: testHost.Endpoint.String(), SupportsGrants: true}})
		_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: "web", Overlay: "net", Id: id.String()})
		return err
	}))
	return id
}

func reportLocation(transaction *directory.Transaction, id model.VMID, epoch model.Epoch, state model.State) error {
	_, err := transaction.ApplyClaim(model.Claim{Sender: testHost.Name, Location: model.Location{VM: id, Epoch: epoch, State: state, Host: testHost}})
	return err
}

func TestPlacementDoesNotOverwriteAConcurrentDeletionReport(t *testing.T) {
	creator, reporter := startMirrorsWithOverlay(t)
	id := createVM(t, creator)
	reportDeletion := sync.OnceFunc(func() {
		if err := reporter.Reports.Write(t.Context(), func(transaction *directory.Transaction) error {
			return reportLocation(transaction, id, 1, model.StateDeleted)
		}); err != nil {
			t.Error(err)
		}
	})
	err := creator.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
		reportDeletion() // It commits between the validation of the placement and its commit.
		vm, err := transaction.ResolveVM(directory.Caller{Token: &ovgatev1.Token{}}, "", "web")
		if err == nil {
			_, err = transaction.PlaceVM(vm, testHost.Name, time.Now())
		}
		return err
	})
	if connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("placement returned %v, expected %s", err, connect.CodeNotFound)
	}
	requireTombstone(t, creator, id)
}

func TestDeletionDoesNotConflictWithLocationReports(t *testing.T) {
	deleter, reporter := startMirrorsWithOverlay(t)
	id := createVM(t, deleter)
	const maxAttemptCount = 5
	attemptCount := 0
	requireSuccess(t, deleter.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
		if attemptCount++; attemptCount > maxAttemptCount {
			return fmt.Errorf("the deletion had %d conflicts with location reports, expected none", maxAttemptCount)
		}
		transaction.DeleteVM("", id)
		// A migration is reported between each validation of the deletion and its commit.
		return reporter.Reports.Write(t.Context(), func(transaction *directory.Transaction) error {
			return reportLocation(transaction, id, model.Epoch(attemptCount), model.StateRunning)
		})
	}))
	requireTombstone(t, deleter, id)
}

func TestWriteEachDividesLargeRecordsByTheirSize(t *testing.T) {
	const recordCount = 60
	mirror, payload := startMirror(t, storetest.Open(t)), make([]byte, 64<<10)
	requireSuccess(t, mirror.Catalog.WriteEach(t.Context(), recordCount, func(transaction *directory.Transaction, index int) error {
		transaction.SetRotation(fmt.Sprint(index), nil, &ovgatev1.Signed{Payload: payload, Signature: []byte{byte(index)}})
		return nil
	}))
	mirror.Read(func(state *directory.State) {
		if count := len(state.ListRotations()); count != recordCount {
			t.Errorf("the store has %d records, expected %d", count, recordCount)
		}
	})
}
