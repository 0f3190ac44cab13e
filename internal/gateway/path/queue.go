package path

// retainedCapacity is the largest allocation, in items, that an empty fifo keeps.
const retainedCapacity = 64

type fifo[Item any] struct {
	items     []Item
	headIndex int
}

func (queue *fifo[Item]) isEmpty() bool { return queue.headIndex == len(queue.items) }

func (queue *fifo[Item]) peek() Item { return queue.items[queue.headIndex] }

func (queue *fifo[Item]) push(item Item) {
	if len(queue.items) == cap(queue.items) && queue.headIndex > len(queue.items)/2 {
		count := copy(queue.items, queue.items[queue.headIndex:])
		clear(queue.items[count:])
		queue.items, queue.headIndex = queue.items[:count], 0
	}
	queue.items = append(queue.items, item)
}

func (queue *fifo[Item]) pop() Item {
	item := queue.peek()
	clear(queue.items[queue.headIndex:][:1])
	queue.headIndex++
	if queue.isEmpty() {
		queue.items, queue.headIndex = queue.items[:0], 0
		if cap(queue.items) > retainedCapacity {
			queue.items = nil
		}
	}
	return item
}

// share is a member's state in a roundRobin.
type share struct {
	// deficit is the cost that remains of the member's turn. The caller subtracts what the member sends.
	deficit  int
	isQueued bool
}

func (s *share) getShare() *share { return s }

type member interface {
	getShare() *share
	// isReady reports whether the member can send.
	isReady() bool
}

// roundRobin is the deficit round robin of RFC 8290, section 4.2: a member that was idle precedes
// the backlogged ones for one quantum.
type roundRobin[Member member] struct {
	sparse, backlogged fifo[Member]
}

// add queues added unless it is queued.
func (turns *roundRobin[Member]) add(added Member) {
	if state := added.getShare(); !state.isQueued {
		*state = share{deficit: quantum, isQueued: true}
		turns.sparse.push(added)
	}
}

func (turns *roundRobin[Member]) isEmpty() bool {
	return turns.sparse.isEmpty() && turns.backlogged.isEmpty()
}

// selectMember returns the ready member whose turn it is. If there is none, the roundRobin becomes empty.
func (turns *roundRobin[Member]) selectMember() (selected Member, ok bool) {
	for !turns.isEmpty() {
		queue := &turns.sparse
		if queue.isEmpty() {
			queue = &turns.backlogged
		}
		switch head := queue.peek(); {
		case head.getShare().deficit <= 0:
			head.getShare().deficit += quantum
			turns.backlogged.push(queue.pop())
		case head.isReady():
			return head, true
		case queue == &turns.sparse:
			// Otherwise a member that becomes ready again after each turn would starve the backlogged ones.
			turns.backlogged.push(queue.pop())
		default:
			queue.pop().getShare().isQueued = false
		}
	}
	return selected, false
}
