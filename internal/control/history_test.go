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
	identity, err := cluster.newOperator(index).GetIdentity(cluster.t.Context(), &ovgatev1.GetIdentityRequest{})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(identity.Restrictions, func(text string) bool { return strings.Contains(text, "confirm-restore") }) != expected {
		return fmt.Errorf("the restrictions are %q, expected a fence: %t", identity.Restrictions, expected)
	}
	return nil
}

func TestOnlyAControlNodesSignatureFencesTheStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	host := cluster.registerHost("host-0")
	presentMark := func(signer *pki.Credentials) {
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
	presentMark(host.credentials)
	requireSuccess(t, cluster.checkFence(0, false))
	control, err := pki.LoadCredentials(cluster.configs[0].Credentials, ovgatev1.Role_ROLE_CONTROL)
	requireSuccess(t, err)
	presentMark(control)
	requireSuccess(t, cluster.checkFence(0, true))
}
