package path

import "time"

const (
	// At a resume, all loops of the fleet start together, and share fleetWindow.
	fleetWindow = 4 << 20
	// minInitialWindow lets the light traffic of a path pass without probes, however many loops the fleet has.
	minInitialWindow = 64 << 10
	maxInitialWindow = 1 << 20
	maxWindow        = 8 << 20
	// targetDelay is the queueing delay that all loops together may cause at a host.
	targetDelay = 5 * time.Millisecond
	// congestionInterval is the time for which the delay must exceed targetDelay before the window
	// shrinks. It tells a standing queue from a burst or a descheduled process (RFC 8289).
	congestionInterval = 20 * time.Millisecond
)

// window limits the cost between a loop and the agent. A position is the cost sent since the path's creation.
type window struct {
	size int
	// Below slowStartThreshold, size grows by all cost beyond restartPosition that is delivered without a queue.
	slowStartThreshold int
	restartPosition    uint64
	// Every packet before deliveredPosition has left the agent's queue, or is lost.
	sentPosition, deliveredPosition uint64
	// congestedSince is the send time of the first probe in a series with more than targetDelay, or zero.
	congestedSince time.Duration
	// isLimiting means that a flow has waited for space since the last receipt.
	isLimiting bool
}

func (w *window) getSpace() int { return w.size - int(w.sentPosition-w.deliveredPosition) }

func (w *window) markDelivered(position uint64) {
	w.deliveredPosition = max(w.deliveredPosition, position)
}

// restart counts all earlier packets as delivered, and begins a slow start from size.
func (w *window) restart(size, slowStartThreshold int) {
	w.size, w.slowStartThreshold = size, slowStartThreshold
	w.deliveredPosition, w.restartPosition = w.sentPosition, w.sentPosition
}

// adjustSize takes a receipt that covers cost, for a probe that was sent at sentAt and waited for queueingDelay.
func (w *window) adjustSize(cost, minSize int, sentAt, queueingDelay, now time.Duration) {
	switch {
	case queueingDelay <= targetDelay:
		w.congestedSince = 0
		if w.size < w.slowStartThreshold {
			w.size = min(w.size+min(cost, int(w.deliveredPosition-w.restartPosition)), w.slowStartThreshold)
		} else if w.isLimiting {
			increment := max(minSize, w.size/8) // For each window of delivered cost.
			w.size = min(w.size+increment*min(cost, w.size)/w.size, maxWindow)
		}
	case w.congestedSince == 0:
		w.congestedSince = sentAt
	case sentAt-w.congestedSince >= congestionInterval:
		// The decrease is half of the excess. Only the probes from now on show its effect.
		excess := w.size * int(queueingDelay-targetDelay) / int(queueingDelay)
		w.size, w.slowStartThreshold = max(w.size-excess/2, min(w.size, minSize)), 0
		w.congestedSince = now - congestionInterval
	}
	w.isLimiting = false
}
