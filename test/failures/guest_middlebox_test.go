package failures

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func runGuestScript(fleet *duplex.Fleet, script string) string {
	return fleet.RunSim("vm", "exec", "web", "--", "sh", "-ec", script)
}

// moveListenerToContainer puts the guest's listener in a nested network namespace behind DNAT, as Docker does.
func moveListenerToContainer(t *testing.T, fleet *duplex.Fleet) {
	namespace := "container-" + strings.TrimSpace(runGuestScript(fleet, "ip netns identify"))
	runNamespaceCommand := func(verb string) {
		if _, err := harness.Run(exec.Command("ip", "netns", verb, namespace)); err != nil {
			t.Fatal(err)
		}
	}
	runNamespaceCommand("add")
	t.Cleanup(func() { runNamespaceCommand("delete") })
	runGuestScript(fleet, fmt.Sprintf(`ip link add veth0 up type veth peer name veth1 netns %[1]s; ip address add 172.17.0.1/16 dev veth0
		ip -n %[1]s address add 172.17.0.2/16 dev veth1; ip -n %[1]s link set veth1 up; ip -n %[1]s route add default via 172.17.0.1
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip nat { chain prerouting { type nat hook prerouting priority dstnat; tcp dport %[2]d dnat to 172.17.0.2; }; }'`, namespace, duplex.Port))
	fleet.Guest = duplex.ListenInNamespace(t, "web", namespace)
}

// guestMiddleboxes answer some segments in place of the guest's socket.
var guestMiddleboxes = map[string]func(*testing.T, *duplex.Fleet){
	"dnat": moveListenerToContainer,
	"reject": func(_ *testing.T, fleet *duplex.Fleet) {
		runGuestScript(fleet, `nft 'table inet filter { chain input { type filter hook input priority 0;
			ct state established,related,new accept; meta l4proto tcp reject with tcp reset; }; }'`)
	},
	"synproxy": func(_ *testing.T, fleet *duplex.Fleet) {
		runGuestScript(fleet, `nft 'table inet filter { chain raw { type filter hook prerouting priority raw; iif eth0 tcp flags syn notrack; }
			chain input { type filter hook input priority 0; iif lo accept
			meta l4proto tcp ct state invalid,untracked synproxy mss 1460 wscale 10 timestamp sack-perm; ct state invalid drop; }; }'
			echo 0 >/proc/sys/net/netfilter/nf_conntrack_tcp_loose`)
	},
}

func TestGatewayLossResetsGuestBehindMiddlebox(t *testing.T) {
	t.Parallel()
	for name, configureGuest := range guestMiddleboxes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Behind Linux's SYN proxy, the accept of each silent session takes a second.
			const idleSessionCount = 10
			checkGuestResets(t, idleSessionCount, configureGuest)
		})
	}
}

func TestSessionsFollowTheMTUOfAGuestsRoute(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "nft")
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	moveListenerToContainer(t, fleet)
	sessions := []*duplex.Session{fleet.Guest.Open(fleet.Dialer)}
	for _, mtu := range []int{1280, 576} {
		runGuestScript(fleet, fmt.Sprint("ip route replace 172.17.0.2/32 dev veth0 mtu ", mtu))
		sessions = append(sessions, fleet.Guest.Open(fleet.Dialer))
		for index, session := range sessions {
			if err := errors.Join(session.Upload(largeMessageSize, stallLimit), session.Download(largeMessageSize, stallLimit)); err != nil {
				t.Fatalf("MTU %d, session %d: %v", mtu, index, err)
			}
		}
		fleet.RunSim("vm", "migrate", "web")
	}
}

// A guest that was reverted to a snapshot answers each retransmission with numbers that the gateway cannot use.
func TestGuestThatAnswersWithWrongNumbersTimesOut(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "nft")
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--host-timeout", "10s")
	session := fleet.Guest.Open(fleet.Dialer)
	runGuestScript(fleet, `nft 'table ip filter { chain output { type filter hook output priority 0; tcp ackseq set 1; }; }'`)
	if _, err := session.Client.Write([]byte("x")); err != nil {
		t.Fatal(err)
	}
	duplex.RequireClientResets(t, []*duplex.Session{session}, client.CodeHostTimeout, time.Now(), duplex.Timeout)
}
