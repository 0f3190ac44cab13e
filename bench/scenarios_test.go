package main

import (
	"testing"

	"github.com/ovgate/ovgate/bench/scenario"
)

func TestWorstRunDecidesTheResult(t *testing.T) {
	for worstValue, expected := range map[float64]string{10: "ok", 11: "goal missed", 101: limitBroken} {
		var r report
		for _, value := range []float64{1, worstValue, 1} {
			r.addFigure("scenario", scenario.Figure{Name: "stall", Value: value, Limit: new(100.0), Goal: new(10.0)})
		}
		if result := r.scenarioRows[0].getResult(); result != expected || len(r.scenarioRows) != 1 {
			t.Errorf("the result with a run of %v is %q in %d rows, expected %q in 1", worstValue, result, len(r.scenarioRows), expected)
		}
	}
}
