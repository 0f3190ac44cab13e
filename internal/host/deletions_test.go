package host

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

func requireDeletionReports(t *testing.T, agent *Agent, vm VM, expectedCount int) []model.Claim {
	t.Helper()
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	reports := agent.table.ListReports()
	if len(reports) != expectedCount || expectedCount > 0 && (reports[0].Location.VM != vm.ID || reports[0].Location.State != model.StateDeleted) {
		t.Fatalf("the reports are %v, expected %d deletions of VM %s", reports, expectedCount, vm.ID)
	}
	return reports
}

func TestUnconfirmedDeletionSurvivesRestart(t *testing.T) {
	cluster := newTestCluster(t)
	config, guest, deleted, departed := cluster.newConfig("a"), newRecordingGuest(), newTestVM(), newTestVM()
	agent := cluster.startAgent(&config)
	attachVM(t, agent, departed, 1, guest)
	migrateVM(t, agent, cluster.startHost("b"), departed, guest)
	if err := agent.Delete(t.Context(), departed.ID); !errors.Is(err, ErrConflict) {
		t.Fatalf("the deletion of a departed VM returned %v, expected ErrConflict", err)
	}
	attachVM(t, agent, deleted, 1, guest)
	requireSuccess(t, agent.Delete(t.Context(), deleted.ID))

	var reports []model.Claim
	for range 2 {
		requireSuccess(t, agent.Close())
		agent = cluster.startAgent(&config)
		reports = requireDeletionReports(t, agent, deleted, 1)
		requireSuccess(t, os.WriteFile(filepath.Join(config.DataDirectory, deletionDirectoryName, "not-an-id"), nil, 0o600))
	}
	agent.removeExpiredRecords(time.Now().Add(time.Hour))
	if _, err := agent.Attach(t.Context(), deleted, 1, guest); !errors.Is(err, ErrConflict) {
		t.Fatalf("the attachment of a deleted VM returned %v, expected ErrConflict", err)
	}
	gateway := cluster.startGateway("gateway-0", ingressAddress)
	gateway.greet(agent)
	waitUntil(t, "the gateway knows the deletion", func() bool { return gateway.getLocation(deleted.ID).State == model.StateDeleted })

	agent.applyAnswers(reports, nil)
	requireSuccess(t, agent.Delete(t.Context(), deleted.ID))
	requireSuccess(t, agent.Close())
	requireDeletionReports(t, cluster.startAgent(&config), deleted, 0)
}

func TestDeletionIsConfirmedOnlyOnceItIsSaved(t *testing.T) {
	cluster := newTestCluster(t)
	config, vm := cluster.newConfig("a"), newTestVM()
	agent := cluster.startAgent(&config)
	attachVM(t, agent, vm, 1, newRecordingGuest())
	// A regular file at the directory's path makes the write fail, for root too.
	directory := filepath.Join(config.DataDirectory, deletionDirectoryName)
	requireSuccess(t, os.WriteFile(directory, nil, 0o600))
	if err := agent.Delete(t.Context(), vm.ID); err == nil {
		t.Fatal("Delete succeeded without its file, expected an error")
	}
	requireSuccess(t, os.Remove(directory))
	requireSuccess(t, agent.Delete(t.Context(), vm.ID))
	requireSuccess(t, agent.Close())
	requireDeletionReports(t, cluster.startAgent(&config), vm, 1)
}

// The hypervisor has destroyed its VM while the agent was down, and so does not attach it again.
func TestDeletionAfterARestartNeedsTheStateFile(t *testing.T) {
	cluster := newTestCluster(t)
	config, vm, gateway := cluster.newConfig("a"), newTestVM(), cluster.startGateway("gateway-0", ingressAddress)
	agent := cluster.startAgent(&config)
	gateway.greet(agent)
	attachVM(t, agent, vm, 1, newRecordingGuest())
	gateway.waitForLocation(vm, 1, model.StateRunning, agent)
	restartAgent := func(dataDirectory string) {
		requireSuccess(t, agent.Close())
		config.DataDirectory = dataDirectory
		agent = cluster.startAgent(&config)
		gateway.greet(agent)
	}
	dataDirectory := config.DataDirectory
	restartAgent(t.TempDir())
	if err := agent.Delete(t.Context(), vm.ID); !errors.Is(err, ErrNotFound) || !strings.Contains(err.Error(), "no record") {
		t.Fatalf("the deletion with an empty disk returned %v, expected ErrNotFound for a missing record", err)
	}
	// The second agent reads the snapshot of the first.
	restartAgent(dataDirectory)
	restartAgent(dataDirectory)
	requireSuccess(t, agent.Delete(t.Context(), vm.ID))
	waitUntil(t, "the gateway knows the deletion", func() bool { return gateway.getLocation(vm.ID).State == model.StateDeleted })
}

// The test holds the mutex as the write of a deletion does while the disk hangs.
func TestConfirmedDeletionDoesNotWaitForTheDisk(t *testing.T) {
	cluster := newTestCluster(t)
	agent, vm := cluster.startHost("a"), newTestVM()
	attachVM(t, agent, vm, 1, newRecordingGuest())
	requireSuccess(t, agent.Delete(t.Context(), vm.ID))
	reports := requireDeletionReports(t, agent, vm, 1)
	agent.deletions.mutex.Lock()
	defer agent.deletions.mutex.Unlock()
	var isDone atomic.Bool
	go func() {
		agent.applyAnswers(reports, nil)
		isDone.Store(agent.saveDeletion(vm.ID) == nil)
	}()
	waitUntil(t, "the reporter and a repeated deletion continue", isDone.Load)
}
