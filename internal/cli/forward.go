package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/client"
)

// acceptRetryDelay follows a failed accept, which usually means that no descriptor is free.
const acceptRetryDelay = 250 * time.Millisecond

func (app *application) newForwardCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forward TARGET [LOCAL_PORT:]PORT",
		Short: "Forward a local port to a VM or service",
		Long: `Listen on 127.0.0.1 and carry each accepted connection as its own session. TARGET is a VM's name
or service/NAME. LOCAL_PORT defaults to PORT, and 0 picks a free one. The first line on stdout
is "listening on 127.0.0.1:N".

A session that is refused or reset resets its local connection. Each new session uses the token
and the CA that are in the configuration file at that time.`,
		Example: `  ovgate forward db-1 5432
  ovgate forward service/web 8080:80`,
		Args:              expectArguments("TARGET", "[LOCAL_PORT:]PORT"),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: func(command *cobra.Command, arguments []string) error {
			localText, remoteText, hasLocal := strings.Cut(arguments[1], ":")
			if !hasLocal {
				remoteText = localText
			}
			target, err := app.parseTarget(arguments[0], remoteText)
			if err != nil {
				return err
			}
			localPort, err := parsePort("LOCAL_PORT", localText, 0)
			if err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			return app.runWithQueuedMessages(func() error { return app.runForward(ctx, target, localPort) })
		},
	}
}

// runForward serves until ctx ends, and then resets the open sessions.
func (app *application) runForward(ctx context.Context, target client.Target, localPort uint16) error {
	dialer, err := app.newClient()
	if err != nil {
		return err
	}
	defer func() { dialer.Close() }()
	// Accepted sockets inherit the option before their first byte arrives.
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return inlineUrgentData(raw) }}
	listener, err := listenConfig.Listen(ctx, "tcp4", fmt.Sprint("127.0.0.1:", localPort))
	if err != nil {
		return newFailure(codeLocal, fmt.Sprintf("choose another local port, or 0:%d for a free one", target.Port), "%v", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	if _, err := fmt.Fprintln(app.Out, "listening on", listener.Addr()); err != nil {
		return err
	}
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		local, err := listener.(*net.TCPListener).AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			app.printError(err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		// While the file is being replaced or is invalid, the last valid token stays in use.
		if config, err := app.loadConfig(); err == nil {
			dialer = app.refreshClient(dialer, config)
		}
		sessionDialer := dialer
		sessions.Go(func() {
			// A local program that resets its own connection needs no message.
			if err := forwardConnection(ctx, sessionDialer, target, local); client.GetCode(err) != "" && ctx.Err() == nil {
				app.printError(err)
			}
		})
	}
}

// refreshClient returns a client with the token and the CA of config.
func (app *application) refreshClient(dialer *client.Client, config client.Config) *client.Client {
	if config.CA != dialer.CA() {
		if replacement, err := client.New(config, app.getClientOptions()); err == nil {
			dialer.Close()
			return replacement
		}
	}
	return dialer.WithToken(config.Token)
}

func forwardConnection(ctx context.Context, dialer *client.Client, target client.Target, local *net.TCPConn) error {
	defer local.Close()
	// Until the orderly end, every way of closing the socket sends a reset, even this process's death.
	if err := local.SetLinger(0); err != nil {
		return err
	}
	conn, err := dialer.Dial(ctx, target)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		conn.Abort()
		local.Close()
	})()
	if err := relayStreams(conn, localEnd{reader: local, writer: local, closeWrite: local.CloseWrite}); err != nil {
		return err
	}
	return local.SetLinger(-1)
}
