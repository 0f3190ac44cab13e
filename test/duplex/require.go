package duplex

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
)

// checkEach runs check on all sessions at once, and ends the test if any fails.
func checkEach(t testing.TB, sessions []*Session, check func(index int, session *Session) error) {
	t.Helper()
	results := make(chan error)
	for index, session := range sessions {
		go func() { results <- check(index, session) }()
	}
	var err error
	for range sessions {
		err = errors.Join(err, <-results)
	}
	if err != nil || len(sessions) == 0 {
		t.Fatalf("of %d sessions: %v", len(sessions), err)
	}
}

// RequireOpen fails the test if any end of the sessions has ended.
func RequireOpen(t testing.TB, sessions ...*Session) {
	t.Helper()
	checkEach(t, sessions, func(_ int, session *Session) error { return session.CheckOpen() })
}

// RequireExchange fails the test unless every session delivers its pending bytes and new ones, in each direction.
func RequireExchange(t testing.TB, sessions ...*Session) {
	t.Helper()
	checkEach(t, sessions, func(_ int, session *Session) error { return session.Exchange(Timeout) })
}

// RequireClose fails the test unless every session ends in order.
func RequireClose(t testing.TB, sessions ...*Session) {
	t.Helper()
	checkEach(t, sessions, func(_ int, session *Session) error { return session.Close() })
}

// RequireClientResets fails the test unless every client is reset with code within limit of start.
// It returns the shortest delay.
func RequireClientResets(t testing.TB, sessions []*Session, code client.Code, start time.Time, limit time.Duration) time.Duration {
	t.Helper()
	return requireResets(t, "client", sessions, func(session *Session) (time.Duration, error) { return session.ExpectClientReset(code, start, limit) })
}

// RequireGuestResets fails the test unless every guest's socket is reset within limit of start.
// It returns the shortest delay.
func RequireGuestResets(t testing.TB, sessions []*Session, start time.Time, limit time.Duration) time.Duration {
	t.Helper()
	return requireResets(t, "guest", sessions, func(session *Session) (time.Duration, error) { return session.ExpectGuestReset(start, limit) })
}

func requireResets(t testing.TB, side string, sessions []*Session, expectReset func(*Session) (time.Duration, error)) time.Duration {
	t.Helper()
	delays := make([]time.Duration, len(sessions))
	checkEach(t, sessions, func(index int, session *Session) (err error) {
		delays[index], err = expectReset(session)
		return err
	})
	t.Logf("%s: %d %s ends reset after %s to %s", t.Name(), len(sessions), side, slices.Min(delays), slices.Max(delays))
	return slices.Min(delays)
}

// RequireRefusal fails the test unless one attempt to open a session is refused with ingress_unavailable.
func RequireRefusal(t testing.TB, dialer *client.Client, target client.Target) {
	t.Helper()
	conn, err := dialer.DialOnce(t.Context(), target)
	if err == nil {
		conn.Abort()
		t.Fatalf("a session opened through %s, expected ingress_unavailable", conn.Info().Gateway)
	}
	if client.GetCode(err) != client.CodeIngressUnavailable {
		t.Fatalf("dial returned %v, expected ingress_unavailable", err)
	}
}

// RequireOtherGateway opens sessions, and fails the test if one fails or goes through the named gateway.
func RequireOtherGateway(t testing.TB, guest *Guest, dialer *client.Client, gateway string) {
	t.Helper()
	const sessionCount = 20
	for range sessionCount {
		session := guest.Open(dialer)
		if session.Client.Info().Gateway == gateway {
			t.Fatalf("new %s, expected another gateway", session)
		}
		RequireClose(t, session)
	}
}
