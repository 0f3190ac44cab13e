package broker

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

const (
	// dnsTTLSeconds also is the time for which a resolver caches a negative answer.
	dnsTTLSeconds = 5
	// maxWaitingQueryCount bounds the queries for unknown names that wait for the quorum.
	maxWaitingQueryCount = 1024
)

// NameServer is the authoritative DNS server for published services. It answers from memory, and
// catches up with the quorum before it denies a service, because resolvers cache the denial.
type NameServer struct {
	// Zone is in lower case, without a final dot.
	Zone        string
	Directory   Directory
	Fleet       *Fleet
	CountResult func(responseCode string)

	waitingQueryCount atomic.Int64
}

// ServeDNS implements dns.Handler.
func (server *NameServer) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	response := new(dns.Msg).SetReply(query)
	response.Compress = true
	if response.Rcode = dns.RcodeFormatError; len(query.Question) == 1 {
		response.Rcode = server.answerQuestion(query.Question[0], response)
	}
	server.CountResult(dns.RcodeToString[response.Rcode])
	_ = writer.WriteMsg(response) // The resolver repeats its query.
}

// answerQuestion returns the response code. SERVFAIL stands for ingress_unavailable, and makes a
// resolver ask the next broker.
func (server *NameServer) answerQuestion(question dns.Question, response *dns.Msg) int {
	name, zone := strings.ToLower(question.Name), server.Zone+"."
	if question.Qclass != dns.ClassINET || !dns.IsSubDomain(zone, name) {
		return dns.RcodeRefused
	}
	if _, err := server.Directory.CheckQuorum(); err != nil {
		return dns.RcodeServerFailure
	}
	var service *ovgatev1.Service
	var gateways []*Gateway
	var hasSubdomain bool
	findService := func(state *directory.State) {
		dnsName := strings.TrimSuffix(name, ".")
		service, hasSubdomain = state.GetPublishedService(dnsName), state.HasPublishedSubdomain(dnsName)
		if service != nil && question.Qtype == dns.TypeA {
			// No handshake limit paces DNS, so the first gateway to return would get all waiting clients.
			if fleet, now := server.Fleet.ListGateways(state), time.Now(); !server.Fleet.isReturning(fleet, now) {
				gateways = selectPublicGateways(state, service, fleet, now)
			}
		}
	}
	server.Directory.Read(findService)
	// The answer for ZONE and TENANT.ZONE depends on no record, unless it has the form of a server name.
	isBelowTenant := dns.CountLabel(name) > dns.CountLabel(zone)+1
	if service == nil && (isBelowTenant || directory.IsServerLabel(strings.TrimSuffix(name, "."+zone))) {
		if !server.synchronizeDirectory() {
			return dns.RcodeServerFailure
		}
		server.Directory.Read(findService)
	}
	response.Authoritative = true
	for _, gateway := range gateways {
		address := net.ParseIP(gateway.Record.Registration.PublicAddress)
		response.Answer = append(response.Answer, &dns.A{Hdr: newRecordHeader(question.Name, dns.TypeA), A: address})
	}
	start := []dns.RR{&dns.SOA{Hdr: newRecordHeader(zone, dns.TypeSOA), Ns: zone, Mbox: "hostmaster." + zone, Serial: 1, Minttl: dnsTTLSeconds}}
	switch {
	case len(gateways) > 0:
	case service != nil && question.Qtype == dns.TypeA:
		return dns.RcodeServerFailure
	case service != nil && question.Qtype == dns.TypeSRV:
		response.Answer = []dns.RR{&dns.SRV{Hdr: newRecordHeader(question.Name, dns.TypeSRV), Port: uint16(getClientPort(service.Publication)), Target: name}}
	case name == zone && question.Qtype == dns.TypeSOA:
		response.Answer = start
	default:
		response.Ns = start
		// NXDOMAIN also denies every name below this one (RFC 8020), and the name of a service or tenant may contain dots.
		if service == nil && isBelowTenant && !hasSubdomain {
			return dns.RcodeNameError
		}
	}
	return dns.RcodeSuccess
}

// synchronizeDirectory reports whether the records now include every change committed before the call.
func (server *NameServer) synchronizeDirectory() bool {
	defer server.waitingQueryCount.Add(-1)
	if server.waitingQueryCount.Add(1) > maxWaitingQueryCount {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxWait)
	defer cancel()
	return server.Directory.SynchronizePaced(ctx) == nil
}

func newRecordHeader(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: dnsTTLSeconds}
}

// selectPublicGateways draws from the gateways that serve the publication and cover one of its backends.
func selectPublicGateways(state *directory.State, service *ovgatev1.Service, gateways []Gateway, now time.Time) []*Gateway {
	var candidates []*Gateway
	for index := range gateways {
		gateway := &gateways[index]
		if gateway.ExplainUnserved(service.Publication) == "" && slices.ContainsFunc(service.Backends, func(name string) bool {
			vm := state.GetBackend(service, name)
			return vm != nil && gateway.checkCoverage(state.Overlays[vm.Vni].Revision, vm, now) == ""
		}) {
			candidates = append(candidates, gateway)
		}
	}
	return selectGateways(removeDegraded(candidates), "", rand.New(runtimeSource{}))
}
