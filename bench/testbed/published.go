package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/client"
)

// backupGatewayCount further gateways run on the control machine, so that connections are replicated as in a fleet.
const backupGatewayCount = 2

var publicationControlFlags = []string{"--dns-zone", "bench.test", "--public-ports", fmt.Sprint(firstListenerPort, "-19999"), "--tenant-public-ports", "10000"}

// getPublicAddress returns the address of the measured gateway for index 0, and a backup's otherwise.
func getPublicAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 201, 0, byte(100 + index)})
}

func getPublicFlags(index int) []string {
	return []string{"--public-address", getPublicAddress(index).String(), "--public-interface", "eth0"}
}

func getPublicEndpoint(guestIndex, port int) netip.AddrPort {
	return netip.AddrPortFrom(getPublicAddress(0), uint16(firstListenerPort+guestIndex*portsPerGuest+port-load.EchoPort))
}

// publishGuests gives each guest port its own service. Like HAProxy's servers, they have no health checks.
func (o *ovgateDriver) publishGuests(ctx context.Context, operator *client.Client, controlMachine *Machine) error {
	for index := 1; index <= backupGatewayCount; index++ {
		arguments := append([]string{
			o.getBinary("ovgated"), "gateway", "--credentials", o.getCredentialsDirectory(gatewayName), "--controls", clusterEndpoint, "--loops", "1",
			"--metrics-listen", "127.0.0.1:0", "--listen", controlMachine.getEndpoint(0), "--cluster-listen", controlMachine.getEndpoint(0),
		}, getPublicFlags(index)...)
		if _, err := controlMachine.Start(fmt.Sprint("backup-", index), arguments...); err != nil {
			return err
		}
	}
	if err := retryUntilSuccess(ctx, "wait until all gateways hear all hosts", func() error {
		response, err := operator.Admin().ListGateways(ctx, &ovgatev1.ListGatewaysRequest{})
		ready := slices.DeleteFunc(response.GetGateways(), func(gateway *ovgatev1.Gateway) bool { return int(gateway.HeardHostCount) < o.HostCount })
		if len(ready) <= backupGatewayCount {
			err = errors.Join(err, fmt.Errorf("%d gateways are ready", len(ready)))
		}
		return err
	}); err != nil {
		return err
	}
	return o.forEachHost(func(index int) error {
		for _, port := range o.listOfferedPorts() {
			name, endpoint := fmt.Sprint(getVMName(index), "-", port), getPublicEndpoint(index, port)
			_, createErr := operator.Admin().CreateService(ctx, &ovgatev1.CreateServiceRequest{
				Service: &ovgatev1.Service{Name: name, Tenant: tenantName, Overlay: overlayName, Port: uint32(port), Backends: []string{getVMName(index)}},
			})
			_, publishErr := operator.Admin().PublishService(ctx, &ovgatev1.PublishServiceRequest{
				Name: name, Tenant: tenantName, Publication: &ovgatev1.Publication{PublicPort: uint32(endpoint.Port())},
			})
			if err := errors.Join(createErr, publishErr); err != nil {
				return err
			}
			if err := retryUntilSuccess(ctx, "wait until the gateway listens for "+name, func() error {
				connection, err := runInNamespace(o.Client, func() (net.Conn, error) { return net.Dial("tcp4", endpoint.String()) })
				if err != nil {
					return err
				}
				return connection.Close()
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
