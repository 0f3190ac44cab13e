package cli

import (
	"slices"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestZoneProblems(t *testing.T) {
	// Each list has the zone of one node in each element.
	for _, test := range []struct{ controls, gateways, hosts, expected string }{
		{",,", ",", ",", ""},
		{"a,a,a", "a", "a", ""},
		{"a,b,c", "a,b,c", "a,b,c", ""},
		{"a,a,b,b,c", "a,b,c", "a,b,c", ""},
		{"a,a,b", "a,b", "a,b", "zone a has 2 of the 3 control nodes"},
		{"a", "a,b", "a,b", "zone a has 1 of the 1 control nodes"},
		{",,a", "a,b", "a,b", ""},
		{"a,b,c", "a,b", "a,b,c", "zone c has VMs and no ready gateway"},
		{"a,b,c", ",", "a,b,c", ""},
	} {
		var gateways []*ovgatev1.Gateway
		for zone := range strings.SplitSeq(test.gateways, ",") {
			gateways = append(gateways, &ovgatev1.Gateway{Zone: zone, State: "ready"})
		}
		var hosts []*ovgatev1.Host
		for zone := range strings.SplitSeq(test.hosts, ",") {
			hosts = append(hosts, &ovgatev1.Host{Zone: zone, VmCount: 1})
		}
		problems := listZoneProblems(summarizeZones(strings.Split(test.controls, ","), gateways, hosts))
		for index, problem := range problems {
			problems[index], _, _ = strings.Cut(problem, ",")
		}
		if !slices.Equal(problems, strings.FieldsFunc(test.expected, func(separator rune) bool { return separator == ';' })) {
			t.Errorf("%+v: the problems are %q", test, problems)
		}
	}
}
