package tap

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/testenv"
)

func checkIdentityAfterRename() error {
	link := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "tap0"}, Mode: netlink.TUNTAP_MODE_TAP,
		Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(link); err != nil {
		return err
	}
	defer link.Fds[0].Close()
	config := Config{File: link.Fds[0]}
	device, err := Open(config)
	if err != nil {
		return err
	}
	defer device.Close()
	previous := Identify(config)
	if err := errors.Join(netlink.LinkSetDown(link), netlink.LinkSetName(link, "eth0")); err != nil {
		return err
	}
	if current := Identify(config); !device.HasIdentity(current) || device.HasIdentity(previous) {
		return fmt.Errorf("expected the identity %v, and not %v", current, previous)
	}
	return nil
}

func TestRenamedDeviceHasItsNewIdentity(t *testing.T) {
	testenv.RequireRoot(t)
	done := make(chan error)
	go func() {
		// The thread and its namespace end with the goroutine, because it stays locked.
		runtime.LockOSThread()
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			err = checkIdentityAfterRename()
		}
		done <- err
	}()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}
