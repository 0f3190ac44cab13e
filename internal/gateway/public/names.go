package public

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// Services with a TLS mode share model.ServerNamePort. Its connections pass the SYN gate like all others, so the
// backups list them during the TLS handshake too. Each has a goroutine until its session starts (journal/server-names.md).

const (
	reasonUnknownName      admission.Reason = "unknown_server_name"
	reasonNoCertificate    admission.Reason = "no_certificate"
	reasonSourceNotAllowed admission.Reason = "source_not_allowed"
)

// updateNamedService is updateService for a publication with a TLS mode.
func (server *Server) updateNamedService(record *ovgatev1.PublicationRecord) (*publishedService, *pool) {
	server.servicesMutex.Lock()
	defer server.servicesMutex.Unlock()
	// takeChangedPorts accounts for the names.
	server.changedPorts[model.ServerNamePort] = server.services[model.ServerNamePort] != nil
	return applyRecord(server.namedServices, record.Publication.GetDnsName(), record)
}

// isRoutedByName reports whether the connections to port select their service by server name.
func (server *Server) isRoutedByName(port uint16) bool {
	if port != model.ServerNamePort {
		return false
	}
	server.servicesMutex.Lock()
	defer server.servicesMutex.Unlock()
	return len(server.namedServices) > 0
}

func (server *Server) findNamedService(name string) *publishedService {
	server.servicesMutex.Lock()
	defer server.servicesMutex.Unlock()
	return server.namedServices[name]
}

// CountHandshakes returns the number of connections to the shared port that have no session yet.
func (server *Server) CountHandshakes() int { return server.handshakes.CountConnections() }

// namedClient is a connection to the shared port, until its session starts.
type namedClient struct {
	*clientleg.RecordConn
	server   *Server
	accepted acceptedClient
	// publication is the one by which the client was routed.
	publication *ovgatev1.Publication
	// uncount removes the client from namedClientCount.
	uncount func()
}

func (server *Server) startHandshake(accepted acceptedClient) {
	local := netip.AddrPortFrom(server.address, accepted.publicPort)
	conn := clientleg.NewRecordConn(accepted.descriptor, net.TCPAddrFromAddrPort(local), net.TCPAddrFromAddrPort(accepted.client))
	server.namedClientCount.Add(1)
	uncount := sync.OnceFunc(func() { server.namedClientCount.Add(-1) })
	server.handshakes.AddConnection(&namedClient{RecordConn: conn, server: server, accepted: accepted, uncount: uncount})
}

// Close resets the client. The admission.NameController calls it at most once.
func (client *namedClient) Close() error {
	defer client.uncount()
	defer client.server.unlistClient(client.accepted)
	return client.RecordConn.Close()
}

// startSession looks the name up again, since the publication may have changed during the handshake.
func (client *namedClient) startSession(input []byte, termination *clientleg.Termination) {
	server, accepted := client.server, client.accepted
	defer client.uncount()
	var err error
	if accepted.descriptor, err = client.DetachDescriptor(); err != nil {
		slog.Warn("session not started", "error", err)
		server.unlistClient(accepted)
		return
	}
	accepted.input, accepted.termination = input, termination
	server.serveSingleClient(server.findNamedService(client.publication.DnsName), accepted, client.publication.Tls)
}

// nameRouter implements admission.Router for namedClients.
type nameRouter struct{ server *Server }

// SelectRoute has no default: a name selects its own service or none. Chromium sends the trailing dot of a URL's name.
func (router nameRouter) SelectRoute(conn net.Conn, serverName string) admission.Route {
	client, service := conn.(*namedClient), router.server.findNamedService(strings.Map(lowerASCII, strings.TrimSuffix(serverName, ".")))
	if service == nil {
		return admission.Route{Refusal: reasonUnknownName}
	}
	p := service.pool.Load()
	client.publication = p.record.Publication
	route := admission.Route{Tenant: p.record.Tenant, IsPassthrough: client.publication.Tls == ovgatev1.TLS_TLS_PASSTHROUGH}
	switch {
	case !p.allowsSource(client.accepted.client.Addr()):
		route.Refusal = reasonSourceNotAllowed
	case !route.IsPassthrough && router.server.certificate.current.Load() == nil:
		route.Refusal = reasonNoCertificate
	}
	return route
}

// lowerASCII leaves other characters alone, of which Unicode maps some to ASCII letters.
func lowerASCII(character rune) rune {
	if character >= 'A' && character <= 'Z' {
		return character - 'A' + 'a'
	}
	return character
}

func (nameRouter) TakePassthrough(conn net.Conn, input []byte) {
	conn.(*namedClient).startSession(input, nil)
}

func (nameRouter) TakeTerminated(conn *tls.Conn) {
	client := admission.Unwrap(conn).(*namedClient)
	client.startSession(nil, &clientleg.Termination{Conn: conn, Records: client.RecordConn})
}
