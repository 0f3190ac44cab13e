package loop

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
)

func TestSessionTimeEndsWithTheSummary(t *testing.T) {
	const duration = 123 * time.Millisecond
	for name, endSession := range map[string]func(*transferLoop, *relay){
		"moved": func(loop *transferLoop, _ *relay) { loop.receiveStep(transfer.KindStored) },
		"reset": func(_ *transferLoop, s *relay) { s.failAttempt(newVMGoneFailure("web")) },
	} {
		t.Run(name, func(t *testing.T) {
			loop, s, _ := freezeSession(t)
			table := tenancy.NewTable()
			table.ApplyRecord(&ovgatev1.TenantRecord{Name: "demo"})
			var err error
			if s.request.Account, err = table.AddSession("demo", true); err != nil {
				t.Fatal(err)
			}
			s.startMetering(true)
			startTime := loop.now
			loop.now += duration
			endSession(loop, s)
			expected := uint64((loop.now - startTime).Milliseconds())
			loop.advanceTime(5 * time.Second)
			loop.endSessions()
			if usage := table.CollectUsage(&ovgatev1.CollectUsageRequest{})[0].Rows[0]; usage.SessionMs != expected || loop.peer.endCount != 1 {
				t.Errorf("%d sessions have ended with %d ms, expected 1 with %d ms", loop.peer.endCount, usage.SessionMs, expected)
			}
		})
	}
}
