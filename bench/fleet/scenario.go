// Package fleet measures one dimension of a large fleet at its full size, on one machine. Control nodes
// and gateways are processes of ovgated. Thousands of unmodified host agents share a few processes, so
// their version is that of the benchmark's own build. docs/capacity.md describes the scenarios.
package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/ovgate/ovgate/bench/scenario"
)

// The subcommands that the benchmark must route to ServeScenario and ServeHosts.
const (
	ScenarioCommand = "fleet-scenario"
	HostsCommand    = "fleet-hosts"
)

// Sizes holds a scenario's parameters by name, such as "hosts".
type Sizes map[string]int

// Scenario is one experiment. Its function starts the nodes that it needs, and adds figures to the fleet.
type Scenario struct {
	defaultSizes Sizes
	run          func(ctx context.Context, fleet *Fleet, sizes Sizes) error
}

// ListNames returns the names of all scenarios.
func ListNames() []string { return slices.Sorted(maps.Keys(scenarios)) }

// Config describes one run.
type Config struct {
	Name string
	// BinaryDirectory holds ovgate and ovgated. Directory is empty, and receives the state and the logs.
	BinaryDirectory, Directory string
	// Sizes override the scenario's defaults.
	Sizes        Sizes
	GatewayFlags []string
}

// Run runs a scenario in a child process with a network namespace of its own. A wrong byte is an error.
func Run(ctx context.Context, config Config) (figures []scenario.Figure, err error) {
	defaults := scenarios[config.Name].defaultSizes
	for name, value := range config.Sizes {
		if _, isKnown := defaults[name]; !isKnown || value < 1 {
			return nil, fmt.Errorf("size %s is %d, expected a positive value for one of %s", name, value, strings.Join(slices.Sorted(maps.Keys(defaults)), ", "))
		}
	}
	encoded, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe", ScenarioCommand, string(encoded))
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL, Setpgid: true}
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(output, &figures)
	return figures, err
}

// ServeScenario is the child process of Run. It writes the figures to output.
func ServeScenario(encodedConfig string, output io.Writer) error {
	var config Config
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	selected := scenarios[config.Name]
	sizes := maps.Clone(selected.defaultSizes)
	maps.Copy(sizes, config.Sizes)
	if err := runProgram("", "ip", "link", "set", "lo", "up"); err != nil {
		return err
	}
	fleet := newFleet(config)
	ctx, cancel := context.WithCancel(context.Background())
	err := selected.run(ctx, fleet, sizes)
	cancel()
	if err := errors.Join(err, fleet.close()); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(fleet.figures)
}

// addFigure records a value without a bound.
func (fleet *Fleet) addFigure(name, unit string, value float64) {
	fleet.logf("%s = %.4g %s", name, value, unit)
	fleet.figures = append(fleet.figures, scenario.Figure{Name: name, Unit: unit, Value: value})
}

// addLimitedFigure records a value that must not exceed limit.
func (fleet *Fleet) addLimitedFigure(name, unit string, value, limit float64) {
	fleet.addFigure(name, unit, value)
	fleet.figures[len(fleet.figures)-1].Limit = &limit
}

// addFigureWithGoal records a value that should not exceed goal.
func (fleet *Fleet) addFigureWithGoal(name, unit string, value, goal float64) {
	fleet.addFigure(name, unit, value)
	fleet.figures[len(fleet.figures)-1].Goal = &goal
}
