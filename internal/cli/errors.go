package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/client"
)

// Codes of the failures that arise in the command itself.
const (
	codeInvalidArgument = string(client.CodeInvalidArgument)
	codeInvalidConfig   = "invalid_config"
	codeLocal           = "local_error"
)

var nextSteps = map[client.Code]string{
	client.CodeIngressUnavailable: "try again, or run 'ovgate doctor TARGET PORT'",
	client.CodeUnauthenticated:    "run 'ovgate login', or get a new token and run 'ovgate login --token-stdin'",
	client.CodeNotFound:           "check the name with the matching list command, such as 'ovgate vm list'",
	client.CodeConnectionRefused:  "check that a program in the guest listens on that port, or add --wait-for-port 1m while the VM boots",
	client.CodeResourceExhausted:  "try again later",
	client.CodeVMStopped:          "start the VM and try again",
	client.CodeGatewayLost:        "connect again",
	client.CodeVMGone:             "check the VM with 'ovgate vm list'",
	client.CodeHostTimeout:        "connect again, and ask an operator to check the VM's host if that fails",
	client.CodeClientTimeout:      "check your network and connect again",
	client.CodeConnectionReset:    "connect again",
	client.CodeInvalidArgument:    "correct the value and try again",
	client.CodePermissionDenied:   "use a token that allows this, or ask an admin or an operator",
	"already_exists":              "choose another name, or delete the existing object",
	"failed_precondition":         "resolve that and try again",
}

var nextStepsByCause = map[client.Cause]string{
	client.CauseHostUnreachable: "try again, or ask an operator to check the VM's host with 'ovgate host list'",
	client.CauseSYNUnanswered:   "check the guest's firewall and its route to that address",
	client.CauseProxyRefused:    "check the URL and password in HTTPS_PROXY, and that the proxy allows CONNECT to that port",
}

// failure is an error with a stable code and the user's next step.
type failure struct {
	code, message, nextStep string
}

func newFailure(code, nextStep, format string, arguments ...any) *failure {
	return &failure{code: code, message: fmt.Sprintf(format, arguments...), nextStep: nextStep}
}

func (err *failure) Error() string {
	return fmt.Sprintf("%s: %s; %s", err.code, err.message, err.nextStep)
}

// usageError is a mistake in the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// exitStatus ends the process without a message, which a child process has already printed.
type exitStatus int

func (status exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(status)) }

// classifyError gives every error a code and a next step.
func classifyError(err error) *failure {
	if classified, ok := errors.AsType[*failure](err); ok {
		return classified
	}
	if sessionError, ok := errors.AsType[*client.Error](err); ok {
		message := strings.TrimPrefix(sessionError.Error(), string(sessionError.Code)+": ")
		return &failure{string(sessionError.Code), message, cmp.Or(nextStepsByCause[sessionError.Cause], nextSteps[sessionError.Code])}
	}
	if apiError, ok := errors.AsType[*connect.Error](err); ok {
		if apiError.Code() == connect.CodeUnavailable {
			return &failure{string(client.CodeIngressUnavailable), apiError.Message(), "try again, or check the brokers in the configuration file"}
		}
		code := apiError.Code().String()
		return &failure{code, apiError.Message(), cmp.Or(nextSteps[client.Code(code)], "check the current state with the matching list command and try again")}
	}
	return &failure{codeLocal, err.Error(), "resolve that and try again"}
}

func (app *application) printError(err error) {
	fmt.Fprintln(app.Err, formatError(err))
}

func formatError(err error) string { return "ovgate: " + flattenText(classifyError(err).Error()) }

// flattenText returns text as one line without control characters, so that text from a server or
// another user cannot drive the terminal.
func flattenText(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}
