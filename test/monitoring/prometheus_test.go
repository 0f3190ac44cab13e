package monitoring_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

var (
	alertPattern = regexp.MustCompile(`alert: (\w+)`)
	// selectorPattern matches a metric's name with its label matchers.
	selectorPattern = regexp.MustCompile(`\b(ovgate_\w+|up\b)(\{[^}]*\})?`)
	metricPattern   = regexp.MustCompile(`\bovgate_\w+`)
)

func getPath(t *testing.T, name string) string {
	return filepath.Join(harness.GetRepositoryRoot(t), name)
}

func readFile(t *testing.T, name string) string {
	content, err := os.ReadFile(getPath(t, name))
	check(t, err)
	return string(content)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	promtool := testenv.RequireProgram(t, "promtool")
	for _, arguments := range [][]string{{"check", "config", "prometheus.yaml"}, {"test", "rules", "alerts_test.yaml"}} {
		command := exec.Command(promtool, arguments...)
		command.Dir = getPath(t, "deploy/monitoring")
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", command, err, output)
		}
	}
	unitTests, manual := readFile(t, "deploy/monitoring/alerts_test.yaml"), readFile(t, "docs/operations.md")
	for _, match := range alertPattern.FindAllStringSubmatch(readFile(t, "deploy/monitoring/alerts.yaml"), -1) {
		if name := match[1]; !strings.Contains(unitTests, "alertname: "+name+"\n") || !strings.Contains(manual, "`"+name+"`") {
			t.Errorf("alert %s has no unit test or no row in docs/operations.md", name)
		}
	}
}

// startPrometheus scrapes every node with the shipped rules, and returns the server's address.
func startPrometheus(t *testing.T, cluster *harness.Cluster, program string) string {
	config := fmt.Sprintf("global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%q]\nscrape_configs:\n", getPath(t, "deploy/monitoring/alerts.yaml"))
	for _, role := range []string{"control", "gateway", "host"} {
		config += fmt.Sprintf("- job_name: ovgate-%s\n  static_configs:\n", role)
		for _, node := range cluster.ListNodes() {
			if node.Role == role {
				endpoint, err := url.Parse(node.MetricsURL)
				check(t, err)
				config += fmt.Sprintf("  - targets: [%q]\n", endpoint.Host)
			}
		}
	}
	directory := t.TempDir()
	configFile := filepath.Join(directory, "prometheus.yaml")
	check(t, os.WriteFile(configFile, []byte(config), 0o600))
	// No other test uses this cluster's addresses.
	address := net.JoinHostPort(cluster.GetNode("control-0").Address, "19090")
	harness.StartProcess(t, cluster.NewCommand("sh", "-c", `exec "$@" 2>&1`, "sh", program,
		"--config.file", configFile, "--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address))
	return address
}

func countSeries(address, query string) (int, error) {
	response, err := (&http.Client{Timeout: harness.IOTimeout}).Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []json.RawMessage }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return 0, err
	}
	if answer.Error != "" {
		return 0, errors.New(answer.Error)
	}
	return len(answer.Data.Result), nil
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	check(t, json.Unmarshal([]byte(readFile(t, "deploy/monitoring/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 {
			t.Errorf("panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no query")
	}
	return queries
}

// A counter has no series before its first event.
func causeCountedEvents(t *testing.T, cluster *harness.Cluster) {
	conn := cluster.OpenEchoSession("web", "")
	cluster.RequireMigration("web", 100*time.Millisecond)
	harness.RequireEcho(t, conn)
	for _, target := range [][3]string{{"gateway-0", "tcp", "listen"}, {"gateway-0", "udp", "cluster-listen"}, {"host-0", "udp", "tunnel-listen"}} {
		stray, err := net.Dial(target[1], cluster.GetNodeFlag(target[0], target[2]))
		check(t, err)
		_, err = stray.Write([]byte("neither TLS nor Geneve"))
		check(t, errors.Join(err, stray.Close()))
	}
	cluster.RunOvgate("gateway", "drain", "gateway-0")
	if _, err := harness.Run(cluster.NewOvgateCommand("doctor", "web", "7")); err == nil {
		t.Fatal("a drained gateway accepted a session")
	}
	cluster.RunOvgate("gateway", "undrain", "gateway-0")
}

// Each query of the dashboard, each selector of the rules and each metric in the manual must have
// data in a real Prometheus, which checks label names and values too.
func TestQueriesReturnData(t *testing.T) {
	t.Parallel()
	program, promtool := testenv.RequireProgram(t, "prometheus"), testenv.RequireProgram(t, "promtool")
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	address := startPrometheus(t, cluster, program)
	cluster.RunSim("vm", "create", "web")
	causeCountedEvents(t, cluster)

	queries := append(listDashboardQueries(t), selectorPattern.FindAllString(readFile(t, "deploy/monitoring/alerts.yaml"), -1)...)
	for _, name := range metricPattern.FindAllString(readFile(t, "docs/operations.md"), -1) {
		queries = append(queries, fmt.Sprintf(`{__name__=~"%s(_count)?"}`, name))
	}
	for _, query := range queries {
		harness.WaitUntil(t, 2*harness.IOTimeout, func() error {
			if count, err := countSeries(address, query); err != nil || count == 0 {
				return fmt.Errorf("query %s returned no series, with error %w", query, err)
			}
			return nil
		})
	}
	if count, err := countSeries(address, `ALERTS{alertstate="firing"}`); err != nil || count > 0 {
		t.Errorf("%d alerts fire on a healthy cluster, with error %v", count, err)
	}
	for _, node := range cluster.ListNodes() {
		response, err := http.Get(node.MetricsURL)
		check(t, err)
		lint := exec.Command(promtool, "check", "metrics")
		lint.Stdin = response.Body
		if output, err := lint.CombinedOutput(); errors.Join(err, response.Body.Close()) != nil {
			t.Errorf("metrics of %s: %v\n%s", node.Name, err, output)
		}
	}
}
