package transfer

import (
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

// The successor dies before its first grant. Its client's failover makes the agent ask the first gateway, which its fence names.
func TestTombstoneDoesNotDenyASessionThatMayFailOver(t *testing.T) {
	for allowsFailover, expected := range map[bool]Answer{false: AnswerDenial, true: AnswerNone} {
		f := newFleet(t, model.FirstTerm)
		if allowsFailover {
			f.a.Protect(testKey)
			f.answerClaim(f.a, model.ClaimResult{Outcome: model.ClaimGranted})
		}
		f.startTransfer(f.a, f.b)
		requireAnswer := func(step string, expected Answer) {
			if answer, _ := f.a.AnswerQuery(testKey.Connection); answer != expected {
				t.Errorf("%s, with failover %t: the answer is %d in state %d, expected %d", step, allowsFailover, answer, f.a.GetState(testKey), expected)
			}
		}
		f.isLost = func(envelope) bool { return true }
		f.killGateway(f.b)
		requireAnswer("during the search", expected)
		f.runFor(maxDenialDelay)
		requireAnswer("during a long search", AnswerDenial)
		f.isLost = func(envelope) bool { return false }
		f.runFor(repeatInterval)
		requireAnswer("after the search", AnswerClaim)
	}
}
