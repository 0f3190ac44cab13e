package storetest

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

// A child process has a copy of each descriptor from its fork until its exec, so a closed listener can still hold its port.
func TestReservedAddressIsFreeWhileOtherTestsFork(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer cancel()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				if err := exec.Command("true").Run(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 2000 {
		listener, err := net.Listen("tcp", ReserveAddress(t))
		requireSuccess(t, err)
		requireSuccess(t, listener.Close())
	}
}
