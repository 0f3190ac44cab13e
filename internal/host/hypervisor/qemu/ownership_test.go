package qemu

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
)

func TestCheckThatMayNotBlockComparesNoNames(t *testing.T) {
	holder, err := process.Open(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	synctest.Test(t, func(t *testing.T) {
		// No device has this index, which only a comparison of names shows.
		device := heldDevice{statedHolder: holder}
		device.DeviceIndex = 1 << 30
		follower := &Follower{}
		follower.devices.Store(&deviceList{devices: []heldDevice{device}, checkedAt: time.Now()})
		requireResult := func(mayBlock, expectedIsHeld, expectedIsKnown bool) {
			t.Helper()
			if isHeld, isKnown := follower.checkHeldDevices(mayBlock); isHeld != expectedIsHeld || isKnown != expectedIsKnown {
				t.Errorf("isHeld is %t and isKnown %t, expected %t and %t", isHeld, isKnown, expectedIsHeld, expectedIsKnown)
			}
		}
		requireResult(false, true, true)
		time.Sleep(maxDeviceCheckAge + 1)
		requireResult(false, false, false)
		requireResult(true, false, true)
	})
}
