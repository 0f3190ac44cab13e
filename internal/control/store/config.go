package store

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// Member is one control node of the embedded cluster.
type Member struct {
	// Name is the permanent identity of the member.
	Name string
	// Address is the host:port at which the other members reach it.
	Address string
}

// computeID returns the Raft node ID, which depends on the name alone so that it
// survives the loss of the data directory and a change of address.
func (m Member) computeID() types.ID {
	digest := sha256.Sum256([]byte(m.Name))
	return types.ID(binary.BigEndian.Uint64(digest[:]) | 1) // Raft reserves ID 0.
}

func (m Member) formatURL() string { return "https://" + m.Address }

// ParseMembers parses specifications of the form "name=host:port".
func ParseMembers(specs []string) ([]Member, error) {
	members := make([]Member, len(specs))
	for index, spec := range specs {
		name, address, found := strings.Cut(spec, "=")
		if !found {
			return nil, fmt.Errorf("parse member %q: expected NAME=HOST:PORT", spec)
		}
		members[index] = Member{Name: name, Address: address}
	}
	if err := validateMembers(members); err != nil {
		return nil, err
	}
	return members, nil
}

func validateMembers(members []Member) error {
	if !slices.Contains([]int{1, 3, 5}, len(members)) {
		return fmt.Errorf("member count is %d, expected 1, 3 or 5", len(members))
	}
	for index, member := range members {
		if member.Name == "" {
			return fmt.Errorf("member with address %q has an empty name", member.Address)
		}
		if !isPeerAddress(member.Address) {
			return fmt.Errorf("member %q: address %q is not HOST:PORT with a port from 1 to 65535", member.Name, member.Address)
		}
		for _, earlier := range members[:index] {
			if earlier.Name == member.Name || earlier.Address == member.Address {
				return fmt.Errorf("members %s=%s and %s=%s have the same name or address",
					earlier.Name, earlier.Address, member.Name, member.Address)
			}
		}
	}
	return nil
}

func isPeerAddress(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return false
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return false
	}
	urls, err := types.NewURLs([]string{Member{Address: address}.formatURL()})
	return err == nil && urls[0].String() == Member{Address: address}.formatURL()
}

// TLSFiles holds the paths of PEM files.
type TLSFiles struct {
	CAFile          string
	CertificateFile string
	KeyFile         string
}

func (f TLSFiles) newTLSInfo() transport.TLSInfo {
	return transport.TLSInfo{TrustedCAFile: f.CAFile, CertFile: f.CertificateFile, KeyFile: f.KeyFile}
}

// Config configures a Store.
type Config struct {
	// Name is the name of this node in Members.
	Name string
	// DataDirectory is owned by the store. It may be missing, empty or old.
	DataDirectory string
	// Members lists 1, 3 or 5 control nodes, the same on every node. This node listens on
	// its own address, which, if it is an IP address, is also the source of its connections.
	Members []Member
	// TLS holds this node's credentials or, with ExternalEndpoints, the
	// optional client credentials for that cluster.
	TLS TLSFiles
	// ExternalEndpoints selects an external etcd cluster. Name, DataDirectory,
	// Members and AssumeLost are then ignored.
	ExternalEndpoints []string
	// SchemaVersion is the version of the caller's record format, at least 1.
	SchemaVersion uint64
	// AssumeLost is the operator's override. It names a minority of members,
	// which must not be running, that a cold start does not wait for.
	AssumeLost []string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// OnWait, if not nil, is called by Open whenever the reason why it waits changes.
	OnWait func(reason string)
	// CheckCreation, if not nil, returns the reason for which Open must wait rather than create a new store.
	CheckCreation func() error
	// CheckPeer, if not nil, returns the reason for which a control node's valid certificate is refused.
	CheckPeer func(*x509.Certificate) error
	// GetKeyPair, if not nil, returns the certificate for each handshake between members. Otherwise each one reads the files of TLS.
	GetKeyPair func() *tls.Certificate
	// ReviseBackup, if not nil, may change the values, by key, that Restore is about to write.
	ReviseBackup func(values map[string][]byte) error

	// Preload, unless nil, receives all keys of an embedded member's verified replica, in no particular order, while etcd
	// starts on it. If it returns true, the first Follow continues from that listing instead of making one.
	Preload func(listing Update) bool

	// compactionRetention replaces defaultCompactionRetention in tests.
	compactionRetention time.Duration
	// delayDiskProbe, unless nil, stands in for a slow disk in tests.
	delayDiskProbe func()
}

func (c Config) checkCreation() error {
	if c.CheckCreation == nil {
		return nil
	}
	return c.CheckCreation()
}

func (c Config) checkPeer(certificate *x509.Certificate) error {
	if c.CheckPeer == nil {
		return nil
	}
	return c.CheckPeer(certificate)
}

func (c Config) validateEmbedded() error {
	if err := validateMembers(c.Members); err != nil {
		return err
	}
	names := c.memberNames()
	if !slices.Contains(names, c.Name) {
		return fmt.Errorf("node name %q is not one of the members %q", c.Name, names)
	}
	if c.DataDirectory == "" {
		return errors.New("data directory is not set")
	}
	for _, name := range c.AssumeLost {
		if !slices.Contains(names, name) || name == c.Name {
			return fmt.Errorf("assume-lost names %q, expected one of the members %q other than this node", name, names)
		}
	}
	if len(c.AssumeLost) > len(c.Members)/2 {
		return fmt.Errorf("assume-lost names %d of %d members, which leaves no quorum; start replacements with empty data directories instead",
			len(c.AssumeLost), len(c.Members))
	}
	return nil
}

// memberNames returns the names of all members in sorted order.
func (c Config) memberNames() []string {
	names := make([]string, len(c.Members))
	for index, member := range c.Members {
		names[index] = member.Name
	}
	slices.Sort(names)
	return names
}

// getLocalMember returns this node's entry in Members. The Config must be valid.
func (c Config) getLocalMember() Member {
	return c.Members[slices.IndexFunc(c.Members, func(member Member) bool { return member.Name == c.Name })]
}

// sourceHost returns the listener's IP address in the host form of host:port,
// or "" if the listener has a wildcard address or a DNS name.
func (c Config) sourceHost() string {
	address, err := netip.ParseAddrPort(c.getLocalMember().Address)
	if err != nil || address.Addr().IsUnspecified() {
		return ""
	}
	return strings.TrimSuffix(address.String(), fmt.Sprint(":", address.Port()))
}

// listPeers returns the members other than this node.
func (c Config) listPeers() []Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return member.Name == c.Name })
}
