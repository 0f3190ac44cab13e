package directory

import (
	"encoding/base32"
	"regexp"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A service with a TLS mode is named SERVICE-TAG.ZONE, since a wildcard certificate covers one label. TAG
// has a fixed length and follows from the tenant's random ID. So no two tenants have the same name, even
// after a tenant's name is used again or the store is restored, and a name needs no quarantine.

const (
	// tenantTagLength characters hold 60 bits.
	tenantTagLength      = 12
	maxLabelLength       = 63
	maxServiceNameLength = maxLabelLength - 1 - tenantTagLength
)

var (
	serverLabelPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]*-[a-z2-7]{12}$`)
	// reservedLabelPattern matches the labels that clients may take for Punycode (RFC 5890, section 2.3.1).
	reservedLabelPattern = regexp.MustCompile(`^..--`)
)

// IsServerLabel reports whether a service with a TLS mode may have label, which is in lower case, below the zone.
func IsServerLabel(label string) bool { return serverLabelPattern.MatchString(label) }

// formatServerName fails for a service whose name is no part of a host name.
func (state *State) formatServerName(service *ovgatev1.Service, zone string) (string, error) {
	seed := state.GetTenantID(service.Tenant)
	// The ID of a tenant of 19bcf43 follows from its name, so a backup of that version can have another tenant with that ID.
	if salt := state.getHistory().GetTenantTagSalt(); salt != 0 && seed == getTenantID(&ovgatev1.Tenant{Name: service.Tenant}) {
		seed += strconv.FormatUint(salt, 16)
	}
	digest := computeDigest(publicationFeedKey, seed)
	label := strings.ToLower(service.Name + "-" + base32.StdEncoding.EncodeToString(digest[:])[:tenantTagLength])
	var problem string
	switch {
	case len(label) > maxLabelLength:
		return "", NewError(connect.CodeInvalidArgument, "service name %q has %d characters, and its host name has room for %d: rename the service", service.Name, len(service.Name), maxServiceNameLength)
	case !IsServerLabel(label):
		problem = "has '.' or '_'"
	case reservedLabelPattern.MatchString(label):
		problem = "puts '--' after the second character, which is reserved for international names"
	default:
		return label + "." + zone, nil
	}
	return "", NewError(connect.CodeInvalidArgument, "service name %q cannot be part of a host name, because it %s: rename the service", service.Name, problem)
}

// selectTLSMode keeps the present mode unless request has a mode or a port, so that a change of
// another setting does not expose a service without TLS.
func selectTLSMode(request, present *ovgatev1.Publication) ovgatev1.TLS {
	if request.GetTls() == ovgatev1.TLS_TLS_UNSPECIFIED && request.GetPublicPort() == 0 {
		return present.GetTls()
	}
	return request.GetTls()
}

// publishByName is PublishService for a TLS mode.
func (transaction *Transaction) publishByName(service *ovgatev1.Service, request *ovgatev1.Publication, mode ovgatev1.TLS, policy PublicationPolicy) (*ovgatev1.Service, error) {
	if mode != ovgatev1.TLS_TLS_TERMINATE && mode != ovgatev1.TLS_TLS_PASSTHROUGH {
		return nil, NewError(connect.CodeInvalidArgument, "TLS mode is %d, expected terminate or passthrough", mode)
	}
	if port := request.GetPublicPort(); port != 0 && port != model.ServerNamePort {
		return nil, NewError(connect.CodeInvalidArgument, "public port is %d, expected none: a service with a TLS mode is on port %d", port, model.ServerNamePort)
	}
	name, err := transaction.formatServerName(service, policy.Zone)
	if err != nil {
		return nil, err
	}
	publication, err := newPublication(request, name)
	if err != nil {
		return nil, err
	}
	if owner := transaction.GetPublishedService(name); owner != nil && owner != service {
		return nil, NewError(connect.CodeAlreadyExists, "DNS name %q belongs to another service, whose name differs only in case", name)
	}
	publication.Tls = mode
	if present := service.Publication; present.GetTls() == mode && present.DnsName == name {
		publication.NameSequence = present.NameSequence
		return transaction.setPublication(service, publication)
	}
	if err := transaction.checkServerNamePort(service, policy); err != nil {
		return nil, err
	}
	// The clock covers the publications that were deleted before this node started.
	publication.NameSequence = max(time.Now().UnixMicro(), transaction.publications.lastNameSequence+1)
	transaction.releasePublicPort(service)
	return transaction.setPublication(service, publication)
}

// checkServerNamePort fails unless service can be added to the shared port.
func (state *State) checkServerNamePort(service *ovgatev1.Service, policy PublicationPolicy) error {
	for name, control := range state.Controls {
		// Such a node would leave the service out of its feed, and confirm to gateways that no publication has changed.
		if !control.Registration.GetKnowsServerNames() {
			return NewError(connect.CodeFailedPrecondition, "control node %s cannot publish by server name: the operator must upgrade or remove it", name)
		}
	}
	index := &state.publications
	if policy.FirstPort <= model.ServerNamePort && model.ServerNamePort <= policy.LastPort || index.byPort[model.ServerNamePort] != nil || index.released[model.ServerNamePort] != nil {
		return NewError(connect.CodeFailedPrecondition, "port %d cannot be shared by server name: it is in the operator's --public-ports, or a service has it in use or in quarantine", model.ServerNamePort)
	}
	if index.countServerNames() > 0 || service.Publication != nil {
		return nil
	}
	return state.checkListenerLimit()
}
