package storetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// ExternalMember is an ordinary etcd server without TLS.
type ExternalMember struct {
	*embed.Etcd
	// Endpoint is the URL for clients.
	Endpoint string
	// Stop may be called repeatedly.
	Stop func()

	t      testing.TB
	config *embed.Config
}

// StartExternalCluster returns the members of a ready cluster, which stop when the test ends.
func StartExternalCluster(t testing.TB, memberCount int) []*ExternalMember {
	members, peers := make([]*ExternalMember, memberCount), make([]string, memberCount)
	for index := range members {
		config := embed.NewConfig()
		config.Name, config.Dir = fmt.Sprint("etcd-", index), t.TempDir()
		config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
		config.ListenClientUrls = types.MustNewURLs([]string{"http://" + ReserveAddress(t)})
		config.ListenPeerUrls = types.MustNewURLs([]string{"http://" + ReserveAddress(t)})
		config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
		config.EnableGRPCGateway = false
		members[index] = &ExternalMember{Endpoint: config.ListenClientUrls[0].String(), t: t, config: config}
		peers[index] = config.Name + "=" + config.ListenPeerUrls[0].String()
	}
	for _, member := range members {
		member.config.InitialCluster = strings.Join(peers, ",")
		member.startServer()
	}
	for _, member := range members {
		<-member.Server.ReadyNotify()
	}
	return members
}

func (member *ExternalMember) startServer() {
	server, err := embed.StartEtcd(member.config)
	requireSuccess(member.t, err)
	member.Etcd, member.Stop = server, sync.OnceFunc(server.Close)
	member.t.Cleanup(member.Stop)
}

// SaveSnapshot copies the data of a single member. The returned function restores it with the effect of
// "etcdutl snapshot restore --bump-revision 100 --mark-compacted".
func (member *ExternalMember) SaveSnapshot() (restoreSnapshot func()) {
	t, config := member.t, *member.config
	config.Dir = filepath.Join(t.TempDir(), "restored")
	member.Stop()
	requireSuccess(t, os.CopyFS(config.Dir, os.DirFS(member.config.Dir)))
	member.startServer()

	// No client knows this address.
	config.ListenClientUrls = types.MustNewURLs([]string{"http://" + ReserveAddress(t)})
	config.ListenPeerUrls = types.MustNewURLs([]string{"http://" + ReserveAddress(t)})
	restored := &ExternalMember{t: t, config: &config}
	restored.startServer()
	<-restored.Server.ReadyNotify()
	for range 100 {
		_, err := restored.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("bump")})
		requireSuccess(t, err)
	}
	_, err := restored.Server.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: restored.Server.KV().Rev(), Physical: true})
	requireSuccess(t, err)
	restored.Stop()
	return func() {
		member.Stop()
		member.config.Dir = config.Dir
		member.startServer()
	}
}
