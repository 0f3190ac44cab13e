package control

import (
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func (cluster *testCluster) checkFence(index int, expected bool) error {
	return cluster.checkRestriction(index, "confirm-restore", expected)
}

func (cluster *testCluster) checkRestriction(index int, substring string, expected bool) error {
	identity, err := cluster.newOperator(index).GetIdentity(cluster.t.Context(), &ovgatev1.GetIdentityRequest{})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(identity.Restrictions, func(text string) bool { return strings.Contains(text, substring) }) != expected {
		return fmt.Errorf("the restrictions are %q, expected one with %q: %t", identity.Restrictions, substring, expected)
	}
	return nil
}

// presentUnknownMark calls the first control node as host, with the mark of a term that the store lacks.
func (cluster *testCluster) presentUnknownMark(host testNode, signer *pki.Credentials) {
	t := cluster.t
	signed, err := signer.Sign(&ovgatev1.HistoryMark{TermId: 1, TermStartedUnixUs: time.Now().UnixMicro(), Revision: 1})
	requireSuccess(t, err)
	encoded, err := proto.Marshal(signed)
	requireSuccess(t, err)
	path := filepath.Join(t.TempDir(), feed.HistoryFile)
	requireSuccess(t, os.WriteFile(path, base64.StdEncoding.AppendEncode(nil, encoded), 0o600))
	client := feed.NewClient(feed.ClientConfig{
		Controls: []string{cluster.configs[0].ClusterListen}, HistoryPath: path,
		TLS: host.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL), DialContext: new(net.Dialer).DialContext,
	})
	defer client.Close()
	requireSuccess(t, getError(client.LookupLocations(t.Context(), nil)))
}

func TestOnlyAControlNodesSignatureFencesTheStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	host := cluster.registerHost("host-0")
	cluster.presentUnknownMark(host, host.credentials)
	requireSuccess(t, cluster.checkFence(0, false))
	control, err := pki.LoadCredentials(cluster.configs[0].Credentials, ovgatev1.Role_ROLE_CONTROL)
	requireSuccess(t, err)
	cluster.presentUnknownMark(host, control)
	requireSuccess(t, cluster.checkFence(0, true))
}

// The host's registration lacks KnowsHistory, and no control node hears it.
func TestEveryControlNodeLearnsOfAnOldAgentsReportsAfterARollback(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, nil)
	host := cluster.registerHost("host-0")
	control, err := pki.LoadCredentials(cluster.configs[0].Credentials, ovgatev1.Role_ROLE_CONTROL)
	requireSuccess(t, err)
	waitUntilAwaited := func(expected bool) {
		for index := range cluster.configs {
			waitUntil(t, "the restrictions", func() error { return cluster.checkRestriction(index, "host-0", expected) })
		}
	}
	cluster.presentUnknownMark(host, control)
	waitUntilAwaited(true)
	signed, err := host.credentials.Sign(host.registration)
	requireSuccess(t, err)
	requireSuccess(t, host.RegisterHost(t.Context(), signed))
	waitUntilAwaited(false)
}
