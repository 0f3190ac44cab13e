package mesh

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestWitnessStatesWhetherAGatewayHasTransferred(t *testing.T) {
	for name, test := range map[string]struct {
		limit                                uint64
		freeze, silence, verdictAge          time.Duration
		hasVerdict, isRetirement, isExpected bool
	}{
		"live":                   {limit: 2, isExpected: true},
		"limit reached":          {limit: 1},
		"no limit":               {},
		"unheard":                {limit: 2, silence: time.Minute},
		"crash an hour ago":      {limit: 2, hasVerdict: true, verdictAge: time.Hour, isExpected: true},
		"crash at the limit":     {limit: 1, hasVerdict: true},
		"unheard before a crash": {limit: 2, silence: time.Minute, hasVerdict: true},
		"backlog after a freeze": {limit: 2, freeze: time.Minute, hasVerdict: true},
		"retirement":             {limit: 2, hasVerdict: true, isRetirement: true},
	} {
		network := newTestNetwork(t)
		holder, witness := network.start(ovgatev1.Role_ROLE_GATEWAY, "g", "127.0.0.1:0"), network.start(ovgatev1.Role_ROLE_CONTROL, "c", "127.0.0.1:0")
		holder.sendProbe(witness)
		network.deliverAll()
		query := frame.SessionQuery{Holder: holder.identity.Incarnation, TransferLimit: test.limit}
		if witness.isBelowTransferLimit(query.Holder+1, query.TransferLimit) {
			t.Errorf("%s: the witness states a count for an unknown incarnation", name)
		}
		holder.Send(holder.GetPeer(witness.identity.Incarnation), holder.newHeartbeat(false))
		network.deliverAll()
		witness.startTime = witness.startTime.Add(-minHeartbeatSeriesDuration - test.freeze)
		holder.CountTransfer()
		network.deliverAll()
		witness.startTime = witness.startTime.Add(-test.silence)
		if test.hasVerdict {
			if err := witness.IssueVerdict(holder.registration, test.isRetirement); err != nil {
				t.Fatal(err)
			}
		}
		witness.startTime = witness.startTime.Add(-test.verdictAge)
		if answer, err := frame.ParseSessionAnswer(witness.answerSessionQuery(query)); err != nil || answer.IsBelowTransferLimit != test.isExpected {
			t.Errorf("%s: the answer is %v with error %v, expected is_below_transfer_limit=%t", name, answer, err, test.isExpected)
		}
		if count := witness.buildVerdictAnswer(query.Holder).TransferCount; count != 1 {
			t.Errorf("%s: the answer to a verdict query states %d transfers, expected 1", name, count)
		}
		expected := test.hasVerdict && (test.isExpected || test.limit == 1)
		if isFinal := witness.buildVerdictAnswer(query.Holder).IsTransferCountFinal; isFinal != expected {
			t.Errorf("%s: is_transfer_count_final is %t, expected %t", name, isFinal, expected)
		}
	}
}
