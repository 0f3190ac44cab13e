package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	defaultGatewayCount = 3
	// delayedClientCount clients use tickets or DNS answers that a fault may have outdated.
	delayedClientCount = 20
	// recoveryTimeout bounds the retries of an operator's command.
	recoveryTimeout = 2 * time.Minute
	// settleTime lets the guests see the end of the last sessions.
	settleTime = 6 * time.Second
)

var tenants = []string{"red", "blue"}

// scenario describes one run.
type scenario struct {
	// upFlags and setupCommand are for ovgate-sim.
	upFlags, setupCommand []string
	// One fault of each schedule can be in effect at the same time. The first schedule determines the run's length.
	schedules    []faultSchedule
	seed         uint64
	gatewayCount int
	// duration is the minimum. Each fault occurs at least once.
	duration             time.Duration
	vmCount, clientCount int
	// behaviors has an element for each further client, whose guest does not simply echo.
	behaviors []behavior
	// bulkClientCount further clients have bulk sessions.
	bulkClientCount int
	// hasMigrationBursts makes most migrations follow the last at once, with blackouts at which a guest's timer expires.
	hasMigrationBursts bool
	// idleClientCount further clients hold idle sessions to one VM, so that incarnations with the same address also use the same ports.
	idleClientCount int
	// streamClientCount further clients only read from one VM, so that its agent hears the guest before any gateway.
	streamClientCount int
	// hasStandaloneAgents runs each agent as `ovgated host`, which takes no injected faults.
	hasStandaloneAgents bool
	// hasUsers adds the clients of users_test.go, unless the services are published.
	hasUsers bool
	// hasTransfers records the sessions' moves, and lets faults reach the clients' sockets.
	hasTransfers bool
	// hasFailover is client.Options.Failover for the sessions.
	hasFailover bool
	// hasWithdrawals adds users whose access ends during their sessions. It needs a control plane without faults.
	hasWithdrawals bool
	// sessionLimit is the --max-sessions of limitedTenant, or 0.
	sessionLimit int
	// keepsVMs disables the random deletions.
	keepsVMs bool
	// hasGuestFaults makes one guest change its MAC address, and another lose a socket.
	hasGuestFaults bool
	// usesCommands adds clients of `ovgate connect` and `ovgate forward`. It needs keepsVMs, and gateways without faults.
	usesCommands bool
	// publishesServices makes the clients use DNS and plain TCP instead of the client library.
	publishesServices bool
	// sampleDirectory makes the run a soak, in which the first node of each role is never restarted.
	sampleDirectory string
	// historyFile, if set, keeps the history.
	historyFile string
}

// run drives one cluster and records its history.
type run struct {
	scenario
	hostDeaths
	disks
	t        *testing.T
	cluster  *harness.Cluster
	operator *client.Client
	history  *history

	// These are constant after the setup.
	slots            []*slot
	tokens           map[string]string   // by tenant
	nodeNames        map[string][]string // by role
	stationarySlot   *slot
	gatewayAddresses map[string]bool
	nodeAddresses    map[string]string        // by name
	agentAddresses   map[string]*net.UnixAddr // by host
	publicGateways   map[string]string        // by public address
	// drainMutexes holds a mutex for each gateway, which is locked from a drain until its undrain.
	drainMutexes map[string]*sync.Mutex

	// hostMutex keeps the creation and deletion of VMs apart from host faults, during which the
	// hypervisor stand-in cannot be asked.
	hostMutex                   sync.RWMutex
	connectTimes, clientSockets sync.Map
	lastSessionID, lastValue    atomic.Uint64
	breakpoint                  atomic.Pointer[breakpoint]
	// hasExpiredDeadline is set from the end of a drain's wait until its undrain.
	hasExpiredDeadline atomic.Bool
	drainProbes        sync.WaitGroup
	// replacements holds each gateway's last upgrade. It belongs to the one schedule that has upgrades.
	replacements map[string]*replacement
}

func requirePrivileges(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil || os.Geteuid() != 0 {
		const reason = "linux VMs and partitions need root, and the guests' firewalls need nft"
		if os.Getenv("CI") == "true" {
			t.Fatal(reason)
		}
		t.Skip(reason)
	}
}

// recordHistory runs s on a new cluster.
func recordHistory(t *testing.T, s scenario) *history {
	requirePrivileges(t)
	// The small range and the short quarantine make gateways reuse addresses within the run.
	flags := append([]string{"--seed", fmt.Sprint(s.seed), "--hosts", "4", "--gateways", fmt.Sprint(s.gatewayCount), "--gateway-cores", "2", "--ingress-range", "198.19.240.0/28", "--control-flag=--ingress-quarantine=10s"}, s.upFlags...)
	if s.hasStandaloneAgents {
		flags = append(flags, "--standalone-agents", "--host-flag=--api-socket="+agentSocket)
	}
	r := &run{scenario: s, t: t, cluster: harness.Start(t, flags...), history: &history{}, hostDeaths: hostDeaths{times: map[string]time.Time{}}}
	r.replacements = map[string]*replacement{}
	r.operator = r.cluster.NewClient(client.Options{})
	r.indexNodes()
	if s.publishesServices {
		r.indexPublicAddresses()
	}
	if s.hasStandaloneAgents {
		r.startAgentProxies()
	}
	r.createTenants()
	r.saveDisks()
	r.createVMs()
	if s.setupCommand != nil {
		r.cluster.RunSim(s.setupCommand...)
	}
	if t.Failed() {
		t.FailNow()
	}
	r.runWorkload()
	r.history.HasFailover, r.history.SessionLimit = s.hasFailover, s.sessionLimit
	if s.hasTransfers {
		r.recordTransfers()
		r.recordVerdicts()
	}
	if s.historyFile != "" {
		r.reportError(replaceDirectory(strings.TrimSuffix(s.historyFile, ".json")+"-logs", filepath.Join(r.cluster.Directory, "logs")))
	}
	r.history.mutex.Lock()
	defer r.history.mutex.Unlock()
	// Guests still report while the cluster shuts down, so the checks read the saved copy.
	path := cmp.Or(s.historyFile, filepath.Join(t.TempDir(), "history.json"))
	r.reportError(r.history.saveFile(path))
	result, err := loadHistory(path)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func (r *run) indexNodes() {
	r.nodeNames, r.nodeAddresses = map[string][]string{}, map[string]string{}
	r.dataDirectories = map[string]string{}
	r.gatewayAddresses, r.drainMutexes = map[string]bool{}, map[string]*sync.Mutex{}
	for _, node := range r.cluster.ListNodes() {
		if node.ProcessIndex == 0 {
			r.history.Nodes = append(r.history.Nodes, node.Name)
			r.nodeNames[node.Role] = append(r.nodeNames[node.Role], node.Name)
			r.nodeAddresses[node.Name], r.dataDirectories[node.Name] = node.Address, node.DataDirectory
		}
		if node.Role == "gateway" {
			r.gatewayAddresses[node.Address], r.drainMutexes[node.Name] = true, &sync.Mutex{}
		}
	}
}

// createTenants gives each tenant an overlay with the same prefix, and a member's token.
func (r *run) createTenants() {
	r.cluster.RunOvgate("tenant", "create", registerTenant)
	r.tokens = map[string]string{}
	for _, tenant := range tenants {
		r.cluster.RunOvgate("tenant", "create", tenant)
		_, err := r.operator.Admin().CreateOverlay(r.t.Context(), &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Tenant: tenant, Name: "main", Cidr: "10.7.0.0/24"}})
		r.reportError(err)
		token, err := r.operator.Admin().CreateToken(r.t.Context(), &ovgatev1.CreateTokenRequest{Tenant: tenant, User: "developer", Role: "member"})
		r.reportError(err)
		r.tokens[tenant] = token.GetSecret()
	}
	if r.sessionLimit > 0 {
		r.cluster.RunOvgate("tenant", "update", limitedTenant, "--max-sessions", fmt.Sprint(r.sessionLimit))
	}
}

func (r *run) createVMs() {
	var creations sync.WaitGroup
	for index := range r.vmCount {
		s := &slot{tenant: tenants[index%len(tenants)], address: fmt.Sprint("10.7.0.", 10+index/len(tenants)), hasFirewall: index%3 == 1}
		r.slots = append(r.slots, s)
		creations.Go(func() { r.reportError(r.createVM(s, r.nodeNames["host"][index%len(r.nodeNames["host"])])) })
	}
	if r.hasGuestFaults {
		r.stationarySlot = &slot{tenant: tenants[0], address: "10.7.0.9", hasFirewall: true}
		r.reportError(r.createVM(r.stationarySlot, r.nodeNames["host"][0]))
	}
	creations.Wait()
	if r.usesCommands && !r.t.Failed() {
		for _, s := range r.slots {
			vm := s.current.Load()
			vm.forwardAddress = r.cluster.StartForward(vm.name, guestPort)
		}
	}
}

// startClients passes each client's loop to start.
func (r *run) startClients(ctx context.Context, start func(task func(*rand.Rand))) {
	clients := map[time.Duration]*client.Client{0: r.newDelayedClient(0), ticketDelay: r.newDelayedClient(ticketDelay)}
	startClient := func(delay time.Duration, drawPlan planFunc) {
		start(func(random *rand.Rand) {
			if r.publishesServices {
				r.runPublicClient(ctx, random, delay, drawPlan)
			} else {
				r.runClient(ctx, random, clients[delay], drawPlan)
			}
		})
	}
	for index := range r.clientCount {
		startClient(0, newEchoPlanner(index))
	}
	for range r.bulkClientCount {
		startClient(0, newEchoPlanner(bulkClientIndex))
	}
	for range delayedClientCount {
		startClient(ticketDelay, newEchoPlanner(0))
	}
	for _, guestBehavior := range r.behaviors {
		startClient(0, newBehaviorPlanner(guestBehavior))
	}
	for range r.idleClientCount {
		start(func(random *rand.Rand) { r.runSlotClient(ctx, random, clients[0], r.getBusiestSlot(), drawIdlePlan) })
	}
	for range r.streamClientCount {
		start(func(random *rand.Rand) {
			r.runSlotClient(ctx, random, clients[0], r.getQuietestSlot(), newBehaviorPlanner(behaviorStream))
		})
	}
	if r.hasUsers && !r.publishesServices {
		for index := range userCount {
			start(func(random *rand.Rand) { r.runUser(ctx, random, index) })
		}
		start(func(random *rand.Rand) { r.runRevocations(ctx, random) })
	}
	if r.hasWithdrawals {
		for _, user := range []string{"first", "second", "third"} {
			start(func(random *rand.Rand) { r.runWithdrawals(ctx, random, user) })
		}
	}
	if !r.usesCommands {
		return
	}
	for _, command := range []string{commandConnect, commandForward} {
		for _, guestBehavior := range slices.Compact(append([]behavior{behaviorEcho}, r.behaviors...)) {
			start(func(random *rand.Rand) { r.runCommandClient(ctx, random, command, newBehaviorPlanner(guestBehavior)) })
		}
	}
}

func (r *run) runWorkload() {
	var streamCount uint64
	// Each goroutine draws from its own random stream.
	start := func(group *sync.WaitGroup, task func(*rand.Rand)) {
		streamCount++
		random := rand.New(rand.NewPCG(r.seed, streamCount))
		group.Go(func() { task(random) })
	}
	r.history.Run.Start = time.Now()
	var load, injectors sync.WaitGroup
	ctx, stopLoad := context.WithCancel(r.t.Context())
	for _, s := range r.slots {
		start(&load, func(random *rand.Rand) { r.runSlot(ctx, random, s) })
	}
	r.startClients(ctx, func(task func(*rand.Rand)) { start(&load, task) })
	var controls []harness.ControlClient
	for _, name := range r.nodeNames["control"] {
		control, member := r.cluster.NewControlClient(name, ""), r.cluster.NewControlClient(name, r.tokens[tenants[0]])
		controls = append(controls, control)
		start(&load, func(random *rand.Rand) { r.runAPIClient(ctx, random, control) })
		start(&load, func(random *rand.Rand) { r.probeBroker(ctx, random, name, tenants[0], member) })
	}
	load.Go(func() { r.saveHostDisks(ctx) })
	load.Go(func() { r.watchEpochs(ctx) })
	load.Go(func() { r.watchScheduling(ctx) })
	if r.sampleDirectory != "" {
		load.Go(func() { r.recordSamples(ctx, r.sampleDirectory) })
	}

	firstContext, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	otherContext, stopOtherFaults := context.WithCancel(ctx)
	start(&injectors, func(random *rand.Rand) {
		defer stopOtherFaults()
		r.runFaults(firstContext, random, r.schedules[0])
	})
	for _, schedule := range r.schedules[1:] {
		start(&injectors, func(random *rand.Rand) { r.runFaults(otherContext, random, schedule) })
	}
	if r.hasGuestFaults {
		dialer := r.newDelayedClient(0)
		injectors.Go(func() { r.runSilentAbort(dialer) })
	}
	injectors.Wait()
	r.drainProbes.Wait()
	stopLoad()
	load.Wait()
	for _, control := range controls {
		r.retryUntilSuccess(func() error {
			if record := r.callAPI(control, apiRecord{Operation: operationList}); record.Result != resultOK {
				return fmt.Errorf("the final listing is %s", record.Result)
			}
			return nil
		})
	}
	time.Sleep(settleTime)
	if r.hasFailover {
		r.waitForGuestResets()
	}
	r.history.Run.End = time.Now()
}

func (r *run) drawNode(random *rand.Rand, role string) string {
	return r.nodeNames[role][random.IntN(len(r.nodeNames[role]))]
}

func (r *run) isSpared(node string) bool {
	return r.sampleDirectory != "" && strings.HasSuffix(node, "-0")
}

func (r *run) reportError(err error) {
	if err != nil {
		r.t.Error(err)
	}
}

func (r *run) runSim(arguments ...string) (string, error) {
	return harness.Run(r.cluster.NewSimCommand(arguments...))
}

// requireSim is Cluster.RunSim for any goroutine.
func (r *run) requireSim(arguments ...string) string {
	output, err := r.runSim(arguments...)
	r.reportError(err)
	return output
}

func (r *run) listProcesses() (processes []harness.Node) {
	r.reportError(json.Unmarshal([]byte(r.requireSim("node", "list", "--output", "json")), &processes))
	return processes
}

// retryOvgate repeats an operator's command until it succeeds.
func (r *run) retryOvgate(arguments ...string) {
	r.retryUntilSuccess(func() error {
		_, err := harness.Run(r.cluster.NewOvgateCommand(arguments...))
		return err
	})
}

func (r *run) retryUntilSuccess(operation func() error) {
	err := operation()
	for deadline := time.Now().Add(recoveryTimeout); err != nil && time.Now().Before(deadline); err = operation() {
		time.Sleep(200 * time.Millisecond)
	}
	r.reportError(err)
}
