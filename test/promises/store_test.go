package promises

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// rollbackSuffix names the copy of a control node's data directory to which a rollback returns.
const rollbackSuffix = ".rollback"

const drainWaitTimeout = 8 * time.Second

func (r *run) getBackupPath() string { return filepath.Join(r.cluster.Directory, "backup") }

// recordStoreOperation tells the linearizability check that all records were saved or restored since start.
func (r *run) recordStoreOperation(operation string, start time.Time) {
	addRecord(r.history, &r.history.Calls, apiRecord{Operation: operation, Call: span{start, time.Now()}, Result: resultOK})
}

// waitUntilOutdated lets drains begin and end, so that a saved copy of the store differs from the live one.
func waitUntilOutdated(random *rand.Rand) {
	time.Sleep(drawDuration(random, 6*time.Second, 10*time.Second))
}

func takeOutdatedBackup(r *run, random *rand.Rand, _ *faultRecord) {
	r.takeBackup()
	waitUntilOutdated(random)
}

// newMaintenanceRestore restores a backup that holds a finished drain with its deadline.
func newMaintenanceRestore() fault {
	restore := getFault(controlRestore)
	restore.prepare = func(r *run, random *rand.Rand, record *faultRecord) {
		r.retryUntilSuccess(func() error {
			if !r.hasExpiredDeadline.Load() {
				return errors.New("no drain with a deadline is in effect")
			}
			return nil
		})
		takeOutdatedBackup(r, random, record)
	}
	return restore
}

// newDeadlineRollback returns to disks that hold a drain's deadline, which an undrain has canceled since.
func newDeadlineRollback() fault {
	drain, rollback := getFault(gatewayDeadlineDrain), getFault(controlRollback)
	drain.extend = copyControlDisks
	rollback.prepare = func(r *run, random *rand.Rand, _ *faultRecord) {
		r.runFault(random, drain)
		waitUntilOutdated(random)
	}
	// A repeated undrain could reach the gateway before the old drain.
	rollback.finish = func(*run, *faultRecord) { time.Sleep(admissionLimit) }
	return rollback
}

func (r *run) takeBackup() {
	start := time.Now()
	r.reportError(os.RemoveAll(r.getBackupPath()))
	r.retryOvgate("backup", r.getBackupPath())
	r.recordStoreOperation(operationSave, start)
}

// copyControlDisks copies the disks of all control nodes during an outage.
func copyControlDisks(r *run, random *rand.Rand, _ *faultRecord) {
	r.runFault(random, fault{kind: controlOutage, inject: func(r *run, _ *rand.Rand, record *faultRecord) func() {
		r.requireSim("node", "kill", "controls")
		for _, name := range r.nodeNames["control"] {
			r.reportError(replaceDirectory(r.dataDirectories[name]+rollbackSuffix, r.dataDirectories[name]))
		}
		r.recordStoreOperation(operationSave, record.Outer.Start)
		return func() { r.startNodes("controls") }
	}})
	waitUntilOutdated(random)
}

// rollBackStore gives all control nodes old disks, so the store repeats revisions with other content.
func rollBackStore(r *run, _ *rand.Rand, record *faultRecord) func() {
	r.requireSim("node", "kill", "controls")
	for _, name := range r.nodeNames["control"] {
		r.reportError(replaceDirectory(r.dataDirectories[name], r.dataDirectories[name]+rollbackSuffix))
	}
	r.recordStoreOperation(operationRestore, record.Outer.Start)
	return func() {
		r.startNodes("controls")
		r.retryOvgate("confirm-restore", "--force")
	}
}

func (r *run) eraseControls() {
	r.requireSim("node", "kill", "controls")
	for _, name := range r.nodeNames["control"] {
		r.reportError(os.RemoveAll(r.dataDirectories[name]))
	}
}

// restoreBackup follows docs/control-store.md.
func restoreBackup(r *run, _ *rand.Rand, record *faultRecord) func() {
	r.eraseControls()
	arguments := append([]string{"restore", r.getBackupPath()}, strings.Fields(r.requireSim("node", "flags", record.Node))...)
	_, err := harness.Run(r.cluster.NewCommand(harness.GetBinary(r.t, "ovgated"), arguments...))
	r.reportError(err)
	r.recordStoreOperation(operationRestore, record.Outer.Start)
	return func() {
		r.startNodes("controls")
		r.retryOvgate("confirm-restore", "--force")
	}
}

// startEmptyControls starts all control nodes without their volumes. A restore ends the fault.
func startEmptyControls(r *run, random *rand.Rand, record *faultRecord) func() {
	r.eraseControls()
	// The nodes may wait or exit.
	_, _ = r.runSim("node", "start", "controls", "--timeout", "1s")
	return func() { restoreBackup(r, random, record)() }
}

// newUnknownGatewayFault restores a backup that lacks a gateway's incarnation, while that gateway
// is cut off from the control nodes, and then waits for its drain.
func newUnknownGatewayFault() fault {
	cut := getFault(gatewayControlCut)
	cut.duration = 0
	cut.prepare = func(r *run, random *rand.Rand, record *faultRecord) {
		r.drainMutexes[record.Node].Lock()
		r.takeBackup()
		restart := getFault(gatewayRestart)
		restart.prepare = func(_ *run, _ *rand.Rand, nested *faultRecord) { nested.Node = record.Node }
		r.runFault(random, restart)
		waitUntilOutdated(random)
	}
	cut.extend = func(r *run, random *rand.Rand, record *faultRecord) {
		restore := getFault(controlRestore)
		restore.prepare = nil
		r.runFault(random, restore)
		r.attemptDrainWait(record.Node)
	}
	cut.finish = func(r *run, record *faultRecord) {
		r.undrainGateway(record.Node)
	}
	return cut
}

// attemptDrainWait records a drain if `gateway drain --wait` succeeds within drainWaitTimeout.
func (r *run) attemptDrainWait(gateway string) {
	command := r.cluster.NewOvgateCommand("gateway", "drain", gateway, "--wait")
	if err := command.Start(); err != nil {
		r.reportError(err)
		return
	}
	timeout := time.AfterFunc(drainWaitTimeout, func() { _ = command.Process.Kill() })
	defer timeout.Stop()
	if command.Wait() == nil {
		now := time.Now()
		addRecord(r.history, &r.history.Faults, faultRecord{Kind: gatewayDeadlineDrain, Node: gateway, Inner: span{now, now}, Outer: span{now, now}})
	}
}

// repeatUndrains is the operator's step after a restore or rollback, which may have undone them.
func repeatUndrains(r *run, _ *faultRecord) {
	// The restored drains have time to take effect.
	time.Sleep(1500 * time.Millisecond)
	for _, name := range r.nodeNames["gateway"] {
		if r.drainMutexes[name].TryLock() {
			r.undrainGateway(name)
		}
	}
}
