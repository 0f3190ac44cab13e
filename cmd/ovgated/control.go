package main

import (
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/control"
	"github.com/ovgate/ovgate/internal/daemon"
)

// maxCollectionPause bounds the garbage of a node that waits for other members.
const maxCollectionPause = 5 * time.Second

// pauseGarbageCollection spares a start the marking of a heap that only grows, which is 40% of its CPU time. GOMEMLIMIT still applies.
func pauseGarbageCollection() (resume func()) {
	percent := debug.SetGCPercent(-1)
	resume = sync.OnceFunc(func() { debug.SetGCPercent(percent) })
	time.AfterFunc(maxCollectionPause, resume)
	return resume
}

func newControlCommand() *cobra.Command {
	config := control.DefaultConfig()
	command := &cobra.Command{
		Use:   "control",
		Short: "Run a control node: store, directory, broker and API",
		Example: `  # A trial with one control node
  ovgated control --credentials cluster/nodes/control-0 --data-dir data --cluster-listen 192.0.2.11:7444

  # One of three
  ovgated control --credentials /etc/ovgate/credentials --cluster-listen 192.0.2.11:7444 \
    --members control-0=192.0.2.11:7445,control-1=192.0.2.12:7445,control-2=192.0.2.13:7445`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.StartLogSpool()
			return control.Run(command.Context(), config, control.Options{OnReady: pauseGarbageCollection()})
		},
	}
	config.AddFlags(command.Flags())
	daemon.BindConfig(command, &config, &config.Config)
	return command
}
