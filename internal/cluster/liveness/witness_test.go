package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// An agent that restarts without its state file in a control outage gets the registrations late.
func TestLateRegistrationDoesNotRestartSilence(t *testing.T) {
	const registrationTime = SilenceThreshold - time.Second
	gateway := Node{ID: 2, Role: ovgatev1.Role_ROLE_GATEWAY, Name: "gateway"}
	for hasMessage, expectedTime := range map[bool]time.Duration{false: SilenceThreshold, true: registrationTime + SilenceThreshold} {
		witness := NewMonitor(Node{ID: 1, Role: ovgatev1.Role_ROLE_HOST, Name: "host"}, rand.New(rand.NewPCG(1, 1)), 0)
		for now := time.Duration(0); now < 3*SilenceThreshold; now += observerTick {
			witness.Tick(nil, now, now)
			if now == registrationTime {
				witness.Add(gateway, now)
				if hasMessage {
					witness.Hear(gateway.ID, now)
				}
			}
			if answer, _ := witness.AnswerQuery(gateway.ID, now, now); answer.IsConfirmation != (now >= expectedTime) {
				t.Fatalf("hasMessage=%t: IsConfirmation is %t at %s, expected confirmations from %s", hasMessage, answer.IsConfirmation, now, expectedTime)
			}
		}
	}
}
