package mesh

import (
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/version"
)

// Identity is the ID and the ephemeral key of the local incarnation.
type Identity struct {
	Incarnation model.IncarnationID
	key         *ecdh.PrivateKey
}

// NewIdentity creates a new incarnation.
func NewIdentity() (*Identity, error) {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate mesh key: %w", err)
	}
	return &Identity{Incarnation: model.NewIncarnationID(), key: key}, nil
}

// NewRegistration returns the fields that every role's registration has. The caller adds its
// role's fields, and then signs it or, for a gateway, has a control node sign it.
func (identity *Identity) NewRegistration(node pki.Identity, endpoint netip.AddrPort) *ovgatev1.Registration {
	return &ovgatev1.Registration{
		Role:        node.Role,
		Name:        node.Name,
		Incarnation: uint64(identity.Incarnation),
		Endpoint:    endpoint.String(),
		PublicKey:   identity.key.PublicKey().Bytes(),
		Version:     version.Get(),
		// Nodes of 19bcf43 read these fields. Without the first, they let any host claim this host's VMs.
		SupportsGrants:         true,
		SupportsFallbackGrants: true,
		SendsReceipts:          node.Role == ovgatev1.Role_ROLE_HOST,
		FencesSessions:         node.Role == ovgatev1.Role_ROLE_HOST,
	}
}

// Peer is another incarnation with a verified registration. Its exported fields are immutable.
type Peer struct {
	Role        ovgatev1.Role
	Name        string
	Incarnation model.IncarnationID
	// Endpoint receives control messages and, at a host, tunnel data.
	Endpoint netip.AddrPort
	// IngressAddress and DataEndpoints are set for a gateway.
	IngressAddress netip.Addr
	DataEndpoints  []netip.AddrPort
	Registration   *ovgatev1.Registration

	signed atomic.Pointer[ovgatev1.Signed]
	// storedAddresses merges that field of all heartbeats since createdAt.
	storedAddresses  atomic.Uint64
	hasSentHeartbeat atomic.Bool
	createdAt        time.Duration
	// clockOffset is a lower bound on a host's clock minus the local one, or 0 before its first answer.
	clockOffset atomic.Int64
	linkHealth  atomic.Pointer[receivedHealth]
	// transferCount is guarded by the mesh's mutex.
	transferCount receivedTransferCount
	// getChannel derives the keys at first use: most pairs of nodes never exchange a message.
	getChannel func() (*channel, error)
}

// GetSigned returns the registration with its newest known signature.
func (peer *Peer) GetSigned() *ovgatev1.Signed { return peer.signed.Load() }

// GetZone returns the peer's zone. It is empty if the peer has none, or is nil.
func (peer *Peer) GetZone() string {
	if peer == nil {
		return ""
	}
	return peer.Registration.GetZone()
}

// GetDataEndpoint returns the endpoint at which a gateway receives the packets for its TCP port.
func (peer *Peer) GetDataEndpoint(gatewayPort uint16) netip.AddrPort {
	return peer.DataEndpoints[int(gatewayPort)%len(peer.DataEndpoints)]
}

func (mesh *Mesh) newPeer(signed *ovgatev1.Signed) (*Peer, error) {
	registration, err := mesh.credentials.VerifyRegistration(signed)
	if err != nil {
		return nil, err
	}
	peer := &Peer{
		Role:         registration.Role,
		Name:         registration.Name,
		Incarnation:  model.IncarnationID(registration.Incarnation),
		Registration: registration,
		createdAt:    mesh.getTime(),
	}
	peer.signed.Store(signed)
	if peer.Endpoint, err = netip.ParseAddrPort(registration.Endpoint); err != nil {
		return nil, fmt.Errorf("registration of %q: endpoint: %w", peer.Name, err)
	}
	if peer.Role == ovgatev1.Role_ROLE_GATEWAY {
		if peer.IngressAddress, err = netip.ParseAddr(registration.IngressAddress); err != nil {
			return nil, fmt.Errorf("registration of %q: ingress address: %w", peer.Name, err)
		}
		if len(registration.DataPorts) == 0 {
			return nil, fmt.Errorf("registration of %q has no data port", peer.Name)
		}
		for _, port := range registration.DataPorts {
			peer.DataEndpoints = append(peer.DataEndpoints, netip.AddrPortFrom(peer.Endpoint.Addr(), uint16(port)))
		}
	}
	peer.getChannel = sync.OnceValues(func() (*channel, error) {
		return newChannel(mesh.identity, peer.Incarnation, registration.PublicKey, uint64(mesh.getTime()/time.Nanosecond))
	})
	return peer, nil
}
