package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

// The steps of a connection, in order.
const (
	stepConfig    = "config"
	stepBroker    = "broker"
	stepToken     = "token"
	stepTarget    = "target"
	stepGateway   = "gateway"
	stepHost      = "host"
	stepGuestPort = "guest port"
)

// disownedDialTimeout only has to show whether a VM that was disowned seconds ago is back.
const disownedDialTimeout = time.Second

var doctorSteps = []string{stepConfig, stepBroker, stepToken, stepTarget, stepGateway, stepHost, stepGuestPort}

type stepResult struct {
	Step string `json:"step"`
	// Status is ok, failed or skipped.
	Status string `json:"status"`
	Detail string `json:"detail"`
}

func (app *application) newDoctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "doctor TARGET PORT",
		Short: "Find the step at which a connection fails",
		Long: `Open one session and close it without sending data. Print each step (config, broker, token,
target, gateway, host, guest port) up to the one that fails.`,
		Example:           "  ovgate doctor web-1 22",
		Args:              expectArguments("TARGET", "PORT"),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: func(command *cobra.Command, arguments []string) error {
			target, err := app.parseTarget(arguments[0], arguments[1])
			if err != nil {
				return err
			}
			details := map[string]string{}
			failedStep, cause := app.diagnoseTarget(command.Context(), target, details)
			if cause != nil {
				details[failedStep] = classifyError(cause).message
			}
			if err := app.printSteps(details, failedStep); err != nil || cause == nil {
				return err
			}
			classified := classifyError(cause)
			return newFailure(classified.code, strings.Replace(classified.nextStep, "run 'ovgate doctor TARGET PORT'", "ask an operator to run 'ovgate status'", 1),
				"step %q failed: %s", failedStep, classified.message)
		},
	}
}

// diagnoseTarget returns the step that fails, if any, and records what it learns in details by step.
func (app *application) diagnoseTarget(ctx context.Context, target client.Target, details map[string]string) (string, error) {
	dialer, err := app.newClient()
	if err != nil {
		return stepConfig, err
	}
	defer dialer.Close()
	details[stepConfig], _ = app.getConfigPath() // newClient has read the file at that path.

	identity, err := dialer.Admin().GetIdentity(ctx, &ovgatev1.GetIdentityRequest{})
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return stepToken, err
	}
	if err != nil {
		return stepBroker, err
	}
	details[stepBroker] = "the cluster has " + strings.Join(identity.Brokers, ", ")
	details[stepToken] = describeToken(identity.Token)

	timeout := app.connectTimeout
	if checkRecordedHost(ctx, dialer, target) != nil {
		timeout = min(timeout, disownedDialTimeout)
	}
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := dialer.DialOnce(dialContext, target)
	if err != nil {
		if failure := checkRecordedHost(ctx, dialer, target); failure != nil {
			return stepHost, failure
		}
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		details[stepGateway] = refusal.Gateway
		if refusal.Step == client.StepGuest && dialContext.Err() != nil {
			return stepHost, newFailure(string(client.CodeHostTimeout), "try again, or ask an admin to run 'ovgate session list --stalled' meanwhile",
				"gateway %s got no answer within %v: the VM is paused or its host is silent (session %s)", refusal.Gateway, timeout, refusal.SessionID)
		}
		return locateRefusal(refusal), refusal
	}
	info := conn.Info()
	details[stepTarget] = fmt.Sprintf("VM %s (%s)", info.VM, info.VMID)
	details[stepGateway] = fmt.Sprintf("%s at %s", info.Gateway, info.GatewayEndpoint)
	details[stepGuestPort] = fmt.Sprintf("port %d accepted a connection from %s", target.Port, info.IngressEndpoint)
	// The guest has accepted, so how it treats an empty stream says nothing about the path.
	_ = conn.Close()
	return "", nil
}

func locateRefusal(refusal *client.Error) string {
	switch {
	case refusal.Code == client.CodeUnauthenticated, refusal.Code == client.CodePermissionDenied:
		return stepToken
	case refusal.Code == client.CodeConnectionRefused && refusal.Step == client.StepGuest:
		return stepGuestPort
	case refusal.Code == client.CodeHostTimeout, refusal.Cause == client.CauseHostUnreachable:
		return stepHost
	case refusal.Code == client.CodeResourceExhausted && refusal.Step == client.StepBroker:
		return stepBroker
	case refusal.Code != client.CodeIngressUnavailable && (refusal.Step == client.StepBroker || refusal.Code == client.CodeVMGone):
		return stepTarget
	}
	return stepGateway
}

func (app *application) printSteps(details map[string]string, failedStep string) error {
	var results []stepResult
	var lines bytes.Buffer
	status := "ok"
	for _, step := range doctorSteps {
		result := stepResult{Step: step, Status: status}
		if status == "ok" {
			result.Detail = details[step]
		}
		if step == failedStep {
			result.Status, status = "failed", "skipped"
		}
		results = append(results, result)
		fmt.Fprintln(&lines, strings.TrimSpace(result.Step+"\t"+result.Status+"\t"+flattenText(result.Detail)))
	}
	if app.isJSON() {
		return app.printJSON(results)
	}
	return app.printTable(lines.Bytes())
}
