package failures

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// startNameServer answers MACHINE.test at address in the machine's namespace, while isAnswering is set.
func (bed *testbed) startNameServer(machine, address string, isAnswering *atomic.Bool) {
	var socket net.PacketConn
	if err := duplex.RunInNamespace(bed.prefix+machine, func() (err error) {
		socket, err = net.ListenPacket("udp", address+":53")
		return err
	}); err != nil {
		bed.t.Fatal(err)
	}
	bed.t.Cleanup(func() { socket.Close() })
	go func() {
		const headerSize = 12
		for buffer := make([]byte, 1500); ; {
			count, source, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			question := buffer[headerSize : headerSize+bytes.IndexByte(buffer[headerSize:count], 0)+5]
			reply := append([]byte{buffer[0], buffer[1], 0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question...)
			result, err := netip.ParseAddr(machineAddresses[string(question[1:1+question[0]])])
			if isTypeA := question[len(question)-3] == 1; isTypeA && err == nil {
				reply[7] = 1
				reply = append(append(reply, 0xc0, headerSize, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4), result.AsSlice()...)
			}
			if isAnswering.Load() {
				_, _ = socket.WriteTo(reply, source) // The client repeats its query.
			}
		}
	}()
}

// The broker and the client each have a silent first name server. The second one fails together with the gateway.
func TestNameServerFaults(t *testing.T) {
	t.Parallel()
	var isAnswering atomic.Bool
	isAnswering.Store(true)
	bed := newTestbed(t)
	if err := os.WriteFile(bed.getPath("resolv.conf"), []byte("nameserver 127.0.53.1\nnameserver 127.0.53.2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	bed.resolverFile = bed.getPath("resolv.conf")
	for _, machine := range []string{"client", "control-0"} {
		bed.startNameServer(machine, "127.0.53.1", &atomic.Bool{})
		bed.startNameServer(machine, "127.0.53.2", &isAnswering)
	}
	bed.startNodes(func(gateway string) []string { return []string{"--advertise", gateway + ".test"} })
	bed.config.Brokers = []string{"control-0.test:7443"}
	if err := bed.config.Save(bed.getPath("admin.yaml")); err != nil {
		t.Fatal(err)
	}

	command := bed.newOvgateCommand("connect", "web", fmt.Sprint(duplex.Port))
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	_, inputErr := command.StdinPipe()
	if err := errors.Join(inputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Logf("connect printed %q", &errorOutput)
		}
	})
	bed.guest.AcceptAny()
	// The client looks up the witnesses in the background, which nothing shows.
	time.Sleep(3 * time.Second)
	var sessions []struct{ Gateway string }
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if sessions = harness.DecodeRows[struct{ Gateway string }](t, bed.requireSuccess(bed.newOvgateCommand("session", "list", "--output", "json"))); len(sessions) != 1 {
			return fmt.Errorf("the sessions are %v, expected one", sessions)
		}
		return nil
	})
	isAnswering.Store(false)
	start := time.Now()
	bed.loseMachine(sessions[0].Gateway)
	defer time.AfterFunc(duplex.Timeout, func() { _ = command.Process.Kill() }).Stop()
	if err := command.Wait(); !strings.Contains(errorOutput.String(), "gateway_lost") || time.Since(start) > resetLimit {
		t.Errorf("connect ended with %v after %s, expected gateway_lost within %s", err, time.Since(start), resetLimit)
	}
}
