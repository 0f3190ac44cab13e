package loop

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/model"
)

// Target is a VM to which a session may connect.
type Target struct {
	Name     string
	VNI      model.VNI
	Address  netip.Addr
	Location model.Location
}

// Request describes an admitted session.
type Request struct {
	ID                    uint64
	Tenant, User, Service string
	Port                  uint16
	// AllowsFailover has no effect without AttachKey.
	AllowsFailover bool
	Client         netip.AddrPort
	// Token names the token of the session's ticket. It is empty for a published service.
	Token string
	// Principal is immutable once the session is admitted.
	Principal *ovgatev1.Principal
	// Account paces and meters the session. It is nil for a health check.
	Account *tenancy.Account
	// IsInherited is set for a session of Config.Predecessor. It is exempt from its tenant's shares of the
	// capacity and the memory, since it uses them on this machine already, and its holder has no client port.
	IsInherited bool
	// Targets is not empty. The session tries them in order.
	Targets []Target
	// Plain is set unless the client leg is TLS.
	Plain *Plain
	// EarlyData is Open.early_data, until it is relayed or discarded.
	EarlyData string
	// AttachKey is nil unless the session can reattach. It never changes.
	AttachKey *[ed25519.PublicKeySize]byte
}

// IsTransferable reports whether the session's client can follow it to another gateway.
func (request *Request) IsTransferable() bool { return request.AttachKey != nil }

// GetPrincipal returns the ID, Tenant, Token and Principal of a session with PresenceHeld. They never change, so any goroutine may call it.
func (found FoundSession) GetPrincipal() *Request {
	request := &found.session.request
	return &Request{ID: request.ID, Tenant: request.Tenant, Token: request.Token, Principal: request.Principal}
}

// Plain describes a session whose client leg is plain TCP: FIN is FIN, and a reset is RST.
type Plain struct {
	// Preamble reaches the guest before the client's bytes.
	Preamble []byte
	Observer Observer
	// Termination is set if the client's TLS ends at the gateway. The session then carries its plaintext.
	Termination *clientleg.Termination
}

// Observer follows a plain session. Its methods run on the loop's goroutine and must not block.
type Observer interface {
	// SelectTargets returns the targets for a further round of attempts.
	SelectTargets() []Target
	// OnOpen names the target that has accepted the connection.
	OnOpen(target *Target)
	// OnEnd is called once, when the client's socket has been closed.
	OnEnd()
}

// SessionCount returns the number of sessions that were given to Start and have not ended.
func (loop *Loop) SessionCount() int { return int(loop.sessionCount.Load()) }

// Start takes over a connection whose Open frame has been read. If it succeeds,
// Gateway.EndSession follows. Otherwise the connection is closed.
func (loop *Loop) Start(request Request, conn *clientleg.Conn) (err error) {
	s := &relay{loop: loop, request: request}
	if s.client, err = loop.clientGroup.NewTLS(conn, s, request.AttachKey != nil); err != nil {
		return err
	}
	return loop.postSession(s)
}

// StartPlain is Start for a non-blocking socket with the options of clientleg.ConfigurePlainListener. request.Plain must be set.
func (loop *Loop) StartPlain(request Request, descriptor int) error {
	return loop.postSession(loop.newPlainSession(request, descriptor))
}

// CheckHealth connects to the request's target and resets the connection. It is a session without
// a client, so it waits for a paused VM. Only request.Plain.Observer learns of it.
func (loop *Loop) CheckHealth(request Request) {
	s := loop.newPlainSession(request, -1)
	loop.postTask(func() { s.connect(session.BackendTimeout) })
}

func (loop *Loop) newPlainSession(request Request, descriptor int) *relay {
	s := &relay{loop: loop, request: request}
	if termination := request.Plain.Termination; termination != nil {
		s.client = loop.clientGroup.NewTerminated(descriptor, *termination, request.Plain.Preamble, s)
	} else {
		s.client = loop.clientGroup.NewPlain(descriptor, request.Plain.Preamble, s)
	}
	request.Plain.Preamble = nil
	return s
}

func (loop *Loop) postSession(s *relay) error {
	loop.sessionCount.Add(1)
	if !loop.postTask(s.start) {
		unix.Close(s.client.Descriptor())
		return fmt.Errorf("start session %016x: the event loop has stopped", s.request.ID)
	}
	return nil
}
