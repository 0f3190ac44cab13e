// Command ovgate opens sessions to VMs and manages an ovgate cluster.
package main

import (
	"context"
	"os"

	"github.com/ovgate/ovgate/internal/cli"
)

func main() {
	os.Exit(cli.Run(context.Background(), os.Args[1:], cli.Streams{In: os.Stdin, Out: os.Stdout, Err: os.Stderr}))
}
