package control

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestOperatorsDeletionIsAuditedWithItsTenant(t *testing.T) {
	t.Parallel()
	cluster, records := startCluster(t, 1, nil), make(chan string, 2)
	cluster.stopAll()
	cluster.logger = slog.New(slog.NewTextHandler(logCallback(func(line []byte) {
		if record := string(line); strings.Contains(record, "event=change") && strings.Contains(record, "AdminService/Delete") {
			records <- record
		}
	}), nil))
	cluster.startNode(0)
	cluster.waitUntilReady()
	cluster.registerHost("host-0")
	_, vm := cluster.createTenant(0, "red", "web", "member")
	operator := cluster.newOperator(0)
	created, err := operator.CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "red"})
	requireSuccess(t, err)
	requireSuccess(t, getError(operator.DeleteToken(t.Context(), &ovgatev1.DeleteTokenRequest{Name: created.Token.Name})))
	requireSuccess(t, getError(operator.DeleteVMs(t.Context(), &ovgatev1.DeleteVMsRequest{Ids: []string{vm.Id}})))
	for range cap(records) {
		if record := <-records; !strings.Contains(record, " tenant=red ") {
			t.Errorf("the record is %s, expected tenant=red", record)
		}
	}
	request := &ovgatev1.DeleteSessionRequest{Id: cluster.startGateway("gateway-0").session.Id}
	// A busy machine can delay the gateway's answer beyond the lookup's timeout.
	waitUntil(t, "a session's deletion with its tenant", func() error {
		err := getError(operator.DeleteSession(t.Context(), request))
		if record := <-records; !strings.Contains(record, " tenant=red ") {
			return fmt.Errorf("the record is %s, expected tenant=red", record)
		}
		return err
	})
}
