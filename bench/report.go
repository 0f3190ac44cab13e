package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/ovgate/ovgate/bench/testbed"
)

// sample is one run of one system.
type sample struct {
	Value float64 `json:"value"`
	// GatewayLoad is the non-idle fraction of the gateway's CPUs.
	GatewayLoad float64 `json:"gateway_load,omitempty"`
	// HostCPU includes the guests. It and ClientCPU are in the row's CPUUnit.
	HostCPU   float64 `json:"host_cpu,omitempty"`
	ClientCPU float64 `json:"client_cpu,omitempty"`
}

// cpuUnit turns the CPU-seconds of a window into a cost.
type cpuUnit struct {
	name       string
	getDivisor func(window) float64
}

var (
	busyCores            = cpuUnit{"cores", func(w window) float64 { return w.seconds }}
	microsecondsPerCount = cpuUnit{"us each", func(w window) float64 { return w.getCount() / 1e6 }}
	millisecondsPerGbit  = cpuUnit{"ms/Gbit", func(w window) float64 { return convertToGbit(w.getCount()) / 1e3 }}
)

func convertToGbit(byteCount float64) float64 { return byteCount * 8 / 1e9 }

// row is one line of the table.
type row struct {
	name, unit    string
	isLowerBetter bool
	cpuUnit       cpuUnit
	samples       map[testbed.System][]sample
}

func (r *row) addSample(system testbed.System, value float64, w window) {
	if r.samples == nil {
		r.samples = map[testbed.System][]sample{}
	}
	divisor := r.cpuUnit.getDivisor(w)
	r.samples[system] = append(r.samples[system], sample{value, w.gatewaySeconds / w.seconds / float64(w.gatewayCPUCount), w.hostSeconds / divisor, w.clientSeconds / divisor})
}

func getValue(s sample) float64 { return s.Value }

// listField returns one field of a system's samples.
func (r *row) listField(system testbed.System, getField func(sample) float64) (values []float64) {
	for _, s := range r.samples[system] {
		values = append(values, getField(s))
	}
	return values
}

func (r *row) computeMedian(system testbed.System, getField func(sample) float64) float64 {
	return computeMedian(r.listField(system, getField))
}

// computeMedian needs at least one value.
func computeMedian(values []float64) float64 {
	values = slices.Sorted(slices.Values(values))
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// computeAdvantage is above 1 where ovgate is better.
func (r *row) computeAdvantage() float64 {
	ovgate, haproxy := r.computeMedian(testbed.Ovgate, getValue), r.computeMedian(testbed.HAProxy, getValue)
	if r.isLowerBetter {
		return haproxy / ovgate
	}
	return ovgate / haproxy
}

// report collects the rows, and the notes below the table.
type report struct {
	// haproxyVersion names HAProxy and its TLS library.
	haproxyVersion string
	// rowPrefix precedes the names of the rows that are added.
	rowPrefix    string
	rows         []*row
	notes        []string
	scenarioRows []*scenarioRow
}

// addRow appends a row that has no samples yet.
func (r *report) addRow(added row) *row {
	added.name = r.rowPrefix + added.name
	r.rows = append(r.rows, &added)
	return &added
}

func (r *report) addNote(format string, arguments ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, arguments...))
}

// listCompleteRows omits the rows for which a failure left a system without samples.
func (r *report) listCompleteRows() []*row {
	return slices.DeleteFunc(slices.Clone(r.rows), func(candidate *row) bool { return len(candidate.samples) < len(systems) })
}

// formatNumber keeps three significant digits, or all before the decimal point.
func formatNumber(value float64) string {
	decimalCount := 2 - int(math.Floor(math.Log10(cmp.Or(math.Abs(value), 100))))
	return strconv.FormatFloat(value, 'f', min(max(decimalCount, 0), 3), 64)
}

func formatRange(values []float64) string {
	return fmt.Sprintf("%s (%s-%s)", formatNumber(computeMedian(values)), formatNumber(slices.Min(values)), formatNumber(slices.Max(values)))
}

func (r *row) formatPair(getField func(sample) float64) string {
	return formatNumber(r.computeMedian(testbed.Ovgate, getField)) + " / " + formatNumber(r.computeMedian(testbed.HAProxy, getField))
}

func (r *report) writeTable(output io.Writer, setup string) {
	fmt.Fprintf(output, "\n%s\nThe advantage is above 1 where ovgate is better. The last columns are ovgate / HAProxy.\n\n", setup)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROW\tUNIT\tOVGATE\tHAPROXY\tADVANTAGE\tGATEWAY BUSY %\tHOST CPU\tCLIENT CPU\tCPU UNIT")
	for _, line := range r.listCompleteRows() {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", line.name, line.unit,
			formatRange(line.listField(testbed.Ovgate, getValue)), formatRange(line.listField(testbed.HAProxy, getValue)),
			formatNumber(line.computeAdvantage()),
			line.formatPair(func(s sample) float64 { return math.Round(1000*s.GatewayLoad) / 10 }),
			line.formatPair(func(s sample) float64 { return s.HostCPU }),
			line.formatPair(func(s sample) float64 { return s.ClientCPU }), line.cpuUnit.name)
	}
	table.Flush()
	for _, note := range r.notes {
		fmt.Fprintln(output, "-", note)
	}
}

// jsonRow is an element of the report file. Ovgate and HAProxy are medians. A scenario's row
// has Limit and Goal instead of HAProxy's figures.
type jsonRow struct {
	Name           string   `json:"name"`
	Ovgate         float64  `json:"ovgate"`
	HAProxy        float64  `json:"haproxy,omitempty"`
	Unit           string   `json:"unit"`
	Advantage      float64  `json:"advantage,omitempty"`
	CPUUnit        string   `json:"cpu_unit,omitempty"`
	OvgateRuns     []sample `json:"ovgate_runs"`
	HAProxyRuns    []sample `json:"haproxy_runs,omitempty"`
	HAProxyVersion string   `json:"haproxy_version,omitempty"`
	Limit          *float64 `json:"limit,omitempty"`
	Goal           *float64 `json:"goal,omitempty"`
}

func (r *report) writeJSON(path string) error {
	rows := []jsonRow{}
	for _, line := range r.listCompleteRows() {
		rows = append(rows, jsonRow{
			Name: line.name, Ovgate: line.computeMedian(testbed.Ovgate, getValue), HAProxy: line.computeMedian(testbed.HAProxy, getValue), Unit: line.unit,
			Advantage: line.computeAdvantage(), CPUUnit: line.cpuUnit.name, OvgateRuns: line.samples[testbed.Ovgate], HAProxyRuns: line.samples[testbed.HAProxy],
			HAProxyVersion: r.haproxyVersion,
		})
	}
	for _, line := range r.scenarioRows {
		rows = append(rows, line.convertToJSON())
	}
	content, err := json.MarshalIndent(rows, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}
