// Package workloads gives programs the workload files that they depend on.
package workloads

import _ "embed"

// Storm is storm.yaml, whose session mix the benchmark uses.
//
//go:embed storm.yaml
var Storm []byte
