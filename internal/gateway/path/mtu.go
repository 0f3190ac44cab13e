package path

import "time"

const (
	// maxFailureCount is the number of rounds after which a size counts as too large (MAX_PROBES of RFC 8899).
	maxFailureCount = 3
	// sizesPerRound divides the open range, so that an MTU up to 1,500 is known after four rounds.
	sizesPerRound = 8
	// These intervals limit the checks of a path that loses packets for other reasons.
	minCheckInterval       = 100 * time.Millisecond
	congestedCheckInterval = time.Second
	// raiseInterval is the period at which a busy path with a reduced MTU tries a larger one.
	raiseInterval = 30 * time.Second
	// maxHeaderSize bounds the outer and inner headers of a data packet.
	maxHeaderSize = 128
)

// MTURange bounds the MTU of a path, which is the size of its largest outer IP packet.
type MTURange struct{ Min, Max int }

// mtuSearch finds a path's MTU with padded probes (RFC 8899). Their receipts have the same size, so
// the result holds for both directions. A path starts with the maximum, so a correct one costs no delay.
//
// A round is a set of padded probes and then an ordinary one, whose receipt ends it. So a round takes
// one round trip, and the search needs no timer and draws no conclusion from a silent path.
type mtuSearch struct {
	MTURange
	size int
	// suspect is the size whose failure in maxFailureCount rounds decides: first that of the path,
	// unless it passes, and then passed+1. It is zero outside a search.
	suspect      int
	failureCount int
	// passed is the largest size with a receipt in this search, or Min. The MTU is probably at most likelyMax.
	passed, likelyMax int
	// probed holds the sizes of the current round. endPosition and sentAt are those of its ordinary probe.
	probed      []int
	endPosition uint64
	sentAt      time.Duration
	// startedAt is the time at which the latest search began, or zero.
	startedAt time.Duration
}

// GetMTU returns the size to which both ends cut their packets.
func (path *Path) GetMTU() int { return path.mtu.size }

// CheckMTU follows a sign that large packets may be lost. It costs one padded probe if they are not.
func (path *Path) CheckMTU() {
	search := &path.mtu
	interval := minCheckInterval
	if path.IsCongested() {
		interval = congestedCheckInterval
	}
	isRecent := search.startedAt != 0 && path.scheduler.getTime()-search.startedAt < interval
	if search.suspect == 0 && !isRecent {
		path.startMTUSearch(search.Min, search.size)
	}
}

// checkMTU follows the expiry of one of the connection's timers.
func (flow *Flow) checkMTU() {
	if path := flow.vm.path; int(flow.pipeSize)+maxHeaderSize > path.mtu.Min {
		path.CheckMTU()
	}
}

// raiseMTUIfDue follows each transmission.
func (path *Path) raiseMTUIfDue() {
	search := &path.mtu
	if search.size < search.Max && search.suspect == 0 && path.scheduler.getTime()-search.startedAt >= raiseInterval {
		path.startMTUSearch(search.size, search.size+1)
	}
}

func (path *Path) startMTUSearch(passed, suspect int) {
	search := &path.mtu
	search.startedAt = path.scheduler.getTime()
	search.passed, search.likelyMax = passed, suspect
	search.setSuspect(suspect)
	search.probed = append(search.probed[:0], suspect)
	path.sendMTURound()
}

func (search *mtuSearch) setSuspect(size int) { search.suspect, search.failureCount = size, 0 }

func (path *Path) sendMTURound() {
	search := &path.mtu
	for _, size := range search.probed {
		path.effects.SendMTUProbe(size)
		path.window.sentPosition += uint64(size + PacketCost)
	}
	search.sentAt = path.scheduler.getTime()
	search.endPosition = path.window.sentPosition
	path.sendProbe()
}

// HandleMTUReceipt takes the answer to the padded probe of size bytes that was sent at sentAt.
func (path *Path) HandleMTUReceipt(size int, sentAt time.Duration) {
	if search := &path.mtu; sentAt >= search.startedAt && size <= search.Max {
		search.passed = max(search.passed, size)
	}
}

// advanceMTUSearch takes each ordinary receipt.
func (path *Path) advanceMTUSearch(receipt Receipt) {
	search := &path.mtu
	if search.suspect == 0 || receipt.Position < search.endPosition {
		return
	}
	if receipt.SentAt != search.sentAt && search.passed < search.suspect {
		path.sendMTURound() // The round's small probe was lost too, so size was not the cause.
		return
	}
	previousSize := search.size
	search.endRound()
	if search.suspect != 0 {
		search.selectSizes()
		path.sendMTURound()
	} else if search.size != previousSize {
		path.sendProbe() // Every probe tells the agent the MTU.
	}
	if search.size < previousSize {
		path.effects.OnRecovery()
	}
}

// endRound changes size only on a receipt for a larger one, or after maxFailureCount failures. A single
// lost probe merely narrows likelyMax, which a later receipt corrects.
func (search *mtuSearch) endRound() {
	if search.passed > search.likelyMax {
		search.likelyMax = search.Max
	}
	for _, size := range search.probed {
		if size > search.passed {
			search.likelyMax = min(search.likelyMax, size-1)
		}
	}
	hasPassed := search.passed >= search.suspect
	if !hasPassed {
		search.failureCount++
		if search.failureCount < maxFailureCount {
			return
		}
	}
	// The search ends when the path's size passes, or when the next larger one fails.
	if isPathSize := search.suspect == search.size; isPathSize == hasPassed {
		search.setSuspect(0)
		return
	}
	search.size = search.passed
	if search.size == search.Max {
		search.setSuspect(0)
	} else {
		search.setSuspect(search.size + 1)
	}
}

// selectSizes chooses the suspect twice, and sizes at equal distances above passed, up to likelyMax.
func (search *mtuSearch) selectSizes() {
	search.probed = append(search.probed[:0], search.suspect)
	// One lost probe usually has another cause. The smaller sizes are needed only after the last failure.
	if search.suspect == search.size && search.failureCount < maxFailureCount-1 {
		search.probed = append(search.probed, search.suspect)
		return
	}
	step := (search.likelyMax - search.passed + sizesPerRound - 1) / sizesPerRound
	for size := search.likelyMax; size > search.passed; size -= step {
		if size != search.suspect {
			search.probed = append(search.probed, size)
		}
	}
	// A needless reduction would retransmit everything on a path that is already lossy.
	search.probed = append(search.probed, search.suspect)
}
