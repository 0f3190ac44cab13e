package published

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// The client sends its ClientHello only after the drain has closed the listener.
func TestDrainAdmitsAnAcceptedClientOfTheSharedPort(t *testing.T) {
	for name, startDrain := range map[string]func(*harness.Cluster) error{
		"command": func(c *harness.Cluster) error {
			_, err := harness.Run(c.NewOvgateCommand("gateway", "drain", "gateway-0"))
			return err
		},
		"signal": func(c *harness.Cluster) error { return syscall.Kill(c.GetNode("gateway-0").PID, syscall.SIGTERM) },
	} {
		t.Run(name, func(t *testing.T) {
			if !runInNamespace(t) {
				return
			}
			c, certificate := startTLSCluster(t, 1)
			c.RunSim("vm", "create", "server")
			service, endpoints := publishService(t, c, "terminated", echoPort, []string{"server"}, 1, "--tls", "terminate")
			pending, silent := dialEndpoint(t, endpoints[0]), dialEndpoint(t, endpoints[0])
			// The refusal of a later connection shows that the gateway has accepted these.
			if err := checkInputRefusal(net.Dialer{}, endpoints[0], encodeClientHello("unknown."+simulatorZone)); err != nil {
				t.Fatal(err)
			}
			drained := make(chan error, 1)
			go func() { drained <- startDrain(c) }()
			harness.WaitUntil(t, waitTimeout, func() error {
				conn, err := net.DialTimeout("tcp4", endpoints[0].String(), time.Second)
				if err != nil {
					return nil
				}
				return errors.Join(errors.New("the listener is open"), conn.Close())
			})
			conn := tls.Client(strictConn{pending}, certificate.newClientConfig(service.DNSName))
			requireEcho(t, conn)
			if err := <-drained; err != nil {
				t.Fatal(err)
			}
			if name == "command" {
				late := tls.Client(strictConn{silent}, certificate.newClientConfig(service.DNSName))
				_, err := late.Write([]byte{0})
				if err == nil {
					_, err = late.Read(make([]byte, 1))
				}
				if err == nil {
					t.Error("a session has started after the drain's confirmation")
				}
			}
			requireEcho(t, conn)
		})
	}
}
