package broker

import (
	"fmt"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// removeStoppedVMs returns target without its stopped VMs, or a refusal if it has no other.
func removeStoppedVMs(target destination) (destination, *refusal) {
	name := target.vms[0].Name
	target.vms = slices.DeleteFunc(target.vms, func(vm *ovgatev1.StoredVM) bool { return vm.StoppedOn != "" })
	if len(target.vms) > 0 {
		return target, nil
	}
	message := fmt.Sprintf("VM %q is stopped", name)
	if target.service != "" {
		message = fmt.Sprintf("every backend of service %q is stopped", target.service)
	}
	return destination{}, &refusal{code: ovgatev1.ErrorCode_ERROR_CODE_VM_STOPPED, message: message, isMiss: true}
}
