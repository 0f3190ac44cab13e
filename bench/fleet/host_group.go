package fleet

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
)

const (
	blackout       = 100 * time.Millisecond
	rebootDuration = 4 * time.Second
)

// None is the request or reply of a call that has none.
type None struct{}

// StartRequest names the hosts of a group.
type StartRequest struct {
	Directory string
	Hosts     []Node
	HasZones  bool
}

// PlacedVM is a registered VM.
type PlacedVM struct {
	Spec hypervisor.Spec
	Host Node
}

// AttachRequest lists VMs, also those of other groups. A VM without a guest has a port that discards packets.
type AttachRequest struct {
	VMs       []PlacedVM
	HasGuests bool
}

// RateRequest describes a series of migrations or reboots.
type RateRequest struct {
	RatePerSecond float64
	Duration      time.Duration
	HasGuests     bool
}

type simulatedHost struct {
	Node
	config      host.Config
	rebootMutex sync.Mutex
	agent       *host.Agent
	hypervisor  *hypervisor.Client
}

type runningVM struct {
	spec  hypervisor.Spec
	mutex sync.Mutex
	owner *simulatedHost
}

// HostGroup runs many host agents, each with its own address, sockets and certificate. Its methods are remote procedures.
// Reboots must not overlap with other calls that use the agents.
type HostGroup struct {
	hosts, guestHosts  []*simulatedHost
	byNode             map[Node]*simulatedHost
	guestVMs, emptyVMs []*runningVM

	mutex          sync.Mutex
	migrationCount int
	firstError     error
}

// ServeHosts runs a HostGroup until the end of input.
func ServeHosts(input io.Reader, output io.WriteCloser) error {
	server := rpc.NewServer()
	if err := server.Register(&HostGroup{byNode: map[Node]*simulatedHost{}}); err != nil {
		return err
	}
	server.ServeConn(pipePair{input, output})
	return nil
}

func newDiscardingPort() host.Port { return datapath.NewMemoryPort(func([][]byte) {}) }

func (node *simulatedHost) startAgent() (err error) {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})).With("host", node.String())
	node.agent, err = host.Start(context.Background(), node.config, host.Options{Logger: logger})
	return err
}

// StartHosts does not wait until the agents are ready.
func (group *HostGroup) StartHosts(request StartRequest, _ *None) error {
	for _, node := range request.Hosts {
		added := &simulatedHost{Node: node, config: host.DefaultConfig()}
		added.config.Credentials = enrollment.CredentialsDirectory(filepath.Join(request.Directory, "credentials"), node.String())
		added.config.DataDirectory = filepath.Join(request.Directory, "data", node.String())
		added.config.Controls = listControlEndpoints(clusterPort)
		added.config.TunnelListen = node.getAddress().String()
		added.config.MetricsListen = node.getEndpoint(metricsPort)
		if request.HasZones {
			added.config.Zone = node.getZoneName()
		}
		if err := added.startAgent(); err != nil {
			return err
		}
		group.hosts, group.byNode[node] = append(group.hosts, added), added
	}
	return nil
}

// CountUnreadyHosts counts the agents that lack their registration or their feed.
func (group *HostGroup) CountUnreadyHosts(_ None, count *int) error {
	for _, node := range group.hosts {
		if node.agent.CheckReady() != nil {
			*count++
		}
	}
	return nil
}

// AttachVMs runs those of the VMs that are placed on the group's hosts.
func (group *HostGroup) AttachVMs(request AttachRequest, _ *None) error {
	var calls errgroup.Group
	calls.SetLimit(maxCallCount)
	for _, vm := range request.VMs {
		node := group.byNode[vm.Host]
		if node == nil {
			continue
		}
		if !request.HasGuests {
			group.emptyVMs = append(group.emptyVMs, &runningVM{spec: vm.Spec, owner: node})
			calls.Go(func() error {
				_, err := node.agent.Attach(context.Background(), host.VM{ID: vm.Spec.ID, VNI: vm.Spec.VNI, Address: vm.Spec.Address.Addr()}, 0, newDiscardingPort())
				return err
			})
			continue
		}
		if node.hypervisor == nil {
			server, err := hypervisor.Start(hypervisor.Config{Listen: node.getEndpoint(hypervisorPort), Directory: node.config.DataDirectory, Agent: node.agent})
			if err != nil {
				return err
			}
			node.hypervisor, group.guestHosts = hypervisor.NewClient(server.Address()), append(group.guestHosts, node)
		}
		group.guestVMs = append(group.guestVMs, &runningVM{spec: vm.Spec, owner: node})
		calls.Go(func() error { return node.hypervisor.Create(context.Background(), []hypervisor.Spec{vm.Spec}) })
	}
	return calls.Wait()
}

// StartMigrations returns at once. It needs VMs of the requested kind on at least two hosts.
func (group *HostGroup) StartMigrations(request RateRequest, _ *None) error {
	vms, hosts, migrate := group.emptyVMs, group.hosts, migrateEmptyVM
	if request.HasGuests {
		vms, hosts, migrate = group.guestVMs, group.guestHosts, migrateGuestVM
	}
	go runAtRate(context.Background(), request.RatePerSecond, request.Duration, func() {
		vm, destination := vms[rand.IntN(len(vms))], hosts[rand.IntN(len(hosts)-1)]
		if !vm.mutex.TryLock() {
			return
		}
		defer vm.mutex.Unlock()
		if destination == vm.owner {
			destination = hosts[len(hosts)-1]
		}
		group.recordResult(1, migrate(context.Background(), vm, destination))
		vm.owner = destination
	})
	return nil
}

// StartReboots returns at once. It skips a host that has guests or is already rebooting.
func (group *HostGroup) StartReboots(request RateRequest, _ *None) error {
	go runAtRate(context.Background(), request.RatePerSecond, request.Duration, func() {
		// The groups would otherwise reboot their hosts at the same instants.
		time.Sleep(rand.N(time.Duration(float64(time.Second) / request.RatePerSecond)))
		node := group.hosts[rand.IntN(len(group.hosts))]
		if node.hypervisor != nil || !node.rebootMutex.TryLock() {
			return
		}
		defer node.rebootMutex.Unlock()
		group.recordResult(0, node.agent.Close())
		time.Sleep(rebootDuration)
		group.recordResult(0, node.startAgent())
	})
	return nil
}

func (group *HostGroup) recordResult(migrationCount int, err error) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.migrationCount += migrationCount
	group.firstError = cmp.Or(group.firstError, err)
}

// TakeMigrationCount returns the number of migrations since the last call, or the first failure of a migration or a reboot.
func (group *HostGroup) TakeMigrationCount(_ None, count *int) error {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	*count, group.migrationCount = group.migrationCount, 0
	return group.firstError
}

func migrateGuestVM(ctx context.Context, vm *runningVM, destination *simulatedHost) error {
	_, err := vm.owner.hypervisor.Migrate(ctx, hypervisor.MigrateRequest{VM: vm.spec.ID, Destination: destination.getEndpoint(hypervisorPort), Blackout: blackout})
	return err
}

func migrateEmptyVM(ctx context.Context, vm *runningVM, destination *simulatedHost) error {
	source := vm.owner.agent
	offer, err := source.Offer(ctx, vm.spec.ID)
	if err != nil {
		return err
	}
	target, err := destination.agent.Prepare(ctx, offer)
	if err != nil {
		return err
	}
	handoff, epoch, err := source.Pause(ctx, vm.spec.ID, target)
	if err != nil {
		return err
	}
	time.Sleep(blackout)
	if _, err := destination.agent.Resume(ctx, handoff, newDiscardingPort()); err != nil {
		return err
	}
	return source.Detach(ctx, vm.spec.ID, epoch)
}
