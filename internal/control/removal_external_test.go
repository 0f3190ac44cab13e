package control

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestRemovedControlNodeOfAnExternalStoreServesNothing(t *testing.T) {
	t.Parallel()
	endpoint := storetest.StartExternalCluster(t, 1)[0].Endpoint
	cluster := startCluster(t, 2, func(config *Config) { config.Members, config.EtcdEndpoints = nil, []string{endpoint} })
	removeNode := func(isForced bool) error {
		_, err := cluster.newOperator(0).RemoveNode(t.Context(), &ovgatev1.RemoveNodeRequest{Name: "control-1", Force: isForced})
		return err
	}
	requireCode(t, "removal of a running node", removeNode(false), connect.CodeFailedPrecondition)
	requireSuccess(t, removeNode(true))
	waitUntil(t, "the removed node's refusal", func() error {
		_, err := cluster.newOperator(1).ListTenants(t.Context(), &ovgatev1.ListTenantsRequest{})
		if connect.CodeOf(err) != connect.CodeUnavailable || cluster.checkEndpoint(1, "/readyz") == nil {
			return errors.Join(fmt.Errorf("the code is %s, expected unavailable from a node that is not ready", connect.CodeOf(err)), err)
		}
		return nil
	})
	clusterDirectory := filepath.Dir(filepath.Dir(cluster.configs[1].Credentials))
	requireSuccess(t, enrollment.Enroll(enrollment.Config{Directory: clusterDirectory, Controls: []string{"control-1"}}))
	cluster.waitUntilReady()
	cluster.stoppers[1]()
	requireSuccess(t, removeNode(false))
}

func TestNodeLeavesAControlNodeThatItKnowsAsRemoved(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	host := cluster.registerHost("host-0")
	host.credentials.Revoke(&ovgatev1.Revocation{Name: "control-0", IssuedBeforeUnix: 1 << 40})
	if _, err := host.LookupLocations(t.Context(), nil); err == nil {
		t.Error("the host accepted an answer on its open connection to a removed control node")
	}
}
