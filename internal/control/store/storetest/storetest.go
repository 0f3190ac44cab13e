// Package storetest creates embedded stores for tests.
package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/store"
)

const openTimeout = time.Minute

// Open returns a store with one member, which is closed when the test ends.
func Open(t testing.TB) *store.Store {
	t.Helper()
	config := NewConfigs(t, 1)[0]
	ctx, cancel := context.WithTimeout(t.Context(), openTimeout)
	defer cancel()
	opened, err := store.Open(ctx, config)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, opened.Close()) })
	return opened
}

// NewConfigs returns the configurations of a new cluster of memberCount
// members, named control-0 and so on. They must be opened concurrently.
func NewConfigs(t testing.TB, memberCount int) []store.Config {
	t.Helper()
	return NewAuthority(t).NewConfigs(t, memberCount)
}

// newLogger also writes errors to stderr, since etcd exits after a fatal one, which discards t's output.
func newLogger(t testing.TB) *slog.Logger {
	errorHandler := slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})
	return slog.New(slog.NewMultiHandler(slog.NewTextHandler(t.Output(), nil), errorHandler))
}

// ReserveAddress returns an unused address on a random loopback IP address. A socket stays bound to it
// until the test ends. That socket never listens, so SO_REUSEADDR lets a listener bind there too.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, unix.Close(socket)) })
	address := [4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))}
	requireSuccess(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	requireSuccess(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: address}))
	bound, err := unix.Getsockname(socket)
	requireSuccess(t, err)
	return netip.AddrPortFrom(netip.AddrFrom4(address), uint16(bound.(*unix.SockaddrInet4).Port)).String()
}

// Authority is a temporary certificate authority.
type Authority struct {
	authority *pki.Authority
}

// NewAuthority returns an Authority with a new key.
func NewAuthority(t testing.TB) Authority {
	t.Helper()
	authority, err := pki.NewAuthority()
	requireSuccess(t, err)
	return Authority{authority: authority}
}

// NewConfigs is like the function NewConfigs, with certificates issued by a.
func (a Authority) NewConfigs(t testing.TB, memberCount int) []store.Config {
	t.Helper()
	members := make([]store.Member, memberCount)
	configs := make([]store.Config, memberCount)
	for index := range members {
		name := fmt.Sprintf("control-%d", index)
		members[index] = store.Member{Name: name, Address: ReserveAddress(t)}
		configs[index] = store.Config{
			Name:          name,
			DataDirectory: filepath.Join(t.TempDir(), "store"),
			Members:       members,
			TLS:           a.IssueCertificate(t, ovgatev1.Role_ROLE_CONTROL, name),
			SchemaVersion: 1,
			Logger:        newLogger(t).With("node", name),
		}
	}
	return configs
}

// IssueCertificate writes the credentials of a node into a temporary directory.
func (a Authority) IssueCertificate(t testing.TB, role ovgatev1.Role, name string) store.TLSFiles {
	t.Helper()
	files, err := a.authority.Issue(role, name)
	requireSuccess(t, err)
	directory := t.TempDir()
	requireSuccess(t, files.Save(directory))
	return store.TLSFiles{
		CAFile:          filepath.Join(directory, pki.CAFile),
		CertificateFile: filepath.Join(directory, pki.CertificateFile),
		KeyFile:         filepath.Join(directory, pki.KeyFile),
	}
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
