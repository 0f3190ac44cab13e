package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	zoneCount    = 3
	controlCount = 3

	metricsPort    = 10400
	listenPort     = 10401
	storePort      = 10402
	clusterPort    = 10403
	hypervisorPort = 10405

	readyTimeout = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// role is the subcommand of ovgated.
type role string

const (
	roleControl role = "control"
	roleGateway role = "gateway"
	roleHost    role = "host"
)

// Node names a node. Node i of each role is in zone i mod 3, which is 127.(10+zone).0.0/16. Clients use 127.0.0.1.
type Node struct {
	Role  role
	Index int
}

func (node Node) String() string { return fmt.Sprint(node.Role, "-", node.Index) }

func (node Node) getZone() int { return node.Index % zoneCount }

func (node Node) getAddress() netip.Addr {
	const nodesPerSubnet = 250
	number, firstSubnet := node.Index/zoneCount, map[role]int{roleControl: 0, roleGateway: 1, roleHost: 16}[node.Role]
	return netip.AddrFrom4([4]byte{127, byte(10 + node.getZone()), byte(firstSubnet + number/nodesPerSubnet), byte(1 + number%nodesPerSubnet)})
}

func (node Node) getEndpoint(port uint16) string {
	return netip.AddrPortFrom(node.getAddress(), port).String()
}

// listNodes returns the nodes with the indexes first to end-1.
func listNodes(nodeRole role, first, end int) (nodes []Node) {
	for index := first; index < end; index++ {
		nodes = append(nodes, Node{nodeRole, index})
	}
	return nodes
}

func formatNodes(nodes []Node, format func(Node) string) (texts []string) {
	for _, node := range nodes {
		texts = append(texts, format(node))
	}
	return texts
}

func listControlEndpoints(port uint16) []string {
	return formatNodes(listNodes(roleControl, 0, controlCount), func(node Node) string { return node.getEndpoint(port) })
}

// Fleet owns the processes of one run. It is not safe for concurrent use.
type Fleet struct {
	Config
	startTime time.Time
	figures   []scenario.Figure

	// coreCounts holds GOMAXPROCS of each role's processes.
	coreCounts map[role]int
	// getExtraFlags returns further flags of a control node or a gateway.
	getExtraFlags func(Node) []string
	// hasZones gives the hosts the setting zone.
	hasZones bool

	controls, gateways []Node
	processes          map[Node]*exec.Cmd
	hostGroups         []*hostGroupProcess
	hostCount          int
	tenantCount        int
	clientConfig       client.Config
	operator           *client.Client
	loads              []*sessionLoad
}

func newFleet(config Config) *Fleet {
	return &Fleet{
		Config: config, startTime: time.Now(), controls: listNodes(roleControl, 0, controlCount), processes: map[Node]*exec.Cmd{},
		coreCounts: map[role]int{roleControl: 4, roleGateway: 2, roleHost: 2}, getExtraFlags: func(Node) []string { return nil },
	}
}

// close ends all processes. It fails if a session has received a wrong byte.
func (fleet *Fleet) close() (err error) {
	for _, load := range fleet.loads {
		err = errors.Join(err, load.getCorruption())
	}
	for node := range fleet.processes {
		fleet.killNodes(node)
	}
	for _, group := range fleet.hostGroups {
		killProcess(group.command)
	}
	return errors.Join(err, os.RemoveAll(fleet.getPath("data")), os.RemoveAll(fleet.getPath("credentials")))
}

func (fleet *Fleet) logf(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, "[%6.1f] %s\n", time.Since(fleet.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (fleet *Fleet) getPath(names ...string) string {
	return filepath.Join(append([]string{fleet.Directory}, names...)...)
}

func runProgram(input string, arguments ...string) error {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s: %w: %s", arguments[0], err, output)
	}
	return nil
}

// startProcess starts a child that ends with this process, and appends its standard error to a log file.
func (fleet *Fleet) startProcess(label string, processRole role, command *exec.Cmd) error {
	log, err := os.OpenFile(fleet.getPath(label+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = append(command.Environ(), "GOMAXPROCS="+strconv.Itoa(fleet.coreCounts[processRole]))
	return command.Start()
}

func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill() // It may have exited.
	_ = command.Wait()         // The status is the signal.
}

func (fleet *Fleet) killNodes(nodes ...Node) {
	for _, node := range nodes {
		_ = fleet.processes[node].Process.Kill() // All nodes stop before the first wait.
	}
	for _, node := range nodes {
		killProcess(fleet.processes[node])
		delete(fleet.processes, node)
	}
}

// startNodes starts control nodes or gateways, and returns the time until all were ready.
func (fleet *Fleet) startNodes(ctx context.Context, nodes ...Node) (time.Duration, error) {
	for _, node := range nodes {
		arguments := []string{
			string(node.Role), "--credentials", enrollment.CredentialsDirectory(fleet.getPath("credentials"), node.String()),
			"--metrics-listen", node.getEndpoint(metricsPort), "--listen", node.getEndpoint(listenPort), "--cluster-listen", node.getEndpoint(clusterPort),
		}
		if node.Role == roleControl {
			members := formatNodes(fleet.controls, func(member Node) string { return member.String() + "=" + member.getEndpoint(storePort) })
			arguments = append(arguments, "--data-dir", fleet.getPath("data", node.String()), "--members", strings.Join(members, ","))
		} else {
			arguments = append(append(arguments, "--controls", strings.Join(listControlEndpoints(clusterPort), ",")), fleet.GatewayFlags...)
		}
		command := exec.Command(filepath.Join(fleet.BinaryDirectory, "ovgated"), append(arguments, fleet.getExtraFlags(node)...)...)
		if err := fleet.startProcess(node.String(), node.Role, command); err != nil {
			return 0, err
		}
		fleet.processes[node] = command
	}
	pending := slices.Clone(nodes)
	return waitUntil(ctx, fmt.Sprint("readiness of ", nodes), readyTimeout, func() (bool, error) {
		pending = slices.DeleteFunc(pending, Node.isReady)
		return len(pending) == 0, nil
	})
}

// waitUntil returns the time until isDone held.
func waitUntil(ctx context.Context, description string, timeout time.Duration, isDone func() (bool, error)) (time.Duration, error) {
	for startTime := time.Now(); ; {
		if done, err := isDone(); done || err != nil {
			return time.Since(startTime), err
		}
		if time.Since(startTime) > timeout || !wait.Sleep(ctx, pollInterval) {
			return 0, fmt.Errorf("wait for %s: not within %s", description, timeout)
		}
	}
}

// startControls creates the credentials of all nodes that the run may have, and starts the control plane.
func (fleet *Fleet) startControls(ctx context.Context, maxGatewayCount, maxHostCount int) (err error) {
	directory := fleet.getPath("credentials")
	if _, err := enrollment.Initialize(enrollment.Config{
		Directory: directory, Controls: formatNodes(fleet.controls, Node.String),
		Gateways: formatNodes(listNodes(roleGateway, 0, maxGatewayCount), Node.String),
	}); err != nil {
		return err
	}
	if err := issueHostCredentials(directory, maxHostCount); err != nil {
		return err
	}
	token, err := os.ReadFile(filepath.Join(directory, enrollment.OperatorTokenFile))
	if err != nil {
		return err
	}
	config := client.Config{Brokers: listControlEndpoints(listenPort), CAFile: filepath.Join(directory, pki.CAFile), Token: strings.TrimSpace(string(token))}
	if err := config.Save(fleet.getPath("admin.yaml")); err != nil {
		return err
	}
	if fleet.clientConfig, err = client.LoadConfig(fleet.getPath("admin.yaml")); err != nil {
		return err
	}
	if fleet.operator, err = client.New(fleet.clientConfig, client.Options{}); err != nil {
		return err
	}
	_, err = fleet.startNodes(ctx, fleet.controls...)
	return err
}

// addGateways grows the fleet to totalCount gateways, and returns the time until the new ones were ready.
func (fleet *Fleet) addGateways(ctx context.Context, totalCount int) (time.Duration, error) {
	added := listNodes(roleGateway, len(fleet.gateways), totalCount)
	fleet.gateways = append(fleet.gateways, added...)
	return fleet.startNodes(ctx, added...)
}

// startAll starts the control plane, gatewayCount of up to maxGatewayCount gateways, the hosts and the tenants.
func (fleet *Fleet) startAll(ctx context.Context, gatewayCount, maxGatewayCount, hostCount, tenantCount int) error {
	if err := fleet.startControls(ctx, maxGatewayCount, hostCount); err != nil {
		return err
	}
	if _, err := fleet.addGateways(ctx, gatewayCount); err != nil {
		return err
	}
	if err := fleet.addHosts(ctx, hostCount); err != nil {
		return err
	}
	return fleet.createTenants(ctx, tenantCount)
}

// setDropRules replaces the namespace's faults with one drop rule for each nftables match.
func setDropRules(matches ...string) error {
	var rules strings.Builder
	for _, match := range matches {
		rules.WriteString(match + " drop\n")
	}
	return runProgram("table ip faults\ndelete table ip faults\ntable ip faults {\nchain input {\ntype filter hook input priority 0;\n"+rules.String()+"}\n}\n", "nft", "-f", "-")
}

// formatAddressSet returns the nodes' addresses in the syntax of nftables.
func formatAddressSet(nodes ...Node) string {
	return "{" + strings.Join(formatNodes(nodes, func(node Node) string { return node.getAddress().String() }), ",") + "}"
}
