package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// gatewayReportWait covers the time that a running gateway needs to reach a control node that has returned.
const gatewayReportWait = 3 * time.Second

const lostStoreAdvice = `mount the data directories or restore a backup, or run "ovgated create-store" to start again without any record`

// creationGuard tells a cluster's first start from the loss of its store. The evidence lies outside
// the data directory: a file beside the node's credentials, and the reports of running gateways.
type creationGuard struct {
	markerPath string
	// listenUntil ends the wait for a gateway's report.
	listenUntil      time.Time
	hasGatewayReport atomic.Bool
}

func newCreationGuard(credentialsDirectory string, bootstrap *ovgatev1.StoredToken, authorityAge time.Duration) *creationGuard {
	return &creationGuard{
		markerPath: enrollment.GetStoreMarkerPath(credentialsDirectory, bootstrap),
		// A cluster that was initialized a moment ago starts without a delay.
		listenUntil: time.Now().Add(min(gatewayReportWait, authorityAge)),
	}
}

// checkCreation is store.Config.CheckCreation.
func (guard *creationGuard) checkCreation() error {
	if _, err := os.Lstat(guard.markerPath); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s shows that the cluster has had a store: %s", guard.markerPath, lostStoreAdvice)
	}
	if guard.hasGatewayReport.Load() {
		return fmt.Errorf("a running gateway shows that the cluster has had a store: %s", lostStoreAdvice)
	}
	if err := unix.Access(filepath.Dir(guard.markerPath), unix.W_OK); err != nil {
		return fmt.Errorf(`a first start cannot be told from a loss, because %s cannot be written (%w): for a new cluster, run "ovgated create-store" once`, guard.markerPath, err)
	}
	if time.Now().Before(guard.listenUntil) {
		return errors.New("listening for the gateways of an earlier store")
	}
	return nil
}

// recordStore notes that the cluster has a store.
func (guard *creationGuard) recordStore() error {
	if _, err := os.Lstat(guard.markerPath); err == nil || unix.Access(filepath.Dir(guard.markerPath), unix.W_OK) != nil {
		return nil // checkCreation refuses in both cases.
	}
	return atomicfile.WriteBytes(guard.markerPath, []byte("This file keeps the control node from replacing a lost store with an empty one.\n"), 0o600)
}

// CreateStore creates a store without records, whatever the evidence of an earlier one. The node must be stopped.
func CreateStore(ctx context.Context, config Config) error {
	n, err := newNode(config, Options{})
	if err != nil {
		return err
	}
	return store.Create(ctx, n.storeConfig)
}
