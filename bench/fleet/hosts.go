package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/hypervisor"
)

const (
	// maxGroupSize keeps a process's descriptors within the usual limit.
	maxGroupSize     = 2000
	maxCallCount     = 64
	overlayName      = "default"
	overlayPrefixLen = 12
	echoPort         = 7
)

// hostGroupProcess is a child that runs ServeHosts. All of its hosts are in one zone.
type hostGroupProcess struct {
	zone    int
	command *exec.Cmd
	client  *rpc.Client
}

// pipePair is one end of the connection to a child.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// issueHostCredentials omits the synchronous writes of an enrollment, which take minutes for a large fleet.
func issueHostCredentials(directory string, hostCount int) error {
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		return err
	}
	for _, node := range listNodes(roleHost, 0, hostCount) {
		files, err := authority.Issue(ovgatev1.Role_ROLE_HOST, node.String())
		nodeDirectory := enrollment.CredentialsDirectory(directory, node.String())
		err = errors.Join(err, os.MkdirAll(nodeDirectory, 0o700))
		for name, content := range map[string][]byte{pki.CAFile: files.CA, pki.CertificateFile: files.Certificate, pki.KeyFile: files.Key} {
			err = errors.Join(err, os.WriteFile(filepath.Join(nodeDirectory, name), content, 0o600))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (fleet *Fleet) startHostGroup(first Node) (*hostGroupProcess, error) {
	command := exec.Command("/proc/self/exe", HostsCommand)
	// The agents' untouched receive buffers count as live heap, so the default GOGC would allow gigabytes of garbage.
	command.Env = append(os.Environ(), "GOGC=10", "GODEBUG=disablethp=1")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := fleet.startProcess("group-"+first.String(), roleHost, command); err != nil {
		return nil, err
	}
	group := &hostGroupProcess{zone: first.getZone(), command: command, client: rpc.NewClient(pipePair{output, input})}
	fleet.hostGroups = append(fleet.hostGroups, group)
	return group, nil
}

// addHosts grows the fleet to totalCount hosts, and waits until all are ready.
func (fleet *Fleet) addHosts(ctx context.Context, totalCount int) error {
	var calls errgroup.Group
	for zone := range zoneCount {
		added := slices.DeleteFunc(listNodes(roleHost, fleet.hostCount, totalCount), func(node Node) bool { return node.getZone() != zone })
		for nodes := range slices.Chunk(added, maxGroupSize) {
			group, err := fleet.startHostGroup(nodes[0])
			if err != nil {
				return err
			}
			calls.Go(func() error {
				return group.client.Call("HostGroup.StartHosts", StartRequest{Directory: fleet.Directory, Hosts: nodes, HasZones: fleet.hasZones}, new(None))
			})
		}
	}
	fleet.hostCount = totalCount
	if err := calls.Wait(); err != nil {
		return err
	}
	_, err := waitUntil(ctx, "readiness of the hosts", readyTimeout, func() (bool, error) {
		unreadyCounts, err := callHostGroups[int](fleet, "CountUnreadyHosts", None{})
		return err == nil && slices.Max(unreadyCounts) == 0, err
	})
	fleet.logf("%d hosts started", totalCount)
	return err
}

// callHostGroups calls a method of HostGroup in all groups at once.
func callHostGroups[Reply, Request any](fleet *Fleet, method string, request Request) ([]Reply, error) {
	var calls errgroup.Group
	replies := make([]Reply, len(fleet.hostGroups))
	for index, group := range fleet.hostGroups {
		calls.Go(func() error { return group.client.Call("HostGroup."+method, request, &replies[index]) })
	}
	return replies, calls.Wait()
}

func (fleet *Fleet) getTenantName(index int) string {
	return fmt.Sprint("tenant-", index%fleet.tenantCount)
}

// createTenants gives each tenant one overlay.
func (fleet *Fleet) createTenants(ctx context.Context, count int) error {
	fleet.tenantCount = count
	var calls errgroup.Group
	calls.SetLimit(maxCallCount)
	for index := range count {
		admin, tenant := fleet.operator.Admin(), fleet.getTenantName(index)
		calls.Go(func() error {
			if _, err := admin.CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: tenant}); err != nil {
				return err
			}
			overlay := &ovgatev1.Overlay{Name: overlayName, Tenant: tenant, Cidr: fmt.Sprint("10.0.0.0/", overlayPrefixLen)}
			_, err := admin.CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{Overlay: overlay})
			return err
		})
	}
	return calls.Wait()
}

// registerVMs places VM i of count on host i mod hostCount, for tenant i mod tenantCount.
func (fleet *Fleet) registerVMs(ctx context.Context, prefix string, count int) ([]PlacedVM, error) {
	request, vms := &ovgatev1.CreateVMsRequest{}, make([]PlacedVM, count)
	for index := range vms {
		spec := hypervisor.Spec{ID: model.NewVMID(), Name: fmt.Sprint(prefix, index), Tenant: fleet.getTenantName(index), Overlay: overlayName}
		vms[index] = PlacedVM{Spec: spec, Host: Node{roleHost, index % fleet.hostCount}}
		request.Vms = append(request.Vms, &ovgatev1.VM{
			Name: spec.Name, Id: spec.ID.String(), ProviderId: "i-" + spec.Name, Tenant: spec.Tenant, Overlay: spec.Overlay, Host: vms[index].Host.String(),
		})
	}
	response, err := fleet.operator.Admin().CreateVMs(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("create %d VMs: %w", count, err)
	}
	for index, created := range response.Vms {
		address, err := netip.ParseAddr(created.Address)
		if err != nil {
			return nil, err
		}
		vms[index].Spec.VNI, vms[index].Spec.Address = model.VNI(created.Vni), netip.PrefixFrom(address, overlayPrefixLen)
	}
	return vms, nil
}

// createVMs registers and attaches VMs, and returns their echo ports. Only VMs with guests answer there.
func (fleet *Fleet) createVMs(ctx context.Context, count int, hasGuests bool) (targets []client.Target, err error) {
	prefix := "vm-"
	if hasGuests {
		prefix = "guest-"
	}
	vms, err := fleet.registerVMs(ctx, prefix, count)
	if err != nil {
		return nil, err
	}
	for _, vm := range vms {
		targets = append(targets, client.Target{Name: vm.Spec.Name, Tenant: vm.Spec.Tenant, Port: echoPort})
	}
	_, err = callHostGroups[None](fleet, "AttachVMs", AttachRequest{VMs: vms, HasGuests: hasGuests})
	fleet.logf("%d VMs attached", count)
	return targets, err
}

// startMigrations moves random VMs with or without guests, each within its host group, for duration.
func (fleet *Fleet) startMigrations(ratePerMinute int, duration time.Duration, hasGuests bool) error {
	_, err := callHostGroups[None](fleet, "StartMigrations", RateRequest{float64(ratePerMinute) / 60 / float64(len(fleet.hostGroups)), duration, hasGuests})
	return err
}

// startReboots restarts the agents of random hosts without guests, for duration.
func (fleet *Fleet) startReboots(ratePerSecond int, duration time.Duration) error {
	_, err := callHostGroups[None](fleet, "StartReboots", RateRequest{RatePerSecond: float64(ratePerSecond) / float64(len(fleet.hostGroups)), Duration: duration})
	return err
}

// takeMigrationCount returns the number of migrations since the last call. A failed migration or reboot is an error.
func (fleet *Fleet) takeMigrationCount() (total int, err error) {
	counts, err := callHostGroups[int](fleet, "TakeMigrationCount", None{})
	for _, count := range counts {
		total += count
	}
	return total, err
}

// runAtRate starts action ratePerSecond times a second, whether or not earlier calls have returned, and waits for all.
func runAtRate(ctx context.Context, ratePerSecond float64, duration time.Duration, action func()) {
	var calls sync.WaitGroup
	defer calls.Wait()
	startTime := time.Now()
	for index := 0; index < int(ratePerSecond*duration.Seconds()) && ctx.Err() == nil; index++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(float64(index) / ratePerSecond * float64(time.Second)))))
		calls.Go(action)
	}
}
