package bytequeue

import (
	"sync"
	"weak"
)

// minSharedSizeClass is the smallest ring that does not go into a sync.Pool. A sync.Pool keeps one
// item for each processor that no other can take, and an event loop moves between processors.
const minSharedSizeClass = 20

// Index n of pools and of sharedRings.free holds rings of 1<<n bytes.
var (
	pools       [minSharedSizeClass]sync.Pool
	sharedRings struct {
		mutex sync.Mutex
		// The garbage collector frees the rings that are not in use.
		free [32][]weak.Pointer[ring]
	}
)

func acquireRing(sizeClass uint8) (acquired *ring) {
	if sizeClass < minSharedSizeClass {
		acquired, _ = pools[sizeClass].Get().(*ring)
	} else {
		sharedRings.mutex.Lock()
		for free := &sharedRings.free[sizeClass]; acquired == nil && len(*free) > 0; *free = (*free)[:len(*free)-1] {
			acquired = (*free)[len(*free)-1].Value()
		}
		sharedRings.mutex.Unlock()
	}
	if acquired == nil {
		acquired = &ring{data: make([]byte, 1<<sizeClass)}
	}
	return acquired
}

func releaseRing(released *ring, sizeClass uint8) {
	if sizeClass < minSharedSizeClass {
		pools[sizeClass].Put(released)
		return
	}
	sharedRings.mutex.Lock()
	defer sharedRings.mutex.Unlock()
	sharedRings.free[sizeClass] = append(sharedRings.free[sizeClass], weak.Make(released))
}
