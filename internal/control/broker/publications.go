package broker

import (
	"cmp"
	"slices"
	"strings"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// getClientPort returns the port to which the clients of publication connect.
func getClientPort(publication *ovgatev1.Publication) uint32 {
	return cmp.Or(publication.PublicPort, model.ServerNamePort)
}

// ExplainUnserved returns "" if the gateway serves publication, and otherwise a predicate for the gateway's name.
func (gateway *Gateway) ExplainUnserved(publication *ovgatev1.Publication) string {
	isNamed := publication.Tls != ovgatev1.TLS_TLS_UNSPECIFIED
	_, zone, _ := strings.Cut(publication.DnsName, ".")
	switch {
	case isNamed && !gateway.Record.Registration.KnowsServerNames:
		return "must be upgraded to serve by server name"
	case publication.Tls == ovgatev1.TLS_TLS_TERMINATE && !slices.Contains(gateway.Report.GetWildcardDomains(), zone):
		return "has no valid wildcard certificate for the zone (--public-cert-file)"
	case gateway.Report.GetNameSequence() < publication.NameSequence:
		return "has not received the publication"
	case !gateway.IsListening(getClientPort(publication)):
		return "does not listen on the public port, and its log has the cause"
	}
	return ""
}
