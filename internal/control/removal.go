package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// revocationPollInterval bounds the time for which a removed control node serves after it has learned of that.
const revocationPollInterval = 100 * time.Millisecond

// checkControlRemoval refuses a removal that would stop the control plane. The removal's transaction
// must begin with the returned check, because another removal can commit in between.
func (n *node) checkControlRemoval(ctx context.Context, request *ovgatev1.RemoveNodeRequest) (checkMajority func(*directory.State) error, err error) {
	name := request.Name
	checkMajority = func(*directory.State) error { return nil }
	if slices.ContainsFunc(n.storeConfig.Members, func(member store.Member) bool { return member.Name == name }) {
		if !request.Force {
			return nil, directory.NewError(connect.CodeFailedPrecondition,
				"control node %q is a member of the store: --force excludes it until a replacement with new credentials starts", name)
		}
		source := n.openStore.Load()
		if source == nil {
			return nil, directory.NewError(connect.CodeUnavailable, "this control node's store is not open")
		}
		running := append(source.ListRunningPeers(ctx), n.credentials.GetKeyPair().Leaf)
		checkMajority = func(state *directory.State) error { return n.checkMajorityWithout(name, running, state) }
	}
	unreportedHosts := n.listUnreportedHosts()
	if n.mirror.Read(func(state *directory.State) {
		err = cmp.Or(checkMajority(state), state.CheckFormerControlRemoval(name, unreportedHosts))
	}); err != nil {
		return nil, err
	}
	return checkMajority, n.checkRunningControl(ctx, request)
}

// checkMajorityWithout takes the certificates of the running members.
func (n *node) checkMajorityWithout(name string, running []*x509.Certificate, state *directory.State) error {
	remainingCount := 0
	for _, certificate := range running {
		if member := certificate.Subject.CommonName; member != name && !state.HasRevocation(member, pki.GetIssueTime(certificate).Unix()+1) {
			remainingCount++
		}
	}
	if memberCount := len(n.storeConfig.Members); remainingCount <= memberCount/2 {
		return directory.NewError(connect.CodeFailedPrecondition,
			"without %q, %d of the store's %d members would run, which is no majority: start or replace the others first, or replace the CA", name, remainingCount, memberCount)
	}
	return nil
}

func (n *node) checkRunningControl(ctx context.Context, request *ovgatev1.RemoveNodeRequest) error {
	name := request.Name
	if name != n.credentials.Name {
		if !request.Force && n.isControlRunning(ctx, name) {
			return directory.NewError(connect.CodeFailedPrecondition, "control node %q is running: stop it first, or use --force", name)
		}
		return nil
	}
	var controlCount int
	n.mirror.Read(func(state *directory.State) { controlCount = len(state.Controls) })
	if !request.Force || controlCount < 2 {
		return directory.NewError(connect.CodeFailedPrecondition, "control node %q is running: stop it first, or use --force while another one runs", name)
	}
	// This node could lose its quorum before it learns the outcome. The client moves to the next broker.
	return directory.NewError(connect.CodeUnavailable, "control node %q cannot remove itself: use another broker", name)
}

// isControlRunning reports whether a process, which may be frozen, listens at the named node's address without being another node.
func (n *node) isControlRunning(ctx context.Context, name string) bool {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var endpoint string
	n.mirror.Read(func(state *directory.State) { endpoint = state.Controls[name].GetRegistration().GetEndpoint() })
	socket, err := n.options.DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return false
	}
	defer socket.Close()
	connection := tls.Client(socket, n.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL))
	return connection.HandshakeContext(ctx) != nil || pki.GetIdentity(connection.ConnectionState().PeerCertificates[0]).Name == name
}

func (n *node) isRevoked() bool {
	return n.credentials.CheckRevocation(n.credentials.GetKeyPair().Leaf) != nil
}

// runMirror returns when source or ctx has ended, or this node is removed. An external etcd would go on serving it.
func (n *node) runMirror(ctx context.Context, source *store.Store) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for !n.isRevoked() && wait.Sleep(ctx, revocationPollInterval) {
		}
	}()
	n.mirror.Run(ctx, source)
}

// waitForReadmission returns when this node's certificate is not revoked, or ctx has ended.
func (n *node) waitForReadmission(ctx context.Context) {
	if n.isRevoked() {
		const reason = "this control node was removed, and serves nothing until it is enrolled again"
		n.logger.Warn(reason)
		n.storeConfig.OnWait(reason)
	}
	for n.isRevoked() && wait.Sleep(ctx, revocationPollInterval) {
	}
}
