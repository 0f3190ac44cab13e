package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os/signal"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/client"
)

// acceptRetryDelay follows a failed accept, which usually means that no descriptor is free.
const acceptRetryDelay = 250 * time.Millisecond

// portMapping is one [LOCAL_PORT:]PORT argument.
type portMapping struct {
	localPort uint16
	target    client.Target
}

func (app *application) newForwardCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forward TARGET [LOCAL_PORT:]PORT...",
		Short: "Forward local ports to a VM or service",
		Long: `Listen on 127.0.0.1 and ::1, and carry each accepted connection as its own session. TARGET is a
VM's name or service/NAME. LOCAL_PORT defaults to PORT, and 0 picks a free one. Stdout gets one
line "listening on 127.0.0.1:N" for each port, in the order of the arguments.

A session that is refused or reset resets its local connection. Each new session uses the token,
the brokers and the CA that are in the configuration file at that time.`,
		Example: `  ovgate forward db-1 5432
  ovgate forward service/web 8080:80 8443:443`,
		Args:              expectArguments("TARGET", "[LOCAL_PORT:]PORT..."),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: func(command *cobra.Command, arguments []string) error {
			var mappings []portMapping
			for _, text := range arguments[1:] {
				mapping, err := app.parsePortMapping(arguments[0], text)
				if err != nil {
					return err
				}
				mappings = append(mappings, mapping)
			}
			ctx, stop := signal.NotifyContext(command.Context(), listTerminationSignals()...)
			defer stop()
			return app.runWithQueuedMessages(func() error { return app.runForward(ctx, mappings) })
		},
	}
}

func (app *application) parsePortMapping(targetName, text string) (portMapping, error) {
	localText, remoteText, hasLocal := strings.Cut(text, ":")
	if !hasLocal {
		remoteText = localText
	}
	target, err := app.parseTarget(targetName, remoteText)
	if err != nil {
		return portMapping{}, err
	}
	localPort, err := parsePort("LOCAL_PORT", localText, 0)
	return portMapping{localPort, target}, err
}

// forwarder holds what the listeners of one forward command share.
type forwarder struct {
	app     *application
	running sync.WaitGroup
	scope   *scopedDialer
}

// runForward serves until ctx ends, and then resets the open sessions. It prints nothing unless
// it can listen on every port.
func (app *application) runForward(ctx context.Context, mappings []portMapping) error {
	dialer, err := app.newClient()
	if err != nil {
		return err
	}
	config, err := app.loadConfig()
	if err != nil {
		return err
	}
	dialer = dialer.WithToken(config.Token)
	shared := &forwarder{app: app, scope: &scopedDialer{app: app, dialer: dialer, token: config.Token, brokers: config.Brokers, tenant: app.tenant}}
	defer func() { shared.scope.dialer.Close() }()
	targets := map[*net.TCPListener]client.Target{}
	defer func() {
		for listener := range targets {
			listener.Close()
		}
	}()
	var lines strings.Builder
	for _, mapping := range mappings {
		listeners, err := listenLoopback(ctx, mapping.localPort)
		if err != nil {
			return newFailure(codeLocal, fmt.Sprintf("choose another local port, or 0:%d for a free one", mapping.target.Port), "%v", err)
		}
		for _, listener := range listeners {
			targets[listener] = mapping.target
		}
		fmt.Fprintln(&lines, "listening on", listeners[0].Addr())
	}
	if _, err := fmt.Fprint(app.Out, &lines); err != nil {
		return err
	}
	for _, mapping := range mappings {
		dialer.PrepareSessions(mapping.target)
	}
	// After a failure, a change of the token repeats the request.
	shared.running.Go(func() { _ = shared.scope.identifyToken(ctx, dialer, config.Token) })
	for listener, target := range targets {
		shared.running.Go(func() { shared.acceptConnections(ctx, listener, target) })
	}
	shared.running.Wait()
	return nil
}

// acceptConnections returns when ctx ends.
func (shared *forwarder) acceptConnections(ctx context.Context, listener *net.TCPListener, target client.Target) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			shared.app.printError(err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		shared.running.Go(func() {
			// A local program that resets its own connection needs no message.
			if err := forwardConnection(ctx, shared.scope, target, socket); client.GetCode(err) != "" {
				shared.app.printError(err)
			}
		})
	}
}

// forwardConnection returns context.Canceled if ctx or a reset of socket ended the session.
func forwardConnection(ctx context.Context, scope *scopedDialer, target client.Target, socket *net.TCPConn) error {
	defer socket.Close()
	// Until the orderly end, every way of closing the socket sends a reset, even this process's death.
	if err := socket.SetLinger(0); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	local, err := newLocalConn(socket, cancel)
	if err != nil {
		return err
	}
	conn, err := scope.openSession(ctx, target)
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	defer context.AfterFunc(ctx, func() {
		conn.Abort()
		socket.Close()
	})()
	if err := relayStreams(conn, local.newEnd()); err != nil {
		resetIfAcknowledged(local.raw)
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}
