// Package daemon holds what the three daemons share: configuration from flags and a file,
// logging, and the health and metrics endpoints.
package daemon

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

// Config holds the settings of every daemon. A daemon's own Config embeds it with `yaml:",inline"`.
// Each YAML key equals the name of its flag.
type Config struct {
	// Credentials is the directory with the node's certificate, which also gives the node its name.
	Credentials string `yaml:"credentials"`
	// MetricsListen is the address of /healthz, /readyz and /metrics.
	MetricsListen string `yaml:"metrics-listen"`
	LogLevel      string `yaml:"log-level"`
	// Zone is the node's failure domain, or empty.
	Zone string `yaml:"zone"`
}

// AddFlags defines the flags for config, with its current values as the defaults.
func (config *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Credentials, "credentials", config.Credentials, "`directory` with ca.pem, node.pem and node-key.pem")
	flags.StringVar(&config.MetricsListen, "metrics-listen", config.MetricsListen, "`address` of /healthz, /readyz and /metrics")
	flags.StringVar(&config.LogLevel, "log-level", config.LogLevel, "debug, info (the default), warn or error")
	flags.StringVar(&config.Zone, "zone", config.Zone, "`name` of the node's availability zone; sessions prefer a gateway in the zone of their VM's host")
}

// BindConfig adds --config to command, whose other flags point into config. Before the command
// runs, the file is loaded into config, flags given on the command line override it, and logging
// is configured from common, which is a part of config. The command's errors about settings
// get their position in the file.
func BindConfig[T any](command *cobra.Command, config *T, common *Config) {
	common.AddFlags(command.Flags())
	path := command.Flags().String("config", "", "YAML `file` with the same settings as the flags, which override it")
	runCommand := command.RunE
	run := func(arguments []string) error {
		if err := common.ConfigureLogging(); err != nil {
			return err
		}
		defer FlushLog()
		// Operators send SIGHUP for a reload, which is automatic. systemd would take the exit for a clean one, and not restart the unit.
		// Unlike signal.Ignore, this is not inherited.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
		return runCommand(command, arguments)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *path == "" {
			return run(arguments)
		}
		restoreFlags := saveChangedFlags(command.Flags())
		document, err := configfile.LoadDocument(*path, config)
		if err := errors.Join(err, restoreFlags()); err != nil {
			return err
		}
		return locateSettings(run(arguments), document, command.Flags())
	}
}

// saveChangedFlags returns a function that gives the flags set on the command line their present values again.
func saveChangedFlags(flags *pflag.FlagSet) func() error {
	var restorers []func() error
	flags.Visit(func(flag *pflag.Flag) {
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values := append([]string(nil), list.GetSlice()...)
			restorers = append(restorers, func() error { return list.Replace(values) })
		} else {
			value := flag.Value.String()
			restorers = append(restorers, func() error { return flag.Value.Set(value) })
		}
	})
	return func() (err error) {
		for _, restore := range restorers {
			err = errors.Join(err, restore())
		}
		return err
	}
}
