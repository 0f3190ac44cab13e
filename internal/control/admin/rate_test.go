package admin

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

func TestTenantHasOneRequestRateAndItsAdminsComeFirst(t *testing.T) {
	member := directory.Caller{Token: &ovgatev1.Token{Tenant: "red", Role: directory.RoleMember}}
	admin := directory.Caller{Token: &ovgatev1.Token{Tenant: "red", Role: directory.RoleAdmin}}
	limiter, now, servedCount := newRequestLimiter(), time.Now(), 0
	for range 500 { // 10 s with 50 requests a second from the admin, and 1,000 from the member
		now = now.Add(20 * time.Millisecond)
		for range 20 {
			if _, err := limiter.admitRequest(member, now); err == nil {
				servedCount++
			}
		}
		if delay, err := limiter.admitRequest(admin, now); err != nil || delay > 20*time.Millisecond {
			t.Fatalf("the admin's request has the delay %v and the error %v, expected at most 20 ms and none", delay, err)
		}
		servedCount++
	}
	if servedCount < 1190 || servedCount > 1200 {
		t.Errorf("%d requests were served, expected the burst of 200 and 100 a second", servedCount)
	}
}
