package deployment

import (
	"slices"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// nat64Script makes a machine a NAT64 with a prefix of the network's own, and a name server that reveals it.
const nat64Script = `
echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
ip address add 2001:db8::60/64 dev eth0 nodad
printf '%s\n' 'tun-device nat64' 'ipv4-addr 10.64.0.1' 'prefix 2001:db8:64::/96' 'map 10.64.0.2 2001:db8::200' > tayga.conf
tayga --config tayga.conf --mktun
ip link set nat64 up; ip route add 10.64.0.0/24 dev nat64; ip route add 2001:db8:64::/96 dev nat64
nft 'add table nat; add chain nat out { type nat hook postrouting priority 100; }; add rule nat out oifname eth0 masquerade'
tayga --config tayga.conf
dnsmasq --conf-file=/dev/null --pid-file= --no-resolv --no-hosts --user=root --host-record=ipv4only.arpa,192.0.0.170,2001:db8:64::c000:aa`

const leaveIPv4Script = `ip -4 address flush dev eth0; ip address add 2001:db8::200/64 dev eth0 nodad`

func (s *site) requireClientAddresses(expected string, count int) {
	s.t.Helper()
	type listed struct {
		ClientEndpoint string `json:"client_endpoint"`
	}
	rows := harness.DecodeRows[listed](s.t, s.run("admin", "ovgate session list --output json"))
	matching := slices.DeleteFunc(slices.Clone(rows), func(row listed) bool { return !strings.HasPrefix(row.ClientEndpoint, expected+":") })
	if len(matching) < count {
		s.t.Errorf("the sessions are %v, expected %d from %s", rows, count, expected)
	}
}

func TestIPv6OnlyClientReachesAnIPv4Fleet(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"dnsmasq", "nft", "tayga"} {
		testenv.RequireProgram(t, program)
	}
	s := startSite(t, startEmbeddedControls)
	s.addMachine("proxy")
	s.run("proxy", nat64Script)
	s.addLaptop()
	s.clientMachine = "laptop"
	sessions := []*session{s.openSession("alice")}
	s.requireClientAddresses(addresses["laptop"], 1)

	s.run("laptop", leaveIPv4Script+`; ip route add default via 2001:db8::60
echo nameserver 2001:db8::60 > /etc/resolv.conf`)
	s.run("laptop", "ovgate --config alice.yaml login --broker 192.0.2.12:7443 --token-stdin < alice.token")
	sessions = append(sessions, s.openSession("alice"))
	s.requireClientAddresses(addresses["proxy"], 1)
	s.checkMainJob(sessions)
	closeSessions(sessions)
}

func TestIPv6OnlyClientReachesNamedNodes(t *testing.T) {
	t.Parallel()
	const hostsScript = `for index in 0 1; do printf '%s gateway-%s.test\n' 192.0.2.2$((index+1)) $index 2001:db8::2$((index+1)) $index; done >> /etc/hosts`
	s := startSite(t, func(s *site) {
		for _, name := range slices.Concat(controls, gateways, []string{"admin"}) {
			s.run(name, `ip address add 2001:db8::${ADDRESS##*.}/64 dev eth0 nodad; `+hostsScript)
		}
		for _, name := range gateways {
			s.run(name, `echo OPTIONS=--advertise=$NAME.test > /etc/ovgate/gateway@0.env`)
		}
		startEmbeddedControls(s)
	})
	s.addLaptop()
	s.clientMachine = "laptop"
	s.run("laptop", leaveIPv4Script+"; "+hostsScript)
	s.run("laptop", "ovgate --config alice.yaml login --broker '[2001:db8::12]:7443' --token-stdin < alice.token")
	sessions := s.openSessionsOnAllGateways("alice")
	s.requireClientAddresses("[2001:db8::200]", len(sessions))
	s.run("laptop", `ip address delete 2001:db8::200/64 dev eth0; ip address add 2001:db8::201/64 dev eth0 nodad`)
	s.checkMainJob(sessions)
	closeSessions(sessions)
}
