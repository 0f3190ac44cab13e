// Command ovgate opens sessions to VMs and manages an ovgate cluster.
//
// The directive repeats go.mod's, which `go install PACKAGE@VERSION` ignores.
//
//go:debug multipathtcp=0
package main

import (
	"context"
	"os"

	"github.com/ovgate/ovgate/internal/cli"
)

func main() {
	os.Exit(cli.Run(context.Background(), os.Args[1:], cli.Streams{In: os.Stdin, Out: os.Stdout, Err: os.Stderr}))
}
