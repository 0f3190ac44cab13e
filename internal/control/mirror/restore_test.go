package mirror

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/internal/model"
)

func TestRestoreGivesAnOlderVersionsDomainTheTimeOfItsBackup(t *testing.T) {
	source, id := storetest.Open(t), model.NewVMID()
	key := keyPrefix + "vms/" + id.String()
	record := &ovgatev1.Record{Body: &ovgatev1.Record_Vm{Vm: &ovgatev1.StoredVM{
		Name: "db", Tenant: "red", Vni: 1, Address: "10.0.0.9", ProviderId: "domain", Location: &ovgatev1.Location{VmId: id[:]},
	}}}
	value, err := proto.Marshal(record)
	requireSuccess(t, err)
	_, err = source.Client().Put(t.Context(), key, string(value))
	requireSuccess(t, err)
	var backup bytes.Buffer
	earliest := time.Now().UnixMilli()
	requireSuccess(t, source.Backup(t.Context(), &backup))
	latest := time.Now().UnixMilli()
	time.Sleep(2 * time.Millisecond) // The time of the restore must differ.

	config := storetest.NewConfigs(t, 1)[0]
	config.ReviseBackup = func(values map[string][]byte, startedUnixMS int64) error {
		requireSuccess(t, ReviseBackup(values, startedUnixMS, nil))
		return proto.Unmarshal(values[key], record)
	}
	requireSuccess(t, store.Restore(config, &backup))
	if actual := record.GetVm().RunAcceptedUnixMs; actual < earliest || actual > latest {
		t.Errorf("run_accepted_unix_ms is %d, expected %d to %d", actual, earliest, latest)
	}
}
