package broker

import (
	"errors"
	"testing"

	"github.com/miekg/dns"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestGatewayServesANameOnlyWithEveryPrerequisite(t *testing.T) {
	publication := &ovgatev1.Publication{DnsName: "web-aaaaaaaaaaaa." + testZone, Tls: ovgatev1.TLS_TLS_TERMINATE, NameSequence: 5}
	for missing, change := range map[string]func(*Gateway){
		"":            func(*Gateway) {},
		"version":     func(gateway *Gateway) { gateway.Record.Registration.KnowsServerNames = false },
		"certificate": func(gateway *Gateway) { gateway.Report.WildcardDomains = []string{"other." + testZone} },
		"record":      func(gateway *Gateway) { gateway.Report.NameSequence = 4 },
		"listener":    func(gateway *Gateway) { gateway.Report.PublicPorts = nil },
	} {
		gateway := &Gateway{Record: &ovgatev1.StoredGateway{Registration: &ovgatev1.Registration{KnowsServerNames: true}}}
		gateway.Report = &ovgatev1.ReportGatewayRequest{NameSequence: 5, WildcardDomains: []string{testZone}, PublicPorts: append(make([]byte, 443/8), 1<<(443%8))}
		if change(gateway); (gateway.ExplainUnserved(publication) == "") != (missing == "") {
			t.Errorf("without prerequisite %q, the reason is %q", missing, gateway.ExplainUnserved(publication))
		}
	}
}

func TestUnknownServerNameIsCheckedWithTheQuorum(t *testing.T) {
	f := newFixture(t, 1000)
	f.synchronize = func() { f.quorumErr = errors.New("no quorum") }
	expectResponse(t, f.newNameServer(), "web-aaaaaaaaaaaa", dns.RcodeServerFailure, 0)
}
