package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/sshconfig"
)

const stepInstallSSH = "install the OpenSSH client"

// vmNamePattern admits nothing that ssh or a shell would interpret.
var vmNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func (app *application) newSSHCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ssh [SSH_OPTION...] [USER@]VM [ARG...]",
		Short: "Run OpenSSH to a VM",
		Long: `Run the ssh program through 'ovgate connect'. It takes the arguments of ssh: options before or
after the VM, and then the remote command. Flags of ovgate come before the VM. The host key is
checked as usual, under the name VM.ovgate.`,
		Example: `  ovgate ssh alice@web-1
  ovgate ssh -L 8080:localhost:80 -N web-1
  rsync -e 'ovgate ssh' report.pdf alice@web-1:
  ovgate ssh --tenant acme web-1 uptime`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: func(_ *cobra.Command, arguments []string) error {
			sshArguments, err := app.buildSSHArguments(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			return app.runSSH(sshArguments)
		},
	}
	command.Flags().SetInterspersed(false)
	return command
}

// moveSSHOptions returns the command line with the options of ssh after the VM, if it runs the ssh command.
// The flag parser then sees only flags of ovgate, and ssh takes its options in both places.
func moveSSHOptions(root *cobra.Command, arguments []string) []string {
	command, words, err := root.Find(arguments)
	if err != nil || command.Parent() != root || command.Name() != "ssh" {
		return arguments
	}
	flags, options := []string{command.Name()}, []string{}
	for len(words) > 0 && strings.HasPrefix(words[0], "-") && words[0] != "--" {
		word, count := words[0], 1
		name, isLong := strings.CutPrefix(word, "--")
		flag := root.PersistentFlags().Lookup(name)
		if isLong && flag != nil && flag.NoOptDefVal == "" || !isLong && sshconfig.TakesNextArgument(word) {
			count = min(2, len(words))
		}
		// ssh has no -h, and its -o needs a keyword with a value.
		if isLong || word == "-h" || slices.Contains([]string{"-ojson", "-otable"}, strings.Join(words[:count], "")) {
			flags = append(flags, words[:count]...)
		} else {
			options = append(options, words[:count]...)
		}
		words = words[count:]
	}
	if len(words) > 0 && words[0] == "--" {
		flags, words = append(flags, "--"), words[1:]
	}
	if len(words) == 0 {
		return flags
	}
	return slices.Concat(flags, words[:1], options, words[1:])
}

func (app *application) buildSSHArguments(destination string, extra []string) ([]string, error) {
	separator := strings.LastIndex(destination, "@")
	vm := destination[separator+1:]
	if !vmNamePattern.MatchString(vm) || separator == 0 {
		return nil, newUsageError("destination is %q, expected VM or USER@VM", destination)
	}
	var flags []string
	// ssh does not apply ConnectionAttempts to a ProxyCommand. It waits a second between attempts.
	if count := sshconfig.CountAttempts(vm, extra); count > 1 && !app.globalFlags.Changed("wait-for-port") {
		flags = []string{"--wait-for-port", fmt.Sprint(count-1, "s")}
	}
	command, err := app.formatConnectCommand(flags...)
	if err != nil {
		return nil, err
	}
	// The argument names a VM, so no alias of that name may select another VM's host key.
	arguments := []string{"-o", "ProxyCommand=" + command.FormatProxyCommand(sshconfig.OriginalHostToken), "-o", "HostName=" + vm + sshconfig.HostSuffix}
	if app.tenant != "" {
		// VMs of different tenants can have the same name, but not the same host key.
		arguments = append(arguments, "-o", "HostKeyAlias="+vm+"."+app.tenant+sshconfig.HostSuffix)
	}
	if separator > 0 {
		arguments = append(arguments, "-l", destination[:separator])
	}
	app.execsSSH = true
	config, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	if arguments, err = app.getSSHScope(config, vm).ReplaceControlPath(getSSHHome(), append(arguments, vm+sshconfig.HostSuffix), extra); err != nil {
		return nil, newFailure(codeInvalidConfig, "give -S or ControlPath a shorter directory", "%v", err)
	}
	return arguments, nil
}

// getSSHScope returns the scope of this run's session with vm.
func (app *application) getSSHScope(config client.Config, vm string) sshconfig.Scope {
	return sshconfig.Scope{
		Token: config.Token, Tenant: cmp.Or(app.tenant, config.Tenant), VM: vm, Failover: config.Failover, ClientTimeout: app.getClientTimeout(),
	}
}

// findOwnPath prefers the path by which this program was started. That may be a package manager's
// symbolic link, whose target an upgrade removes.
func findOwnPath() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	invoked, lookupErr := exec.LookPath(os.Args[0])
	invokedInfo, invokedErr := os.Stat(invoked)
	executableInfo, executableErr := os.Stat(executable)
	if errors.Join(lookupErr, invokedErr, executableErr) != nil || !os.SameFile(invokedInfo, executableInfo) {
		return executable, nil
	}
	return filepath.Abs(invoked)
}

// formatConnectCommand returns the command that opens a session with the settings of this run, and with extraFlags.
func (app *application) formatConnectCommand(extraFlags ...string) (sshconfig.ConnectCommand, error) {
	executable, err := findOwnPath()
	if err != nil {
		return "", err
	}
	words := []string{executable, "connect"}
	if path := cmp.Or(app.configPath, os.Getenv(configVariable)); path != "" {
		if path, err = filepath.Abs(path); err != nil {
			return "", err
		}
		words = append(words, "--config", path)
	}
	if app.tenant != "" {
		if !vmNamePattern.MatchString(app.tenant) {
			return "", newUsageError("--tenant is %q, expected a tenant's name", app.tenant)
		}
		words = append(words, "--tenant", app.tenant)
	}
	for _, name := range []string{"connect-timeout", "client-timeout", "wait-for-port", "log-level"} {
		if flag := app.globalFlags.Lookup(name); flag.Changed {
			words = append(words, "--"+name, flag.Value.String())
		}
	}
	if app.globalFlags.Changed("failover") {
		words = append(words, "--failover="+strconv.FormatBool(app.failover))
	}
	command, err := sshconfig.NewConnectCommand(append(words, extraFlags...)...)
	if err != nil {
		return "", newFailure(codeInvalidArgument, "use another path", "%v", err)
	}
	return command, nil
}
