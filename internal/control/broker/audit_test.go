package broker

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
)

func TestAuditRecordNamesAnExpiredToken(t *testing.T) {
	f := newFixture(t, 1000)
	template := &ovgatev1.Token{Tenant: "red", User: "alice", Role: directory.RoleMember, ExpiresAt: timestamppb.New(time.Unix(1, 0))}
	f.createToken("expired", template)
	f.secrets["altered"] = f.secrets["expired"] + "A"
	for token, expected := range map[string]string{"expired": "tenant=red user=alice token=", "altered": `tenant="" user="" token=""`} {
		f.audit.Reset()
		_, failure := f.requestTickets(token, &ovgatev1.IssueTicketsRequest{Target: "web", Port: 80})
		if record := f.audit.String(); failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED || !strings.Contains(record, expected) {
			t.Errorf("the %s token has the failure %v and the record %s, expected a refusal with %s", token, failure, record, expected)
		}
	}
}
