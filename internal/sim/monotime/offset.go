package monotime

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const offsetBytes = 8

// sharedOffset points into the file of MapOffset, and is nil before that call.
var sharedOffset atomic.Pointer[atomic.Int64]

// MapOffset makes Now add the nanoseconds that are stored in the file at path, which it creates if
// necessary. All processes that map one file see each store to the result at once. That is how
// the machines of a run share one clock. Times from before the call are not comparable to later ones.
func MapOffset(path string) (*atomic.Int64, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("map the clock offset: %w", err)
	}
	defer file.Close()
	truncateErr := file.Truncate(offsetBytes)
	mapping, mapErr := unix.Mmap(int(file.Fd()), 0, offsetBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateErr, mapErr); err != nil {
		return nil, fmt.Errorf("map the clock offset %s: %w", path, err)
	}
	offset := (*atomic.Int64)(unsafe.Pointer(&mapping[0]))
	sharedOffset.Store(offset)
	return offset, nil
}

func getOffset() int64 {
	if offset := sharedOffset.Load(); offset != nil {
		return offset.Load()
	}
	return 0
}

// ToSystemTime converts a result of Now to the kernel's CLOCK_MONOTONIC. The result is at least 1.
func ToSystemTime(instant int64) int64 { return max(instant-getOffset(), 1) }
