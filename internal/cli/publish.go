package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

var tlsModes = map[string]ovgatev1.TLS{
	"terminate":   ovgatev1.TLS_TLS_TERMINATE,
	"passthrough": ovgatev1.TLS_TLS_PASSTHROUGH,
}

// formatPublication returns what a client connects to: a URL, or HOST:PORT.
func formatPublication(publication *ovgatev1.Publication) string {
	if publication.Tls != ovgatev1.TLS_TLS_UNSPECIFIED {
		return "https://" + publication.DnsName + "/"
	}
	return fmt.Sprintf("%s:%d", publication.DnsName, publication.PublicPort)
}

func (app *application) newPublishCommand() *cobra.Command {
	publication := &ovgatev1.Publication{}
	var healthInterval time.Duration
	var tlsMode string
	command := &cobra.Command{
		Use:   "publish SERVICE",
		Short: "Open a service to clients without ovgate, or replace its publication's settings",
		Example: `  ovgate service publish web --tls terminate
  ovgate service publish db --allow 203.0.113.0/24 --proxy-protocol`,
		Args:              expectArguments("SERVICE"),
		ValidArgsFunction: completeFirstName(app, listServices),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			if healthInterval < 0 || healthInterval > time.Hour {
				return fmt.Errorf("--health-interval is %s, expected 0 to 1h", healthInterval)
			}
			if tlsMode != "" {
				var isKnown bool
				if publication.Tls, isKnown = tlsModes[tlsMode]; !isKnown {
					return fmt.Errorf("--tls is %q, expected terminate or passthrough", tlsMode)
				}
				// A control node of 19bcf43 ignores the mode. It refuses this port, instead of publishing without TLS.
				publication.PublicPort = model.ServerNamePort
			}
			publication.HealthIntervalMs = uint32(healthInterval.Milliseconds())
			response, err := callAdmin(ctx, app, adminClient.PublishService, &ovgatev1.PublishServiceRequest{Name: arguments[0], Tenant: app.tenant, Publication: publication})
			if err != nil {
				return err
			}
			granted, sources := response.Service.Publication, "every source"
			if len(granted.AllowedSources) > 0 {
				sources = formatField(granted, "allowed_sources")
			}
			return app.printResult(response.Service, "published service %s at %s for %s", arguments[0], formatPublication(granted), sources)
		}),
	}
	flags := command.Flags()
	flags.Uint32Var(&publication.PublicPort, "public-port", 0, "the public `PORT` (default: the present one, or a free one)")
	flags.StringVar(&tlsMode, "tls", "", "serve on the shared port 443 by server name; `MODE` is terminate (TLS ends at the gateway) or passthrough (at the guest)")
	command.MarkFlagsMutuallyExclusive("tls", "public-port")
	flags.StringSliceVar(&publication.AllowedSources, "allow", nil, "accept only clients in this `PREFIX`; may be repeated (default: every source)")
	flags.BoolVar(&publication.ProxyProtocol, "proxy-protocol", false, "send the client's address to the backend in a PROXY protocol v2 header")
	flags.DurationVar(&healthInterval, "health-interval", 5*time.Second, "period of each backend's TCP health checks; 0 disables them")
	return command
}

func (app *application) newUnpublishCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "unpublish SERVICE",
		Short:             "Close a service to clients without ovgate; its open sessions continue",
		Example:           "  ovgate service unpublish web",
		Args:              expectArguments("SERVICE"),
		ValidArgsFunction: completeFirstName(app, listServices),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := callAdmin(ctx, app, adminClient.UnpublishService, &ovgatev1.UnpublishServiceRequest{Name: arguments[0], Tenant: app.tenant})
			if err != nil {
				return err
			}
			return app.printResult(response, "unpublished service %s", arguments[0])
		}),
	}
}
