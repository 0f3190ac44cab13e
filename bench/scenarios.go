package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ovgate/ovgate/bench/scenario"
)

const (
	allScenarios = "all"
	limitBroken  = "LIMIT BROKEN"
)

// scenarioRow is one figure of a scenario, in each run.
type scenarioRow struct {
	scenarioName string
	runs         []scenario.Figure
}

// runScenarios prints the table of the selected scenarios. A broken limit is an error, and a missed goal is not.
func (r *runner) runScenarios(ctx context.Context) (failures error) {
	for _, selected := range scenario.List() {
		if !slices.Contains(r.scenarioNames, selected.Name) && !slices.Contains(r.scenarioNames, allScenarios) {
			continue
		}
		for run := 0; run < r.runCount && ctx.Err() == nil; run++ {
			if err := r.runScenario(ctx, selected); err != nil && ctx.Err() == nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", selected.Name, err))
			}
		}
	}
	fmt.Printf("\nMedian (range) of %d runs, of which the worst decides. ovgate: %s %v. Gateways: %d. CPUs: %s.\n", r.runCount, r.binaryDirectory, r.gatewayFlags, r.gatewayCount, r.cpus)
	if len(r.cpus) < scenario.CPUCount {
		fmt.Printf("The loads and limits are for %d CPUs.\n", scenario.CPUCount)
	}
	return errors.Join(failures, printScenarioRows(r.report.scenarioRows))
}

// printScenarioRows fails if one of rows has broken its limit.
func printScenarioRows(rows []*scenarioRow) error {
	writeScenarioTable(os.Stdout, rows)
	if slices.ContainsFunc(rows, func(line *scenarioRow) bool { return line.getResult() == limitBroken }) {
		return errors.New("a scenario broke a limit: see the column RESULT")
	}
	return nil
}

func (r *runner) runScenario(ctx context.Context, selected scenario.Scenario) error {
	start := time.Now()
	fmt.Fprintf(os.Stderr, "%s ... ", selected.Name)
	result, err := selected.Run(ctx, scenario.Config{
		BinaryDirectory: r.binaryDirectory, ParentDirectory: r.directory, CPUs: r.cpus, GatewayCount: r.gatewayCount, GatewayFlags: r.gatewayFlags,
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "failed")
		return err
	}
	fmt.Fprintln(os.Stderr, time.Since(start).Round(time.Second))
	for _, note := range result.Notes {
		fmt.Fprintln(os.Stderr, " ", note)
	}
	for _, figure := range result.Figures {
		if math.IsNaN(figure.Value) {
			err = errors.Join(err, fmt.Errorf("%s has no sample", figure.Name))
		} else {
			r.report.addFigure(selected.Name, figure)
		}
	}
	return err
}

func (r *report) addFigure(scenarioName string, figure scenario.Figure) {
	for _, line := range r.scenarioRows {
		if line.scenarioName == scenarioName && line.runs[0].Name == figure.Name {
			line.runs = append(line.runs, figure)
			return
		}
	}
	r.scenarioRows = append(r.scenarioRows, &scenarioRow{scenarioName, []scenario.Figure{figure}})
}

func (line *scenarioRow) listValues() (values []float64) {
	for _, figure := range line.runs {
		values = append(values, figure.Value)
	}
	return values
}

func (line *scenarioRow) getResult() string {
	switch {
	case slices.ContainsFunc(line.runs, func(figure scenario.Figure) bool { return !figure.Meets(figure.Limit) }):
		return limitBroken
	case slices.ContainsFunc(line.runs, func(figure scenario.Figure) bool { return !figure.Meets(figure.Goal) }):
		return "goal missed"
	case line.runs[0].Limit == nil && line.runs[0].Goal == nil:
		return ""
	}
	return "ok"
}

func (line *scenarioRow) convertToJSON() jsonRow {
	first := line.runs[0]
	converted := jsonRow{Name: line.scenarioName + "/" + first.Name, Ovgate: computeMedian(line.listValues()), Unit: first.Unit, Limit: first.Limit, Goal: first.Goal}
	for _, value := range line.listValues() {
		converted.OvgateRuns = append(converted.OvgateRuns, sample{Value: value})
	}
	return converted
}

func formatBound(bound *float64) string {
	if bound == nil {
		return ""
	}
	return fmt.Sprint(*bound)
}

func writeScenarioTable(output io.Writer, rows []*scenarioRow) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSCENARIO\tFIGURE\tUNIT\tMEASURED\tMUST HOLD\tGOAL\tRESULT")
	for _, line := range rows {
		first := line.runs[0]
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			line.scenarioName, first.Name, first.Unit, formatRange(line.listValues()), formatBound(first.Limit), formatBound(first.Goal), line.getResult())
	}
	table.Flush()
}
