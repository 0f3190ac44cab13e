package cli

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
)

const (
	// sshHostSuffix turns a VM's name into its SSH host name.
	sshHostSuffix = ".ovgate"
	// originalHostToken is the host name as typed. hostNameToken is an alias's HostName, in lower case.
	originalHostToken = "%n"
	hostNameToken     = "%h"
)

var (
	// vmNamePattern admits nothing that ssh or a shell would interpret.
	vmNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	plainWord     = regexp.MustCompile(`^[A-Za-z0-9/._-]+$`)
)

func (app *application) newSSHCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ssh [USER@]VM [ARG...]",
		Short: "Run OpenSSH to a VM",
		Long: `Run the ssh program through 'ovgate connect'. The arguments after the VM go to ssh: its options
first, then the remote command. Flags of ovgate come before the VM. The host key is checked as
usual, under the name VM.ovgate.`,
		Example: `  ovgate ssh alice@web-1
  ovgate ssh web-1 -L 8080:localhost:80 -N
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

func (app *application) buildSSHArguments(destination string, extra []string) ([]string, error) {
	separator := strings.LastIndex(destination, "@")
	vm := destination[separator+1:]
	if !vmNamePattern.MatchString(vm) || separator == 0 {
		return nil, newUsageError("destination is %q, expected VM or USER@VM", destination)
	}
	proxyCommand, err := app.formatProxyCommand(originalHostToken)
	if err != nil {
		return nil, err
	}
	// The argument names a VM, so no alias of that name may select another VM's host key.
	arguments := []string{"-o", "ProxyCommand=" + proxyCommand, "-o", "HostName=" + vm + sshHostSuffix}
	if app.tenant != "" {
		// VMs of different tenants can have the same name, but not the same host key.
		arguments = append(arguments, "-o", "HostKeyAlias="+vm+"."+app.tenant+sshHostSuffix)
	}
	if separator > 0 {
		arguments = append(arguments, "-l", destination[:separator])
	}
	arguments = append(append(arguments, vm+sshHostSuffix), extra...)
	config, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	return append(scopeControlPath(arguments, app.getScope(config), vm), arguments...), nil
}

// runSSH returns the exit status of ssh, and passes on the signals that would end this process.
func (app *application) runSSH(arguments []string) error {
	ssh := exec.Command("ssh", arguments...)
	ssh.Stdin, ssh.Stdout, ssh.Stderr = app.In, app.Out, app.Err
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, listTerminationSignals()...)
	defer signal.Stop(signals)
	if err := ssh.Start(); err != nil {
		return newFailure(codeLocal, "install the OpenSSH client", "%v", err)
	}
	result := make(chan error, 1)
	go func() { result <- ssh.Wait() }()
	for {
		select {
		case received := <-signals:
			_ = ssh.Process.Signal(received) // It fails if ssh has just exited.
		case err := <-result:
			if exit, ok := errors.AsType[*exec.ExitError](err); ok {
				return exitStatus(exit.ExitCode() & 0xff)
			}
			return err
		}
	}
}

// formatProxyCommand returns the ProxyCommand that runs this program with the current settings.
func (app *application) formatProxyCommand(hostToken string) (string, error) {
	command, err := app.formatOwnCommand("connect", append(app.listChangedSessionFlags(), "--ssh-host", "--")...)
	return command + " " + quoteWord(hostToken) + " %p", err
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

// formatOwnCommand returns a command of this program with the current configuration file and tenant,
// for OpenSSH to run through the shell.
func (app *application) formatOwnCommand(name string, arguments ...string) (string, error) {
	executable, err := findOwnPath()
	if err != nil {
		return "", err
	}
	words := []string{executable, name}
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
	return formatShellCommand(append(words, arguments...))
}

// formatShellCommand protects words from the shell and from OpenSSH's tokens.
func formatShellCommand(words []string) (string, error) {
	for index, word := range words {
		if strings.ContainsFunc(word, unicode.IsControl) {
			return "", newFailure(codeInvalidArgument, "use another path", "%q has a control character, which a ProxyCommand cannot hold", word)
		}
		words[index] = strings.ReplaceAll(quoteWord(word), "%", "%%")
	}
	return strings.Join(words, " "), nil
}

// listChangedSessionFlags returns the global flags that connect needs to behave as this run would.
func (app *application) listChangedSessionFlags() (words []string) {
	for _, name := range []string{"connect-timeout", "client-timeout", "log-level"} {
		if flag := app.globalFlags.Lookup(name); flag.Changed {
			words = append(words, "--"+name, flag.Value.String())
		}
	}
	return words
}

// quoteWord protects word from the shell, or on Windows from the splitting of a command line.
func quoteWord(word string) string {
	switch {
	case plainWord.MatchString(word):
		return word
	case runtime.GOOS == "windows":
		return `"` + word + `"`
	}
	// A backslash goes outside the quotes, because ssh's own parser treats one inside as an escape.
	return "'" + strings.NewReplacer(`'`, `'\''`, `\`, `'\\'`).Replace(word) + "'"
}
