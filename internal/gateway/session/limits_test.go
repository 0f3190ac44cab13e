package session

import (
	"fmt"
	"runtime"
	"testing"
)

func TestAccountsWithoutSessionsAreForgotten(t *testing.T) {
	limits := newLimits(1 << 20)
	used := limits.GetAccount("used")
	for index := range 20_000 {
		if limits.GetAccount(fmt.Sprint("tenant-", index)); index%500 == 0 {
			runtime.GC()
		}
	}
	if len(limits.accounts) > 5000 || limits.GetAccount("used") != used {
		t.Errorf("%d accounts remain, expected at most 5000, and the one in use among them", len(limits.accounts))
	}
}
