package libvirt

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
)

// The first round loses every third part, and each receipt arrives after its round.
func TestDeliveryRepeatsOnlyUnconfirmedParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connections, received []byte
		for port := range uint16(20000) {
			connections = conntrack.AppendConnection(connections, conntrack.Key{GatewayPort: port}, 1)
		}
		var unconfirmed requestSet
		delivery := newConnectionDelivery(&unconfirmed, exit{record: &ovgatev1.QEMURecord{}}, connections)
		partCount, sentCount := len(delivery.parts), 0
		for roundIndex, isExpected := range []bool{false, false, true} {
			isConfirmed := delivery.sendRound(t.Context(), func(part *ovgatev1.DomainConnections) {
				if sentCount++; sentCount > partCount || sentCount%3 != 0 {
					received = append(received, part.Connections...)
					time.AfterFunc(time.Second, func() { unconfirmed.removeRequest(part.RequestId) })
				}
			})
			if isConfirmed != isExpected {
				t.Fatalf("round %d: isConfirmed is %t, expected %t", roundIndex, isConfirmed, isExpected)
			}
			time.Sleep(2 * time.Second)
		}
		records := slices.SortedFunc(slices.Chunk(received, conntrack.RecordSize), bytes.Compare)
		if !bytes.Equal(slices.Concat(records...), connections) {
			t.Errorf("the receiver has %d bytes of connections, expected each of the %d once", len(received), len(connections))
		}
	})
}
