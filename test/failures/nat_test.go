package failures

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

func TestSessionsOutlastTheirNATMapping(t *testing.T) {
	t.Parallel()
	// The kernel's next retransmissions would follow 26 and 52 s after the outage's start.
	const outageDuration = 14500 * time.Millisecond
	for name, test := range map[string]struct {
		// translation selects the new sockets that get another address, and that address.
		translation        string
		isFirstAddressLost bool
	}{
		"changed":                 {"snat to 192.0.2.101", true},
		"changed_to_a_pool":       {"snat to numgen inc mod 2 map { 0 : 192.0.2.101, 1 : 192.0.2.102 }", true},
		"second_for_new_sockets":  {"snat to 192.0.2.101", false},
		"second_for_udp":          {"meta l4proto udp snat to 192.0.2.101", false},
		"second_for_most_sockets": {"ip daddr " + machineAddresses[victim] + " numgen inc mod 7 != 6 snat to 192.0.2.101", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			bed.run("client", "ip address add 192.0.2.101/24 dev eth0", "ip address add 192.0.2.102/24 dev eth0")
			// The sessions need a mapping from their start.
			bed.applyRules("client", "table ip nat { chain source { type nat hook postrouting priority 100; meta mark 1 snat to 192.0.2.101; }; }")
			sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
			bed.disconnectClient()
			sendIfActive(sessions)
			time.Sleep(outageDuration)
			bed.applyRules("client", "add rule ip nat source "+test.translation)
			if test.isFirstAddressLost {
				bed.dropPackets(victim, "ip saddr 192.0.2.100")
				bed.dropPackets(victim, "ip daddr 192.0.2.100")
			}
			start := bed.reconnectClient()
			duplex.RequireExchange(t, sessions...)
			requireContinuation(t, start, recoveryLimit)
			duplex.RequireClose(t, sessions...)
		})
	}
}
