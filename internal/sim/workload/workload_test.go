package workload

import (
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

const workloadDirectory = "../../../workloads"

func readWorkloadText(t testing.TB, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(workloadDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestShippedWorkloadsLoadAndSurviveJSON(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.yaml"))
	if err != nil || len(paths) < 4 {
		t.Fatalf("found %d workloads and error %v, expected at least 4", len(paths), err)
	}
	for _, path := range paths {
		workload, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		data, err := json.Marshal(workload)
		if err != nil {
			t.Fatal(err)
		}
		decoded := &Workload{}
		if err := json.Unmarshal(data, decoded); err != nil || !reflect.DeepEqual(workload, decoded) {
			t.Errorf("%s changed in a JSON round trip, error %v", path, err)
		}
	}
}

func TestMistakesNameLineAndField(t *testing.T) {
	text := readWorkloadText(t, "smoke.yaml")
	for _, test := range []struct{ original, replacement, expectedField string }{
		{"schema_version: 1", "schema_version: 2", "schema_version"},
		{"ramp_up_s: 4", "ramp_s: 4", "timeline.ramp_s"},
		{"ramp_up_s: 4", "ramp_up_s: .nan", "timeline.ramp_up_s"},
		{"vm_count: 200", "vm_count: 601", "fleet.vm_count"},
		{"shared_prefix_fraction: 0.8", "shared_prefix_fraction: 8", "skew.shared_prefix_fraction"},
		{"p50: 1, p99: 10, max: 50", "p50: 1, p98: 10, max: 50", "skew.vm_session_weight.p98"},
		{"p50: 1, p99: 10, max: 50", "p50: 1, p99: 10", "skew.vm_session_weight.max"},
		{"min: 1, max: 4}", "min: 5, max: 4}", "skew.small_subnet_free_addresses"},
		{"database: 60", "database: 301", "skew.hot_vms[0].sessions.database"},
		{"concurrent_count: 1500", "concurrent_count: 1501", "sessions.concurrent_count"},
		{"client_fin: 0.5", "client_fin: 0.6", "sessions.close_modes"},
		{"ingress_type: ssh", "ingress_type: telnet", "sessions.kinds[0].ingress_type"},
		{"interval_ms: 20\n", "interval_ms: 0\n", "sessions.kinds[2].interval_ms"},
		{"at_s: 3, vm: hot_database", "at_s: 3, vm: absent", "migration.scripted[0].vm"},
		{"gateway: 1, restart_after_s: 4", "gateway: 3, restart_after_s: 4", "faults[3].gateway"},
		{"gateway: 1, restart_after_s: 4", "gateway: 1, duration_s: 4", "faults[3].duration_s"},
		{"mode: kill, ", "", "faults[4].mode"},
		{"at_s: 37", "at_s: 39", "faults[5].at_s"},
		{"lost_sessions: 0", "lost_session: 0", "expected.counts.lost_session"},
		{"phase: storm", "phase: absent", "expected.phases[0].phase"},
	} {
		prefix, _, _ := strings.Cut(text, test.original)
		expectedLine := 1 + strings.Count(prefix, "\n")
		_, err := Parse("w.yaml", []byte(strings.Replace(text, test.original, test.replacement, 1)))
		fileError, ok := errors.AsType[*configfile.Error](err)
		if !ok || fileError.File != "w.yaml" || fileError.Line != expectedLine || fileError.Field != test.expectedField {
			t.Errorf("%q: got error %v, expected w.yaml:%d: %s", test.replacement, err, expectedLine, test.expectedField)
		}
	}
}

func TestDistributionsMatchTheirMoments(t *testing.T) {
	const sampleCount = 200_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, distribution := range []Distribution{
		NewConstant(5), {Type: Uniform, Min: 2, Max: 10}, {Type: Exponential, Mean: 3},
		{Type: Lognormal, P50: 65, P99: 390, Max: 2000}, {Type: Lognormal, P50: 45, P99: 900, Max: 200},
	} {
		var sum, squareSum, residualSum float64
		for range sampleCount {
			sample := distribution.Sample(random)
			sum, squareSum = sum+sample, squareSum+sample*sample
			residualSum += distribution.SampleResidual(random)
		}
		if mean := sum / sampleCount; math.Abs(mean/distribution.Expectation()-1) > 0.02 {
			t.Errorf("%+v: mean is %v, expected %v", distribution, mean, distribution.Expectation())
		}
		// Renewal theory: the mean residual is E[X^2] / (2 E[X]).
		if mean, expected := residualSum/sampleCount, squareSum/(2*sum); math.Abs(mean/expected-1) > 0.03 {
			t.Errorf("%+v: mean residual is %v, expected %v", distribution, mean, expected)
		}
	}
}

func TestLognormalMatchesItsPercentiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	samples := make([]float64, 100_000)
	for index := range samples {
		samples[index] = Distribution{Type: Lognormal, P50: 65, P99: 390, Max: 500}.Sample(random)
	}
	slices.Sort(samples)
	p50, p99, maximum := samples[50_000], samples[99_000], samples[len(samples)-1]
	if math.Abs(p50-65) > 2 || math.Abs(p99-390) > 15 || maximum != 500 {
		t.Errorf("got p50 %v, p99 %v and maximum %v, expected 65, 390 and 500", p50, p99, maximum)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(readWorkloadText(f, "smoke.yaml")))
	f.Add([]byte("schema_version: 1\ntimeline: {phases: [{name: a, duration_s: 1}]}\n" +
		"fleet: {gateway_count: 1, host_count: 1, max_vms_per_host: 9, vm_count: 9, overlay_count: 2}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		workload, err := Parse("w.yaml", data)
		if err != nil {
			if _, ok := errors.AsType[*configfile.Error](err); !ok {
				t.Errorf("got error %v, expected a *configfile.Error", err)
			}
			return
		}
		if _, err := json.Marshal(workload); err != nil {
			t.Errorf("valid workload does not encode: %v", err)
		}
		if workload.Fleet.VMCount > 10_000 || workload.Fleet.HostCount > 10_000 {
			return
		}
		if plan, err := NewPlan(workload); err == nil && len(plan.VMs) != workload.Fleet.VMCount {
			t.Errorf("plan has %d VMs, expected %d", len(plan.VMs), workload.Fleet.VMCount)
		}
	})
}
