package directory

import (
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// PlaceVM records that vm runs on the named host, in a new generation.
//
// The generation follows the clock, so that it also exceeds those that a restore has lost. The epoch
// grows as well, for the nodes that know no generations, unless the VM has run out of epochs.
func (transaction *Transaction) PlaceVM(vm *ovgatev1.StoredVM, hostName string, now time.Time) (*ovgatev1.StoredVM, error) {
	host := transaction.Hosts[hostName]
	if host == nil {
		return nil, newNotFoundError("host", hostName)
	}
	epoch := vm.Location.Epoch + 1
	if model.Epoch(vm.Location.Epoch) >= model.MaxEpoch/2 {
		epoch = 1
	}
	placed := proto.CloneOf(vm)
	placed.Grants = nil
	placed.Location = &ovgatev1.Location{
		VmId:       vm.Location.VmId,
		Generation: max(vm.Location.Generation+1, uint64(now.UnixMilli())),
		Epoch:      epoch,
		State:      ovgatev1.State_STATE_RUNNING,
		Host:       hostName,
		Endpoint:   host.Registration.Endpoint,
	}
	transaction.setVM(placed)
	return placed, nil
}
