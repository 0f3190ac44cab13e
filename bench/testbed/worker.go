package testbed

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/ovgate/ovgate/bench/load"
)

// Worker is a load.RunWorker process on the client machine.
type Worker struct{ *Process }

// StartWorker returns when the sessions are open. Without spec.Endpoints, they go to all guests in turn.
func (d *Deployment) StartWorker(spec load.Spec) (Worker, error) {
	spec.ConfigFile = d.getClientConfigFile()
	if spec.Endpoints == nil {
		for index := range d.HostCount {
			spec.Endpoints = append(spec.Endpoints, d.GetEndpoint(index, spec.Pattern.GetPort()))
		}
	}
	process, err := d.Client.Start("worker", d.executable, WorkerCommand)
	if err != nil {
		return Worker{}, err
	}
	worker := Worker{process}
	// If the worker has exited, readReport returns the reason.
	_ = json.NewEncoder(process.Input).Encode(spec)
	_, err = worker.readReport()
	return worker, err
}

// maxSeparateClientCount leaves a worker descriptors for each client's session, heartbeats and queries.
const maxSeparateClientCount = 4000

// StartSeparateClients is StartWorker with spec.SeparateClients, in as many workers as that needs.
func (d *Deployment) StartSeparateClients(spec load.Spec) (workers []Worker, err error) {
	spec.SeparateClients = true
	for remaining := spec.SessionCount; remaining > 0; remaining -= spec.SessionCount {
		spec.SessionCount = min(remaining, maxSeparateClientCount)
		worker, err := d.StartWorker(spec)
		if err != nil {
			return nil, err
		}
		workers = append(workers, worker)
	}
	return workers, nil
}

// OpenClientEndpoint returns an endpoint that reaches the first guest through ConnectCommand or
// ForwardCommand. A forwarder runs until the Deployment closes.
func (d *Deployment) OpenClientEndpoint(subcommand string, port int) (load.Endpoint, error) {
	arguments := d.getClientCommand(subcommand, port)
	if subcommand == ConnectCommand {
		return load.Endpoint{Transport: load.TransportCommand, Command: arguments}, nil
	}
	process, err := d.Client.Start(subcommand, arguments...)
	if err != nil {
		return load.Endpoint{}, err
	}
	line, err := process.ReadLine()
	return load.Endpoint{Transport: load.TransportTCP, Address: strings.TrimPrefix(string(line), "listening on ")}, err
}

// RequestReport returns the worker's answer to request.
func (worker Worker) RequestReport(request load.Request) (load.Report, error) {
	_ = json.NewEncoder(worker.Input).Encode(request)
	return worker.readReport()
}

func (worker Worker) readReport() (report load.Report, err error) {
	line, err := worker.ReadLine()
	if err != nil {
		return report, fmt.Errorf("read the load worker's report: %w", err)
	}
	err = json.Unmarshal(line, &report)
	return report, err
}
