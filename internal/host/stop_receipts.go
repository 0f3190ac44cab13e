package host

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// stopReceiptDirectoryName includes the version of the format: for each libvirt domain, a file with the
// signed StopReceipt of its last stop on this host, named by a hash of its provider ID.
const stopReceiptDirectoryName = "stops.v1"

// stopReceipts repeats the confirmed stops after each snapshot of the feed. A restored store
// may lack them, and an operator cannot stop a domain a second time.
type stopReceipts struct {
	directory   string
	logger      *slog.Logger
	signal      wait.Signal
	isRepeatDue atomic.Bool

	mutex   sync.Mutex
	unsaved []*ovgatev1.Signed
}

func newStopReceipts(dataDirectory string, logger *slog.Logger) *stopReceipts {
	return &stopReceipts{directory: filepath.Join(dataDirectory, stopReceiptDirectoryName), logger: logger, signal: wait.NewSignal()}
}

// addReceipt ignores nil, and does not wait for the disk.
func (receipts *stopReceipts) addReceipt(signed *ovgatev1.Signed) {
	if signed == nil {
		return
	}
	receipts.mutex.Lock()
	defer receipts.mutex.Unlock()
	receipts.unsaved = append(receipts.unsaved, signed)
	receipts.signal.Notify()
}

func (receipts *stopReceipts) scheduleRepeat() {
	receipts.isRepeatDue.Store(true)
	receipts.signal.Notify()
}

// run saves and repeats receipts until ctx ends. No other goroutine modifies the files.
func (receipts *stopReceipts) run(ctx context.Context, controls *feed.Client) {
	defer receipts.saveReceipts()
	for retryAt := (time.Time{}); receipts.signal.WaitUntil(ctx, retryAt); {
		receipts.saveReceipts()
		retryAt = time.Time{}
		if !receipts.isRepeatDue.Swap(false) {
			continue
		}
		if err := receipts.repeatStops(ctx, controls); err != nil {
			receipts.logger.Debug("stops not repeated yet", "error", err)
			receipts.isRepeatDue.Store(true)
			retryAt = time.Now().Add(repeatDelay)
		}
	}
}

func (receipts *stopReceipts) saveReceipts() {
	receipts.mutex.Lock()
	unsaved := receipts.unsaved
	receipts.unsaved = nil
	receipts.mutex.Unlock()
	for _, signed := range unsaved {
		if err := receipts.saveReceipt(signed); err != nil {
			receipts.logger.Warn("stop receipt not saved; a restore of the store may lose that stop", "error", err)
		}
	}
}

func (receipts *stopReceipts) saveReceipt(signed *ovgatev1.Signed) error {
	receipt := &ovgatev1.StopReceipt{}
	content, err := proto.Marshal(signed)
	if err := errors.Join(err, proto.Unmarshal(signed.Payload, receipt)); err != nil {
		return err
	}
	return atomicfile.WriteBytes(receipts.getPath(receipt.ProviderId), content, 0o600)
}

func (receipts *stopReceipts) getPath(providerID string) string {
	return filepath.Join(receipts.directory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(providerID))))
}

func readReceipt(path string) (*ovgatev1.Signed, error) {
	signed := &ovgatev1.Signed{}
	content, err := os.ReadFile(path)
	if err := errors.Join(err, proto.Unmarshal(content, signed)); err != nil {
		return nil, err
	}
	return signed, nil
}

// findReceipt returns the saved receipt of the domain with providerID, or nil.
func (receipts *stopReceipts) findReceipt(providerID string) *ovgatev1.Signed {
	signed, _ := readReceipt(receipts.getPath(providerID)) // repeatStops logs an unreadable file.
	return signed
}

// repeatStops sends every receipt, and removes those that are invalid or whose VM is not registered.
func (receipts *stopReceipts) repeatStops(ctx context.Context, controls *feed.Client) error {
	entries, err := os.ReadDir(receipts.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		receipts.logger.Warn("stop receipts not listed", "error", err)
	}
	for _, entry := range entries {
		path := filepath.Join(receipts.directory, entry.Name())
		signed, err := readReceipt(path)
		if err != nil {
			receipts.logger.Warn("stop receipt ignored", "path", path, "error", err)
			continue
		}
		err = controls.RepeatStop(ctx, signed)
		if code := connect.CodeOf(err); code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition {
			_ = os.Remove(path) // After a failure, the next repeat removes it.
		} else if err != nil {
			return err
		}
	}
	return nil
}
