//go:build unix

package admission

import (
	"container/heap"
	"container/list"
)

// entry is a value that can be in one fairQueue.
type entry[Value any] struct {
	value   Value
	class   *class
	element *list.Element // nil when the entry is not queued
}

// class holds the entries of one tenant in arrival order. It exists only while it has one.
type class struct {
	tenant  string
	entries list.List
	turn    *list.Element
	// rank is the index in fairQueue.bySize.
	rank int
}

// classHeap implements heap.Interface, with the largest class first.
type classHeap []*class

func (classes classHeap) Len() int { return len(classes) }
func (classes classHeap) Less(i, j int) bool {
	return classes[i].entries.Len() > classes[j].entries.Len()
}

func (classes classHeap) Swap(i, j int) {
	classes[i], classes[j] = classes[j], classes[i]
	classes[i].rank, classes[j].rank = i, j
}

func (classes *classHeap) Push(element any) {
	element.(*class).rank = len(*classes)
	*classes = append(*classes, element.(*class))
}

func (classes *classHeap) Pop() any {
	last := (*classes)[len(*classes)-1]
	*classes = (*classes)[:len(*classes)-1]
	return last
}

// fairQueue groups entries by tenant. It serves the tenants in round-robin order, and sheds from
// the one with the most entries. The zero value is empty. It does no I/O and no locking.
type fairQueue[Value any] struct {
	classes map[string]*class
	turns   list.List
	bySize  classHeap
	length  int
}

func (queue *fairQueue[Value]) push(tenant string, added *entry[Value]) {
	owner := queue.classes[tenant]
	if owner == nil {
		if queue.classes == nil {
			queue.classes = map[string]*class{}
		}
		owner = &class{tenant: tenant}
		owner.turn = queue.turns.PushBack(owner)
		queue.classes[tenant] = owner
		heap.Push(&queue.bySize, owner)
	}
	added.class, added.element = owner, owner.entries.PushBack(added)
	heap.Fix(&queue.bySize, owner.rank)
	queue.length++
}

// popNext removes the oldest entry of the next tenant. Like the other pop methods, it requires an entry.
func (queue *fairQueue[Value]) popNext() Value {
	owner := queue.turns.Front().Value.(*class)
	queue.turns.MoveToBack(owner.turn)
	return queue.pop(owner.entries.Front())
}

// popNewestOfLargest removes the newest entry of the tenant with the most.
func (queue *fairQueue[Value]) popNewestOfLargest() Value {
	return queue.pop(queue.bySize[0].entries.Back())
}

// popOldestOfLargest removes the oldest entry of the tenant with the most.
func (queue *fairQueue[Value]) popOldestOfLargest() Value {
	return queue.pop(queue.bySize[0].entries.Front())
}

func (queue *fairQueue[Value]) pop(element *list.Element) Value {
	removed := element.Value.(*entry[Value])
	queue.remove(removed)
	return removed.value
}

// remove reports whether removed was still queued.
func (queue *fairQueue[Value]) remove(removed *entry[Value]) bool {
	if removed.element == nil {
		return false
	}
	owner := removed.class
	owner.entries.Remove(removed.element)
	removed.class, removed.element = nil, nil
	queue.length--
	heap.Fix(&queue.bySize, owner.rank)
	if owner.entries.Len() == 0 {
		heap.Remove(&queue.bySize, owner.rank)
		queue.turns.Remove(owner.turn)
		delete(queue.classes, owner.tenant)
	}
	return true
}
