package admission

import "container/list"

// waiter is a handshake that needs a slot.
type waiter struct {
	// decision receives one value: "" for a slot, or the reason for a refusal.
	decision chan Reason
	class    *class
	element  *list.Element // nil when the waiter is not queued
}

// class holds the waiters of one tenant in arrival order. It exists only while it has one.
type class struct {
	tenant  string
	waiters list.List
	turn    *list.Element
}

// fairQueue serves tenants in round-robin order. It does no I/O and no locking.
type fairQueue struct {
	classes map[string]*class
	turns   list.List
	length  int
}

func (queue *fairQueue) push(tenant string, entry *waiter) {
	owner := queue.classes[tenant]
	if owner == nil {
		owner = &class{tenant: tenant}
		owner.turn = queue.turns.PushBack(owner)
		queue.classes[tenant] = owner
	}
	entry.class, entry.element = owner, owner.waiters.PushBack(entry)
	queue.length++
}

// popNext removes the oldest waiter of the next tenant. The queue must not be empty.
func (queue *fairQueue) popNext() *waiter {
	owner := queue.turns.Front().Value.(*class)
	queue.turns.MoveToBack(owner.turn)
	entry := owner.waiters.Front().Value.(*waiter)
	queue.remove(entry)
	return entry
}

// popExcess removes the newest waiter of the tenant with the most. The queue must not be empty.
func (queue *fairQueue) popExcess() *waiter {
	longest := queue.turns.Back().Value.(*class)
	for turn := queue.turns.Front(); turn != nil; turn = turn.Next() {
		if owner := turn.Value.(*class); owner.waiters.Len() > longest.waiters.Len() {
			longest = owner
		}
	}
	entry := longest.waiters.Back().Value.(*waiter)
	queue.remove(entry)
	return entry
}

// remove reports whether entry was still queued.
func (queue *fairQueue) remove(entry *waiter) bool {
	if entry.element == nil {
		return false
	}
	owner := entry.class
	owner.waiters.Remove(entry.element)
	entry.class, entry.element = nil, nil
	queue.length--
	if owner.waiters.Len() == 0 {
		queue.turns.Remove(owner.turn)
		delete(queue.classes, owner.tenant)
	}
	return true
}
