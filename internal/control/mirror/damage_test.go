package mirror

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestDamagedRecordStopsAnswersUntilItsRepair(t *testing.T) {
	t.Parallel()
	source := storetest.Open(t)
	mirror := startMirror(t, source)
	intact, err := proto.Marshal(&ovgatev1.Record{Body: &ovgatev1.Record_Revocation{Revocation: &ovgatev1.Revocation{Name: "host-0", IssuedBeforeUnix: 5}}})
	requireSuccess(t, err)
	putAndWait := func(value, expectedText string) {
		_, err := source.Client().Put(t.Context(), keyPrefix+"revocations/host-0", value)
		requireSuccess(t, err)
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			if _, err = mirror.CheckQuorum(); strings.Contains(fmt.Sprint(err), expectedText) {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("with the value %q, the error is %v, expected %s", value, err, expectedText)
			}
		}
	}
	for _, damaged := range []string{string(intact[:len(intact)-1]), "", strings.Replace(string(intact), "host-0", "host-1", 1)} {
		putAndWait(damaged, `"revocations/host-0" is damaged`)
		putAndWait(string(intact), "<nil>")
		mirror.Read(func(state *directory.State) {
			if !state.HasRevocation("host-0", 5) {
				t.Error("the State lacks the repaired revocation")
			}
		})
	}
}
