package deployment

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// brokerRequestTimeout is what a client loses if it waits for a broker that cannot answer.
const brokerRequestTimeout = 4 * time.Second

func (s *site) addLaptop() {
	s.addMachine("laptop")
	s.runBlock("Install the package", []string{"laptop"}, "PACKAGE="+getPackage(s.t, oldVersion))
}

// requirePromptEcho runs script on the laptop, which must print "echoed" without waiting for a silent broker.
func (s *site) requirePromptEcho(script string) {
	s.t.Helper()
	start := time.Now()
	output := s.run("laptop", script)
	if duration := time.Since(start); output != "echoed\n" || duration >= brokerRequestTimeout {
		s.t.Fatalf("%s printed %q after %v, expected the echo within %v", script, output, duration, brokerRequestTimeout)
	}
}

// startForward returns a script that opens one session through a forward on the laptop.
func (s *site) startForward(user string) string {
	harness.StartProcess(s.t, s.newCommand(s.t.Context(), "laptop", "exec ovgate --config $USER.yaml forward web-1 7007:7", "USER="+user))
	return `bash -c 'exec 3<>/dev/tcp/127.0.0.1/7007; echo echoed >&3; head -1 <&3'`
}

func TestBrokerNameWithAFrozenAddress(t *testing.T) {
	t.Parallel()
	s := startSite(t, startEmbeddedControls)
	s.addLaptop()
	s.run("laptop", `printf '192.0.2.%s ovgate.test\n' 11 12 13 > hosts; mount --bind hosts /etc/hosts`)
	s.run("control-0", "systemctl kill --signal SIGSTOP ovgate-control")
	// The write shows that the others have a leader, and the file keeps only the name.
	s.run("admin", `until ovgate token create --tenant acme; do sleep 0.2; done`)
	s.runBlock("Wait for a control node", controls[1:])
	s.run("laptop", `ovgate --config named.yaml login --broker ovgate.test:7443 --token-stdin < alice.token; sed -i /192.0.2/d named.yaml`)
	throughForward := s.startForward("named")
	for range 8 {
		s.requirePromptEcho("echo echoed | ovgate --config named.yaml connect web-1 7")
		s.requirePromptEcho(throughForward)
	}
}

func TestForwardAfterAnAddressChange(t *testing.T) {
	t.Parallel()
	s := startSite(t, startEmbeddedControls)
	s.addLaptop()
	throughForward := s.startForward("alice")
	for index := range 3 {
		// These sessions leave a connection to each broker.
		for range 20 {
			s.requirePromptEcho(throughForward)
		}
		s.run("laptop", fmt.Sprintf("ip address flush dev eth0; ip address add 192.0.2.%d/24 dev eth0", 201+index))
		s.requirePromptEcho(throughForward)
	}
}

// proxyScript allows CONNECT to port 443 only, with a password.
const proxyScript = `
printf '%s\n' "Listen $ADDRESS" 'Port 3128' 'ConnectPort 443' 'BasicAuth alice secret' 'MaxClients 200' 'LogLevel Connect' "LogFile \"$HOME/proxy.requests.log\"" > proxy.conf
tinyproxy -c proxy.conf
until ss -Hltn | grep -q :3128; do sleep 0.1; done`

func TestPort443BehindAProxySurvivesAnUpgrade(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "tinyproxy")
	assignClientAddresses := func(s *site, instance, firstHost int) {
		for index, name := range gateways {
			variables := []string{fmt.Sprint("NEW=", instance), fmt.Sprint("CLIENT_ADDRESS=192.0.2.", firstHost+index)}
			s.run(name, "ip address add $CLIENT_ADDRESS/24 dev eth0", variables...)
			s.runBlock("Put a gateway process on port 443", []string{name}, variables...)
		}
	}
	s := startSite(t, func(s *site) {
		startEmbeddedControls(s)
		s.runBlock("Wait for a control node", controls)
		assignClientAddresses(s, 0, 121)
	})
	s.addMachine("proxy")
	s.run("proxy", proxyScript)
	s.addLaptop()
	s.run("laptop", "ip route flush dev eth0; ip route add "+addresses["proxy"]+" dev eth0")
	proxy := "HTTPS_PROXY=http://alice:secret@" + addresses["proxy"] + ":3128"
	requireRefusal := func(script, status string, maxRequestCount int) {
		t.Helper()
		previousCount := s.countInLogs("proxy", "CONNECT 192.")
		_, err := s.try("laptop", script)
		count := s.countInLogs("proxy", "CONNECT 192.") - previousCount
		if message := fmt.Sprint(err); !strings.Contains(message, `status "`+status) || !strings.Contains(message, "allows CONNECT") || count == 0 || count > maxRequestCount {
			t.Errorf("%d requests ended with %v, expected status %s and advice after 1 to %d", count, err, status, maxRequestCount)
		}
	}
	for _, command := range []string{"connect web-1 7", "vm list", "login --token-stdin < alice.token"} {
		script := proxy + " ovgate --config alice.yaml " + command
		requireRefusal(script, "403", len(controls))
		// Releases of tinyproxy differ in the status for a wrong password, but not for a missing one.
		requireRefusal(strings.Replace(script, "alice:secret@", "", 1), "407", len(controls))
	}

	for _, name := range controls {
		s.runBlock("Put a control node on port 443", []string{name})
		s.runBlock("Wait for a control node", []string{name})
	}
	s.run("admin", "ovgate login --broker https://192.0.2.11 --token-stdin < cluster/operator-token")
	s.run("laptop", "ovgate --config alice.yaml login --broker https://192.0.2.11 --token-stdin < alice.token", proxy)
	s.clientMachine, s.clientVariables = "laptop", []string{proxy}
	first := s.openSessionsOnAllGateways("alice")

	// The new process has port 443 of the same address.
	s.runBlock("Upgrade a gateway in place", gateways, "PACKAGE="+getPackage(t, newVersion), "INSTANCE=0")
	s.waitForGateways("gateway-0 ready "+newVersion, "gateway-1 ready "+newVersion)

	assignClientAddresses(s, 100, 131)
	s.runBlock("Upgrade a gateway", gateways, "PACKAGE="+getPackage(t, oldVersion), "OLD=0", "NEW=100")
	// The sessions move through the proxy, and the old processes exit. Returning to oldVersion shows that in the listing.
	s.waitForGateways("gateway-0 ready "+oldVersion, "gateway-1 ready "+oldVersion)
	second := s.openSessionsOnAllGateways("alice")
	s.checkMainJob(slices.Concat(first, second))
	closeSessions(first)
	second[0].requireResetAfterFreeze("ovgate-gateway@100")

	// A process without an address of its own gets a port that the proxy refuses.
	s.runBlock("Upgrade a gateway", gateways[1:], "PACKAGE="+getPackage(t, newVersion), "OLD=100", "NEW=200")
	second[1].close()
	s.run("gateway-1", "while systemctl is-active ovgate-gateway@100; do sleep 0.1; done")
	s.waitForHosts(1, hosts...)
	s.run("admin", `sed -i '/192.0.2.1[23]/d' alice.yaml; ovgate --config alice.yaml connect web-1 7`)
	requireRefusal(proxy+" ovgate --config alice.yaml connect web-1 7", "403", 2)
}
