package store

import (
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
)

// externalKeyPrefix separates our keys from other users of an external cluster.
const externalKeyPrefix = "/ovgate/"

// connectExternal returns a client of one of config.ExternalEndpoints.
func connectExternal(config Config, endpoint string) (*clientv3.Client, error) {
	clientConfig := clientv3.Config{
		Endpoints: []string{endpoint},
		Logger:    newEtcdLogger(config.Logger),
		// Keepalives detect an endpoint whose machine is lost; gRPC allows no shorter period.
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: requestTimeout,
	}
	if config.TLS != (TLSFiles{}) {
		// The etcd client would silently ignore the TLS files.
		if strings.HasPrefix(endpoint, "http://") {
			return nil, fmt.Errorf("etcd endpoint %q is unencrypted but TLS files are set; use https://", endpoint)
		}
		tlsConfig, err := config.TLS.newTLSInfo().ClientConfig()
		if err != nil {
			return nil, fmt.Errorf("load etcd client TLS files %+v: %w", config.TLS, err)
		}
		clientConfig.TLS = tlsConfig
	}
	client, err := clientv3.New(clientConfig)
	if err != nil {
		return nil, fmt.Errorf("connect to etcd endpoint %q: %w", endpoint, err)
	}
	client.KV = namespace.NewKV(client.KV, externalKeyPrefix)
	client.Watcher = namespace.NewWatcher(client.Watcher, externalKeyPrefix)
	return client, nil
}
