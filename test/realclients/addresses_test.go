package realclients

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const greetingPort = "79"

var (
	subnet       = netip.MustParsePrefix("10.9.0.0/29")
	ingressRange = netip.MustParsePrefix("198.19.240.0/20")
)

func TestTenantsFillTheSameSubnet(t *testing.T) {
	t.Parallel()
	// Only the network and broadcast addresses are not assignable.
	const vmCount = 6
	c := harness.Start(t, "--hosts", "2")
	tenants := []string{"red", "blue"}
	for _, tenant := range tenants {
		c.RunOvgate("tenant", "create", tenant)
		c.RunOvgate("overlay", "create", "small", "--tenant", tenant, "--cidr", subnet.String())
		for index := range vmCount {
			c.RunSim("vm", "create", fmt.Sprint("vm-", index), "--tenant", tenant, "--overlay", "small", "--host", "host-0")
		}
		if _, err := harness.Run(c.NewSimCommand("vm", "create", "extra", "--tenant", tenant, "--overlay", "small")); err == nil {
			t.Errorf("%s of tenant %s took %d VMs, expected it to be full after %d", subnet, tenant, vmCount+1, vmCount)
		}
	}
	tenantsByAddress := map[string][]string{}
	for _, vm := range c.ListVMs() {
		tenantsByAddress[vm.Address] = append(tenantsByAddress[vm.Address], vm.Tenant)
	}
	for index, address := 0, subnet.Addr().Next(); index < vmCount; index, address = index+1, address.Next() {
		if users := tenantsByAddress[address.String()]; len(users) != len(tenants) || users[0] == users[1] {
			t.Errorf("address %s belongs to tenants %q, expected %q", address, users, tenants)
		}
	}
	isIngressAddress := map[string]bool{}
	for _, gateway := range c.ListGateways() {
		isIngressAddress[gateway.IngressAddress] = true
		if address, err := netip.ParseAddr(gateway.IngressAddress); err != nil || !ingressRange.Contains(address) {
			t.Errorf("%s has address %q, expected one in %s", gateway.Name, gateway.IngressAddress, ingressRange)
		}
	}
	for _, tenant := range tenants {
		token := strings.TrimSpace(c.RunOvgate("token", "create", "--tenant", tenant))
		for index := range vmCount {
			name := fmt.Sprint("vm-", index)
			requireGreeting := func() {
				command := c.NewOvgateCommand("connect", name, greetingPort)
				command.Env = append(command.Env, "OVGATE_TOKEN="+token)
				output, err := harness.Run(command)
				if peer, found := strings.CutPrefix(output, name+" "+tenant+" "); err != nil || !found || !isIngressAddress[strings.TrimSpace(peer)] {
					t.Fatalf("%s of %s returned %q and %v, expected its name, its tenant and a gateway's ingress address", name, tenant, output, err)
				}
			}
			requireGreeting()
			c.RequireMigration(name, 0, "--tenant", tenant)
			requireGreeting()
		}
	}
}

// TestTsharkDecodesTheTunnel captures on the loopback interface, with no decoding option.
func TestTsharkDecodesTheTunnel(t *testing.T) {
	testenv.RequireRoot(t)
	tshark := testenv.RequireProgram(t, "tshark")
	t.Parallel()
	const guestAddress = "10.0.0.20"
	// A loopback capture shows only the first datagram of a segmentation-offload message, and small
	// datagrams share one. A payload of this size starts its own.
	payload := strings.Repeat("geneve", 100)
	c := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "1")
	c.RunSim("vm", "create", vmName, "--address", guestAddress)
	ingressAddress := c.ListGateways()[0].IngressAddress
	capture := c.NewCommand(tshark, "-l", "-n", "-i", "lo", "-f", "udp port 6081 and host "+c.GetNode("host-0").Address,
		"-T", "fields", "-E", "occurrence=l", "-e", "_ws.malformed", "-e", "frame.protocols", "-e", "geneve.vni",
		"-e", "geneve.option.class", "-e", "geneve.option.type", "-e", "ip.src", "-e", "ip.dst", "-e", "tcp.payload")
	// tshark stops its capture process on SIGINT only.
	capture.Cancel = func() error { return capture.Process.Signal(os.Interrupt) }
	capture.WaitDelay = progressTimeout
	output := requireResult(t, capture.StdoutPipe)
	if err := capture.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = capture.Wait() })
	defer time.AfterFunc(progressTimeout, func() { output.Close() }).Stop()

	// The first heartbeat shows that the capture runs.
	rows := bufio.NewScanner(output)
	if !rows.Scan() {
		t.Fatal("tshark captured no packet")
	}
	if echo, err := c.Connect(vmName, 7, payload); err != nil || echo != payload {
		t.Fatalf("echo is %q with error %v, expected %q", echo, err, payload)
	}
	missing := map[string]bool{ingressAddress + ">" + guestAddress: true, guestAddress + ">" + ingressAddress: true}
	for len(missing) > 0 && rows.Scan() {
		fields := strings.Split(rows.Text(), "\t")
		if fields[0] != "" || !strings.Contains(fields[1], ":udp:geneve") {
			t.Fatalf("tshark decoded %q, expected well-formed Geneve", fields)
		}
		expected := payload
		if fields[5] == ingressAddress {
			// A session's first segment begins before the stream, so that it cannot match a SYN cookie.
			expected = strings.Repeat("\x00", 8) + payload
		}
		if fields[7] != fmt.Sprintf("%x", expected) {
			continue
		}
		if !strings.Contains(fields[1], ":geneve:ip:tcp") || fields[2] == "0x000000" || fields[3] != "0xff4f" || fields[4] != "0x81" {
			t.Errorf("tshark decoded %q, expected TCP in Geneve with a VNI and option 0xff4f/0x81", fields)
		}
		delete(missing, fields[5]+">"+fields[6])
	}
	if len(missing) > 0 {
		t.Errorf("tshark decoded no payload in the directions %v", missing)
	}
}
