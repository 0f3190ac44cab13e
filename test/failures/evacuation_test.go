package failures

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/testenv"
)

// icmpFirewall is guestFirewall with a rule that also drops the ICMP errors that revert a backoff.
const icmpFirewall = "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; ip protocol icmp drop; }; }"

// The guests send into the outage, so their next retransmission is due about 5 s after the resume.
func TestVMLeavesAHostAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []struct {
		name, firewall            string
		isAgentDown, hasFullQueue bool
	}{
		{name: "cut", firewall: icmpFirewall},
		{name: "agent_down", firewall: icmpFirewall, isAgentDown: true},
		// Only the guest has these segments, and nothing but ICMP makes it retransmit them early.
		{name: "agent_down_with_full_queue", firewall: guestFirewall, isAgentDown: true, hasFullQueue: true},
	} {
		t.Run(outage.name, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", fmt.Sprint("--standalone-agents=", outage.isAgentDown))
			sessions := map[string][]*duplex.Session{}
			for _, guest := range createGuestVariants(t, fleet, outage.firewall) {
				sessions[guest.Name] = guest.OpenEachState(fleet.Dialer, victim)
			}
			setQueueLength := func(name, length string) {
				if outage.hasFullQueue {
					fleet.RunSim("vm", "exec", name, "--", testenv.RequireProgram(t, "ip"), "link", "set", "eth0", "txqueuelen", length)
				}
			}
			if outage.isAgentDown {
				killAgent(t, fleet)
			} else {
				fleet.RunSim("fault", "partition", "host-0", "gateways,controls")
			}
			for name, guestSessions := range sessions {
				setQueueLength(name, "0")
				sendIfActive(guestSessions)
			}
			time.Sleep(hostOutageDuration)
			for name := range sessions {
				setQueueLength(name, "1000")
			}
			if outage.isAgentDown {
				fleet.RunSim("node", "start", "host-0", "--timeout", "500ms")
			}
			for name, guestSessions := range sessions {
				resumeTime := fleet.RequireMigration(name, 50*time.Millisecond, "--to", "host-1").ResumeTime
				requireTransfers(t, guestSessions, resumeTime, (*duplex.Session).Download, (*duplex.Session).Upload)
				t.Logf("%s: stall %s", name, time.Since(resumeTime).Round(time.Millisecond))
			}
			for _, guestSessions := range sessions {
				duplex.RequireExchange(t, guestSessions...)
			}
		})
	}
}

// createGuestVariants returns guests on host-0 with and without TCP timestamps and firewall.
func createGuestVariants(t *testing.T, fleet *duplex.Fleet, firewall string) []*duplex.Guest {
	addFirewall := []string{testenv.RequireProgram(t, "nft"), firewall}
	disableTimestamps := []string{"sh", "-c", "echo 0 > /proc/sys/net/ipv4/tcp_timestamps"}
	// BBR would also send lost data without a copy or ICMP.
	selectReno := []string{"sh", "-c", `"$0" route change $("$0" route show default) congctl reno`, testenv.RequireProgram(t, "ip")}
	guests := []*duplex.Guest{fleet.Guest}
	for name, commands := range map[string][][]string{
		"firewall":               {addFirewall},
		"firewall-reno":          {addFirewall, selectReno},
		"no-timestamps":          {disableTimestamps},
		"firewall-no-timestamps": {addFirewall, disableTimestamps},
	} {
		guests = append(guests, duplex.CreateGuest(t, fleet.Cluster, name, "host-0"))
		for _, command := range commands {
			fleet.RunSim(append([]string{"vm", "exec", name, "--"}, command...)...)
		}
	}
	return guests
}

// The firewall does not track data whose acknowledgment number is too old, and may then drop every ACK.
func TestRequestDuringAPausePassesAStatefulFirewall(t *testing.T) {
	t.Parallel()
	const oneWayDelay, blackout, flightSize = 150 * time.Millisecond, 1200 * time.Millisecond, 40000
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	runNft := func(command string) string {
		return fleet.RunSim("vm", "exec", "web", "--", testenv.RequireProgram(t, "nft"), command)
	}
	runNft(guestFirewall)
	runNft("table inet audit { chain output { type filter hook output priority 0; ct state invalid counter; }; }")
	fleet.RunSim("vm", "exec", "web", "--", "sh", "-c", `"$0" route change $("$0" route show default) initcwnd 100 congctl reno`, testenv.RequireProgram(t, "ip"))
	fleet.RunSim("fault", "network", "--delay", oneWayDelay.String())
	session := fleet.Guest.Open(fleet.Dialer)
	if err := session.Download(flightSize, duplex.Timeout); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * oneWayDelay)

	// A second flight waits in the guest's queue, and the guest answers the request before that flight's ACK.
	go func() { _, _ = io.CopyN(session.Guest, session.Guest, 1) }()
	time.AfterFunc(blackout/2, func() { _, _ = session.Client.Write([]byte{1}) })
	time.AfterFunc(blackout-oneWayDelay, func() { _, _ = session.Guest.Write(make([]byte, flightSize)) })
	resumeTime := fleet.RequireMigration("web", blackout).ResumeTime
	deadlineErr := session.Client.SetReadDeadline(resumeTime.Add(duplex.Timeout))
	_, readErr := io.CopyN(io.Discard, session.Client, flightSize+1)
	if err := errors.Join(deadlineErr, readErr); err != nil {
		t.Fatal(err)
	}
	duplex.RequireExchange(t, session)
	if rules := runNft("list table inet audit"); !strings.Contains(rules, "packets 0 ") {
		t.Errorf("the firewall took packets of the guest for invalid, expected none: %s", rules)
	}
}
