package session

import "testing"

func TestGuestThatOnlyWritesAfterTheClientsCloseIsReset(t *testing.T) {
	const closed = "connected data fin close guest-data => guest-data guest-fin Delivering"
	for name, lines := range map[string][]string{
		"at the client timeout":        {closed, "119s guest-data =>", "1s => guest-rst connection_reset Failed"},
		"from its first unread byte":   {"connected data fin close => guest-data guest-fin Delivering", "1h guest-data 119s =>", "1s => guest-rst connection_reset Failed"},
		"unless it reads or is paused": {closed, "100s ack-data 100s paused 5m running 100s =>", "ack-all => success guest-rst ClientClosing"},
	} {
		t.Run(name, func(t *testing.T) { runLines(t, lines) })
	}
}
