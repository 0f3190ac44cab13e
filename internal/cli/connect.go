package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/relay"
	"github.com/ovgate/ovgate/internal/cli/sshconfig"
)

// hangupTimeout is the time for which a session may still end in order after SIGHUP, with --ssh-host.
// OpenSSH sends that signal to its ProxyCommand right after writing its last message.
const hangupTimeout = time.Second

func (app *application) newConnectCommand() *cobra.Command {
	var halfCloseTimeout time.Duration
	var isSSHHost bool
	var sshConfigPath string
	command := &cobra.Command{
		Use:   "connect TARGET PORT",
		Short: "Carry one session on stdin and stdout",
		Long: `Carry one session on stdin and stdout. TARGET is a VM's name or service/NAME.

Stdout carries only the guest's bytes, and is closed when the guest ends its stream. The end of
stdin half-closes the session. The exit status is 0 only if the guest ended its stream in order
and received every byte of stdin that was read.`,
		Example: `  ssh -o ProxyCommand='ovgate connect --ssh-host %h %p' web-1
  printf 'GET / HTTP/1.0\r\n\r\n' | ovgate connect service/web 80`,
		Args:              expectArguments("TARGET", "PORT"),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: func(command *cobra.Command, arguments []string) error {
			target, err := app.parseTarget(arguments[0], arguments[1])
			if err != nil {
				return err
			}
			if halfCloseTimeout < 0 {
				return newUsageError("--half-close-timeout is %v, expected zero or more", halfCloseTimeout)
			}
			// The blocks pass the HostName, which ssh has converted to lower case.
			target.IgnoresCase = sshConfigPath != ""
			var proxy *sshProxy
			if isSSHHost {
				if proxy = app.newSSHProxy(); proxy != nil && target.IgnoresCase {
					target.Name = proxy.client.RestoreCase(getSSHHome(), sshConfigPath, target.Name)
				}
				target.Name = strings.TrimSuffix(target.Name, sshconfig.HostSuffix)
			}
			halfClose := relay.HalfClose{Timeout: halfCloseTimeout, EndsInput: command.Flags().Changed("half-close-timeout")}
			if isTerminal(app.In) && !halfClose.EndsInput {
				halfClose = relay.TerminalHalfClose
			}
			return app.runWithQueuedMessages(func() error {
				if sshConfigPath != "" {
					if err := sshconfig.CheckProxies(getSSHHome(), sshConfigPath, arguments[0]); err != nil {
						return proxy.reportFailure(newFailure(codeInvalidConfig, "run 'ovgate config-ssh' again", "%v", err))
					}
				}
				return proxy.reportFailure(app.runConnect(command.Context(), target, halfClose, isSSHHost, proxy))
			})
		},
	}
	command.Flags().DurationVar(&halfCloseTimeout, "half-close-timeout", 5*time.Second,
		"after the guest's stream has ended, send EOF once stdin has been idle for this long; 0 waits for its end; without the flag, the timeout runs only once the guest has shown that its socket is closed, and then resets the session, and a terminal exits at once")
	command.Flags().BoolVar(&isSSHHost, "ssh-host", false, "TARGET is an SSH host name: remove its suffix "+sshconfig.HostSuffix)
	command.Flags().StringVar(&sshConfigPath, "ssh-config", "", "fail if the blocks of config-ssh in this OpenSSH configuration `FILE` override another proxy for TARGET")
	return command
}

func isTerminal(stream io.Reader) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

func (app *application) getClientTimeout() time.Duration {
	return cmp.Or(app.clientTimeout, client.DefaultClientTimeout)
}

func (app *application) runConnect(ctx context.Context, target client.Target, halfClose relay.HalfClose, isSSHHost bool, proxy *sshProxy) error {
	app.opensOneSession = true
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	local, err := relay.NewStandard(app.In, app.Out, halfClose, app.getClientTimeout(), func() { cancel(fmt.Errorf("read stdin: %w", syscall.ECONNRESET)) })
	if err != nil {
		return err
	}
	config, err := app.loadConfig()
	if err != nil {
		return err
	}
	dialer, err := app.newClientWithConfig(config)
	if err != nil {
		return err
	}
	defer dialer.Close()
	conn, err := local.Dial(ctx, dialer, target)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	signals := make(chan os.Signal, 1)
	defer signal.Stop(signals)
	if !isSSHHost && hasProducer(app.In) {
		// A signal to the job also ends the producer of stdin, whose EOF must not reach the guest. A handler
		// could run too late for that, so the guest's reset waits for the gateway's --reattach-timeout.
		removeSignalHandlers(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
		local.DelayEOF(signalHandlerDelay)
	} else {
		for _, number := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
			if !signal.Ignored(number) {
				signal.Notify(signals, number)
			}
		}
	}
	defer proxy.endSession()
	if err := proxy.beginSession(app.getSSHScope(config, target.Name), signals); err != nil {
		conn.Abort()
		return err
	}
	result := make(chan error, 1)
	go func() { result <- local.Relay(conn) }()
	select {
	case err := <-result:
		if errors.Is(err, syscall.EPIPE) && client.GetCode(err) == "" {
			return exitStatus(128 + int(syscall.SIGPIPE)) // The reader of stdout has exited, as head does.
		}
		if inputErr, ok := errors.AsType[*relay.InputError](err); ok {
			return newFailure(codeLocal, inputErr.NextStep, "%s", inputErr.Message)
		}
		return err
	case <-ctx.Done():
		conn.Abort()
		return context.Cause(ctx)
	case received := <-signals:
		if received == syscall.SIGHUP && isSSHHost {
			select {
			case <-conn.Done():
			case <-time.After(hangupTimeout):
			}
			conn.Abort()
			return exitStatus(128 + int(syscall.SIGHUP))
		}
		conn.Abort()
		proxy.endSession()
		return raiseSignal(received.(syscall.Signal))
	}
}

// hasProducer reports whether stream is a pipe or a socket, whose EOF another process's death can cause.
func hasProducer(stream io.Reader) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return true
	}
	info, err := file.Stat()
	return err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}
