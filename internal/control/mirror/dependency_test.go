package mirror

import (
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

func TestReportDoesNotCommitAfterAConcurrentRemoval(t *testing.T) {
	remover, reporter := startMirrorsWithOverlay(t)
	id, issuedAt := createVM(t, remover), time.Now()
	removeHost := sync.OnceValue(func() error {
		return remover.Catalog.Write(t.Context(), func(transaction *directory.Transaction) error {
			transaction.RemoveNode(testHost.Name, issuedAt.Unix()+1)
			return nil
		})
	})
	err := reporter.Reports.Write(t.Context(), func(transaction *directory.Transaction) error {
		if err := transaction.AuthenticateNode(testHost.Name, issuedAt); err != nil {
			return err
		}
		// The removal commits between the authentication and the report's commit.
		if err := removeHost(); err != nil {
			return err
		}
		return reportLocation(transaction, id, 1, model.StateDeleted)
	})
	if connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("the report returned %v, expected %s", err, connect.CodeUnauthenticated)
	}
}
