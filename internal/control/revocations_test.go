package control

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

func TestReportedRemovalsNeedAControlSignatureAndKeepLaterEnrollments(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	cluster.startGateway("gateway-0")
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit))
	cluster.registerHost("host-1")
	gateway, list := cluster.startGateway("gateway-0"), &ovgatev1.RevocationList{}
	for _, name := range []string{"host-0", "host-1", "gateway-0"} {
		list.Revocations = append(list.Revocations, &ovgatev1.Revocation{Name: name, IssuedBeforeUnix: limit.Unix()})
	}
	transport := &http.Transport{TLSClientConfig: gateway.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL), DisableKeepAlives: true}
	client := ovgatev1connect.NewNodeServiceClient(&http.Client{Transport: transport}, "https://"+cluster.configs[0].ClusterListen)
	reportList := func(signer testNode) error {
		signed, err := signer.credentials.Sign(list)
		requireSuccess(t, err)
		return getError(client.ReportRevocations(t.Context(), &ovgatev1.ReportRevocationsRequest{RevocationList: signed}))
	}
	requireCode(t, "list with a gateway's signature", reportList(gateway.testNode), connect.CodeInvalidArgument)
	requireSuccess(t, reportList(cluster.newNode(ovgatev1.Role_ROLE_CONTROL, "former-control", "127.0.0.1:1")))
	if listed, err := cluster.newOperator(0).ListHosts(t.Context(), &ovgatev1.ListHostsRequest{}); err != nil || len(listed.Hosts) != 1 || listed.Hosts[0].Name != "host-1" {
		t.Errorf("the hosts are %v with error %v, expected only host-1", listed, err)
	}
	if listed, err := cluster.newOperator(0).ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{}); err != nil || len(listed.Gateways) != 1 || listed.Gateways[0].Incarnation != gateway.session.Id {
		t.Errorf("the gateways are %v with error %v, expected only incarnation %s", listed, err, gateway.session.Id)
	}
}
