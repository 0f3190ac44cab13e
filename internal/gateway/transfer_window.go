package gateway

import "time"

const (
	minTransferWindow = 64
	maxTransferWindow = 2048
	// maxHandshakeQueueing is the wait of a client's handshake that shows a saturated successor or client. Such a
	// process also delays the sessions that it already has, and the Attach frames for which the others stand still.
	maxHandshakeQueueing = 50 * time.Millisecond
)

// transferWindow bounds the transfers between their selection and their commit. Most of that time is the client's
// handshake with the successor. The window doubles in each round of handshakes until one is slow. From then on,
// it grows by a quarter in a round of prompt ones and halves in a round of slow ones, so a third are slow at the limit.
type transferWindow struct {
	// growth is the size beyond minTransferWindow, in quarters.
	growth           int
	hasSlowHandshake bool
	// baseDelay is the shortest delay so far, if hasDelay. It is not zero for clients behind a proxy.
	baseDelay time.Duration
	hasDelay  bool
}

func (window *transferWindow) getSize() int { return minTransferWindow + window.growth/4 }

// addHandshake takes the time that a handshake has needed beyond its round trips, while pendingCount transfers were pending.
func (window *transferWindow) addHandshake(delay time.Duration, pendingCount int) {
	if delay = max(delay, 0); !window.hasDelay || delay < window.baseDelay {
		window.baseDelay, window.hasDelay = delay, true
	}
	switch size := window.getSize(); {
	case delay-window.baseDelay > maxHandshakeQueueing:
		window.growth, window.hasSlowHandshake = max(0, window.growth-2), true
	case size >= min(2*pendingCount, maxTransferWindow):
	case window.hasSlowHandshake:
		window.growth++
	default:
		window.growth += 4
	}
}
