package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// Code is the stable cause of a refused or reset session.
type Code string

// The codes. The first seven refuse a session, and the others end one.
const (
	CodeIngressUnavailable Code = "ingress_unavailable"
	CodeUnauthenticated    Code = "unauthenticated"
	CodePermissionDenied   Code = "permission_denied"
	CodeNotFound           Code = "not_found"
	CodeConnectionRefused  Code = "connection_refused"
	CodeResourceExhausted  Code = "resource_exhausted"
	CodeVMStopped          Code = "vm_stopped"
	CodeGatewayLost        Code = "gateway_lost"
	CodeVMGone             Code = "vm_gone"
	CodeHostTimeout        Code = "host_timeout"
	CodeClientTimeout      Code = "client_timeout"
	CodeConnectionReset    Code = "connection_reset"
	// CodeInvalidArgument means that the broker refused the request as malformed.
	CodeInvalidArgument Code = "invalid_argument"
)

// Step names the stage at which a session failed.
type Step string

// The steps, in order.
const (
	StepBroker  Step = "broker"  // asking for tickets
	StepGateway Step = "gateway" // the TCP and TLS handshakes with a gateway
	StepGuest   Step = "guest"   // from presenting the ticket until the guest accepts
	StepSession Step = "session" // after the guest accepted
)

// Cause tells apart failures that share a Code but need different remedies. Most have none.
type Cause string

// The causes.
const (
	// CauseHostUnreachable refines CodeIngressUnavailable: the VM has no host, or its host is silent.
	CauseHostUnreachable Cause = "host_unreachable"
	// CauseSYNUnanswered refines CodeConnectionRefused: the guest neither accepted nor refused.
	CauseSYNUnanswered Cause = "syn_unanswered"
	// CauseGuestReset refines CodeConnectionReset: the bytes before it may end with a server's last message.
	CauseGuestReset Cause = "guest_reset"
	// CauseProxyRefused refines CodeIngressUnavailable: the proxy refuses every broker or every
	// offered gateway, or its URL is not supported. Dial does not retry it.
	CauseProxyRefused Cause = "proxy_refused"
)

var causes = map[ovgatev1.FailureCause]Cause{
	ovgatev1.FailureCause_FAILURE_CAUSE_HOST_UNREACHABLE: CauseHostUnreachable,
	ovgatev1.FailureCause_FAILURE_CAUSE_SYN_UNANSWERED:   CauseSYNUnanswered,
	ovgatev1.FailureCause_FAILURE_CAUSE_GUEST_RESET:      CauseGuestReset,
}

// Error is the failure of a session, or of an attempt to open one.
type Error struct {
	Code    Code
	Cause   Cause
	Message string
	Step    Step
	// SessionID is empty if no gateway received a ticket.
	SessionID string
	// Gateway and Incarnation identify the last gateway that was tried, if any.
	Gateway     string
	Incarnation uint64
	// RetryAfter, if not zero, is the delay that the server requested before another attempt.
	RetryAfter time.Duration

	// acceptsWait is set if the refusing broker offers to report the return of the VM's host.
	acceptsWait bool
	// isBackoff is set if the backoff from the brokers has prevented the request.
	isBackoff bool
}

func (err *Error) Error() string {
	if err.SessionID == "" {
		return fmt.Sprintf("%s: %s", err.Code, err.Message)
	}
	return fmt.Sprintf("%s: %s (session %s)", err.Code, err.Message, err.SessionID)
}

// GetCode returns the code of the *Error in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return ""
}

// isTransient reports whether another gateway or a later attempt may succeed.
func (err *Error) isTransient() bool {
	return err.Code == CodeIngressUnavailable || err.Code == CodeResourceExhausted
}

func decodeFailure(failure *ovgatev1.Failure) *Error {
	code := Code(wire.FormatErrorCode(failure.GetCode()))
	if _, isKnown := ovgatev1.ErrorCode_name[int32(failure.GetCode())]; !isKnown || failure.GetCode() == 0 {
		code = CodeConnectionReset
	}
	cause := causes[failure.GetCause()]
	// A gateway of the last release states no cause for a guest's reset.
	if code == CodeConnectionReset && strings.HasSuffix(failure.GetMessage(), frame.GuestResetMessage) {
		cause = CauseGuestReset
	}
	return &Error{Code: code, Cause: cause, Message: failure.GetMessage(), RetryAfter: time.Duration(failure.GetRetryAfterMs()) * time.Millisecond}
}
