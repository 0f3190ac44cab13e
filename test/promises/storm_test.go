package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/test/harness"
)

// firewallRules drop what connection tracking calls invalid, as ufw and firewalld do by default.
const firewallRules = "add table inet filter; add chain inet filter input { type filter hook input priority 0; }; " +
	"add rule inet filter input ct state invalid drop"

// slot is one address of one tenant. A succession of VMs with unique names occupies it.
type slot struct {
	tenant, address string
	hasFirewall     bool
	generation      int
	current         atomic.Pointer[virtualMachine]
	// lastHost is the host of the current VM after its last migration.
	lastHost atomic.Pointer[string]
}

type virtualMachine struct {
	name, tenant   string
	publication    *ovgatev1.Publication
	forwardAddress string
	// host and residenceStart belong to the slot's goroutine.
	host           string
	residenceStart time.Time
}

// createVM starts the slot's next VM and its guest program.
func (r *run) createVM(s *slot, host string) error {
	r.hostMutex.RLock()
	defer r.hostMutex.RUnlock()
	s.generation++
	vm := &virtualMachine{name: fmt.Sprintf("%s-%s-%d", s.tenant, s.address, s.generation), tenant: s.tenant, host: host, residenceStart: time.Now()}
	_, err := r.runSim("vm", "create", vm.name, "--kind", "linux", "--tenant", s.tenant, "--overlay", "main", "--address", s.address, "--host", host)
	if err == nil && s.hasFirewall {
		_, err = r.runSim("vm", "exec", vm.name, "--", "nft", firewallRules)
	}
	if err == nil {
		err = r.startGuest(vm.name)
	}
	if err != nil {
		// The creation may have got as far as to take the address.
		_, _ = r.runSim("vm", "delete", vm.name)
		_ = r.deleteRegistration(vm.name)
		return err
	}
	if r.publishesServices {
		r.publishVM(vm)
	}
	s.current.Store(vm)
	s.lastHost.Store(&host)
	return nil
}

// getGuestProgram returns this test program, built without the race detector. A guest runs no code
// of the product, and its delays would count as stalls.
var getGuestProgram = sync.OnceValues(func() (string, error) {
	if program := os.Getenv(guestProgramVariable); program != "" {
		return program, nil
	}
	if info, _ := debug.ReadBuildInfo(); !slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return os.Args[0], nil
	}
	program, err := filepath.Abs("../../.tools/promises-guest")
	if err == nil {
		_, err = harness.Run(exec.Command("go", "test", "-c", "-race=false", "-o", program, "."))
	}
	return program, err
})

// startGuest returns when the guest program listens. The program ends with its VM or the test.
func (r *run) startGuest(name string) error {
	program, err := getGuestProgram()
	if err != nil {
		return err
	}
	command := r.cluster.NewSimCommand("vm", "exec", name, "--", program, guestCommand, name)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Env = append(command.Env, "GOMAXPROCS=1")
	// A guest has its own share of the CPU time, as a node does.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(output)
	if decoder.Decode(&guestRecord{}) != nil {
		return fmt.Errorf("start the guest program of %s: %w: %s", name, command.Wait(), &errorOutput)
	}
	go func() {
		for record := (guestRecord{}); decoder.Decode(&record) == nil; record = (guestRecord{}) {
			addRecord(r.history, &r.history.Guests, record)
		}
		_ = command.Wait()
	}()
	return nil
}

// deleteRegistration removes a VM whose creation had an unknown outcome, if it exists.
func (r *run) deleteRegistration(name string) error {
	_, err := harness.Run(r.cluster.NewOvgateCommand("vm", "delete", name))
	return err
}

// runSlot migrates the slot's VM until ctx ends. It replaces the VM when that was lost with its
// host, and at random.
func (r *run) runSlot(ctx context.Context, random *rand.Rand, s *slot) {
	for ctx.Err() == nil {
		// Most intervals exceed the stall limit, so that the next pause cannot hide a violation.
		interval := drawDuration(random, 2500*time.Millisecond, 4*time.Second)
		if choice := random.IntN(5); choice < 2 || (r.hasMigrationBursts && choice < 4) {
			interval = drawDuration(random, 0, 100*time.Millisecond)
		}
		sleepFor(ctx, interval)
		vm, destination := s.current.Load(), r.drawNode(random, "host")
		lossTime := r.getLossTime(vm.host, vm.residenceStart)
		if lossTime.IsZero() && destination != vm.host {
			lossTime = r.migrateVM(random, vm, destination)
			s.lastHost.Store(new(vm.host))
		}
		if r.hasGuestFaults && s == r.slots[len(r.slots)/2] && random.IntN(4) == 0 {
			r.requireSim("vm", "exec", vm.name, "--", "ip", "link", "set", "eth0", "address", fmt.Sprintf("02:00:00:00:00:%02x", random.IntN(256)))
		}
		if lossTime.IsZero() && random.IntN(25) == 0 && !r.keepsVMs {
			lossTime = time.Now()
		}
		if !lossTime.IsZero() {
			r.replaceVM(random, s, lossTime)
		}
	}
	r.recordResidence(s.current.Load(), time.Now().Add(time.Hour))
}

func (r *run) recordResidence(vm *virtualMachine, end time.Time) {
	addRecord(r.history, &r.history.Residences, residenceRecord{vm.name, vm.host, span{vm.residenceStart, end}})
}

// migrateVM returns the time of a host's death if that may have destroyed the VM.
func (r *run) migrateVM(random *rand.Rand, vm *virtualMachine, destination string) (lossTime time.Time) {
	blackout := drawDuration(random, 0, 300*time.Millisecond)
	if r.hasMigrationBursts {
		blackout = 150*time.Millisecond + blackout/2
	} else if random.IntN(8) == 0 {
		// TCP's own timer would next fire 6.2 s after the pause.
		blackout += 3200 * time.Millisecond
	}
	start, isAborted := time.Now(), random.IntN(8) == 0 || r.isAbortAwaited()
	migration, err := r.cluster.Migrate(vm.name, blackout, "--to", destination, fmt.Sprint("--abort=", isAborted))
	record := pauseRecord{VM: vm.name, Pause: span{migration.PauseTime, migration.ResumeTime}}
	if err != nil {
		record.Pause, record.Error = span{start, time.Now()}, err.Error()
	}
	addRecord(r.history, &r.history.Pauses, record)
	if lossTime = r.getLossTime(vm.host, vm.residenceStart); lossTime.IsZero() {
		lossTime = r.getLossTime(destination, start)
	}
	if err != nil || isAborted {
		addRecord(r.history, &r.history.Residences, residenceRecord{vm.name, destination, span{start, time.Now()}})
	} else {
		r.recordResidence(vm, time.Now())
		vm.host, vm.residenceStart = destination, start
	}
	return lossTime
}

// replaceVM deletes the slot's VM and creates another at the same address, half of the time on the same host.
func (r *run) replaceVM(random *rand.Rand, s *slot, lossTime time.Time) {
	vm := s.current.Load()
	r.retryUntilSuccess(func() error {
		r.hostMutex.RLock()
		defer r.hostMutex.RUnlock()
		_, err := r.runSim("vm", "delete", vm.name)
		return err
	})
	addRecord(r.history, &r.history.Removals, removalRecord{vm.name, span{lossTime, time.Now()}})
	r.recordResidence(vm, time.Now())
	if r.publishesServices {
		r.deleteService(vm)
	}
	host := vm.host
	if random.IntN(2) == 0 {
		host = r.drawNode(random, "host")
	}
	r.retryUntilSuccess(func() error { return r.createVM(s, host) })
}

// hostDeaths holds the time of each host's last kill.
type hostDeaths struct {
	mutex sync.Mutex
	times map[string]time.Time
}

func (deaths *hostDeaths) recordDeath(host string) {
	deaths.mutex.Lock()
	defer deaths.mutex.Unlock()
	deaths.times[host] = time.Now()
}

// getLossTime returns the time of the host's last kill, or zero unless that was about since or later.
func (deaths *hostDeaths) getLossTime(host string, since time.Time) time.Time {
	deaths.mutex.Lock()
	defer deaths.mutex.Unlock()
	if deaths.times[host].Before(since.Add(-time.Second)) {
		return time.Time{}
	}
	return deaths.times[host]
}
