package cli

import (
	"context"
	"fmt"
	"net"
	"os/signal"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/relay"
)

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
	scope := &scopedDialer{app: app, dialer: dialer, token: config.Token, brokers: config.Brokers, tenant: app.tenant}
	defer func() { scope.dialer.Close() }()
	forwarders := map[*net.TCPListener]*relay.Forwarder{}
	defer func() {
		for listener := range forwarders {
			listener.Close()
		}
	}()
	var lines strings.Builder
	for _, mapping := range mappings {
		listeners, err := relay.ListenLoopback(ctx, mapping.localPort)
		if err != nil {
			return newFailure(codeLocal, fmt.Sprintf("choose another local port, or 0:%d for a free one", mapping.target.Port), "%v", err)
		}
		forwarder := &relay.Forwarder{
			OpenSession:   func(ctx context.Context) (*client.Conn, error) { return scope.openSession(ctx, mapping.target) },
			ClientTimeout: app.getClientTimeout(),
			ReportError:   app.printError,
		}
		for _, listener := range listeners {
			forwarders[listener] = forwarder
		}
		fmt.Fprintln(&lines, "listening on", listeners[0].Addr())
	}
	if _, err := fmt.Fprint(app.Out, &lines); err != nil {
		return err
	}
	for _, mapping := range mappings {
		dialer.PrepareSessions(mapping.target)
	}
	var running sync.WaitGroup
	// After a failure, a change of the token repeats the request.
	running.Go(func() { _ = scope.identifyToken(ctx, dialer, config.Token) })
	slots := relay.NewSessionSlots(len(forwarders))
	for _, forwarder := range forwarders {
		forwarder.Slots = slots
	}
	for listener, forwarder := range forwarders {
		running.Go(func() { forwarder.Serve(ctx, listener) })
	}
	running.Wait()
	return nil
}
