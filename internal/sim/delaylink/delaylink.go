// Package delaylink joins two TAP devices by a link with a fixed delay. Unlike netem, it needs no kernel module.
package delaylink

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// maxQueuedFrameCount bounds the frames in transit in one direction. Beyond it, they wait in the device's queue.
const maxQueuedFrameCount = 1 << 16

// CreateDevice creates one end of a link in the calling thread's network namespace.
func CreateDevice(name string) (*os.File, error) {
	blocking, _, err := tap.Create(name)
	if err != nil {
		return nil, err
	}
	defer blocking.Close()
	descriptor, err := unix.FcntlInt(blocking.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// os.NewFile adds a non-blocking descriptor to the poller, so that Close ends a read.
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// Join relays frames between two results of CreateDevice. closeLink closes both.
func Join(first, second *os.File, roundTrip time.Duration) (closeLink func() error) {
	var relays sync.WaitGroup
	startRelay(&relays, first, second, roundTrip/2)
	startRelay(&relays, second, first, roundTrip/2)
	return func() error {
		defer relays.Wait()
		return errors.Join(first.Close(), second.Close())
	}
}

func startRelay(relays *sync.WaitGroup, source, destination *os.File, delay time.Duration) {
	type delayedFrame struct {
		data    []byte
		dueTime time.Time
	}
	queue := make(chan delayedFrame, maxQueuedFrameCount)
	relays.Go(func() {
		for frame := range queue {
			time.Sleep(time.Until(frame.dueTime))
			_, _ = destination.Write(frame.data) // A device that is down loses the frame.
		}
	})
	relays.Go(func() {
		defer close(queue)
		for buffer := make([]byte, 1<<16); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			queue <- delayedFrame{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	})
}
