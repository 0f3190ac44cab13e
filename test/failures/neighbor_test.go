package failures

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

// limitUDPSendBuffers stands in for a small net.core.wmem_max, which a network namespace cannot set.
func limitUDPSendBuffers(t *testing.T, pid, size int) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(process)
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	limitedCount := 0
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		descriptor, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			continue // The process has closed it.
		}
		protocol, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PROTOCOL)
		if protocol == unix.IPPROTO_UDP && unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, size) == nil {
			limitedCount++
		}
		unix.Close(descriptor)
	}
	if limitedCount == 0 {
		t.Fatalf("no UDP socket of process %d was limited", pid)
	}
}

// The kernel charges datagrams that wait for ARP to their socket.
func TestDeadNeighborsDelayNoHeartbeat(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	for index, name := range spareHosts {
		address := fmt.Sprint("192.0.2.", 21+index)
		bed.connectMachine(name, address)
		bed.startHost(name, address)
	}
	bed.waitForHosts(1 + len(spareHosts))
	sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
	limitUDPSendBuffers(t, bed.daemons[victim].Process.Pid, 2048)
	for _, name := range spareHosts {
		bed.run("switch", "ip link set "+name+" nomaster")
	}
	// A neighbor that stops answering keeps its entry for at least 3 s.
	time.Sleep(3 * time.Second)
	bed.run(victim, "ip neighbor flush dev eth0")
	bed.run("control-0", "nft add table ip test", "nft add chain ip test input { type filter hook input priority 0 ; }",
		"nft add rule ip test input ip saddr "+machineAddresses[victim]+" ip protocol udp counter")
	exchangeFor(t, sessions, faultDuration)
	rules := bed.requireSuccess(bed.newCommand("control-0", strings.Fields("nft list table ip test")...))
	if count, _ := strconv.Atoi(regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(rules)[1]); count < 20 {
		t.Errorf("the control node received %d heartbeats in %s, expected four a second", count, faultDuration)
	}
	duplex.RequireExchange(t, sessions...)
}
