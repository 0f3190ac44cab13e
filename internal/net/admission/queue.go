//go:build unix

package admission

import (
	"container/heap"
	"container/list"
)

// entry is a value that can be in one fairQueue.
type entry[Value any] struct {
	value Value
	// source separates those who use one tenant's hint, which an eavesdropper can copy.
	source  string
	class   *class
	element *list.Element // nil when the entry is not queued
}

// class holds the entries of one tenant, or those of one source within a tenant. It exists only while it has one.
type class struct {
	key    string
	parent *class
	length int
	// entries is in arrival order. Only a source's class has any.
	entries list.List
	// children, turns and bySize hold the same classes.
	children map[string]*class
	turns    list.List
	bySize   classHeap
	// turn and rank are the positions in the parent's turns and bySize.
	turn *list.Element
	rank int
}

// getChild creates the child if necessary.
func (parent *class) getChild(key string) *class {
	child := parent.children[key]
	if child == nil {
		if parent.children == nil {
			parent.children = map[string]*class{}
		}
		child = &class{key: key, parent: parent}
		child.turn = parent.turns.PushBack(child)
		parent.children[key] = child
		heap.Push(&parent.bySize, child)
	}
	return child
}

// takeTurn returns the next child in round-robin order.
func (parent *class) takeTurn() *class {
	child := parent.turns.Front().Value.(*class)
	parent.turns.MoveToBack(child.turn)
	return child
}

// addLength applies change to owner and its ancestors, and removes those that become empty.
func addLength(owner *class, change int) {
	for owner.length += change; owner.parent != nil; owner = owner.parent {
		parent := owner.parent
		parent.length += change
		heap.Fix(&parent.bySize, owner.rank)
		if owner.length == 0 {
			heap.Remove(&parent.bySize, owner.rank)
			parent.turns.Remove(owner.turn)
			delete(parent.children, owner.key)
		}
	}
}

// classHeap implements heap.Interface, with the largest class first.
type classHeap []*class

func (classes classHeap) Len() int { return len(classes) }
func (classes classHeap) Less(i, j int) bool {
	return classes[i].length > classes[j].length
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

// fairQueue groups entries by tenant, and a tenant's entries by source. At both levels it serves in round-robin
// order, and sheds from the class with the most entries. The zero value is empty. It does no I/O and no locking.
type fairQueue[Value any] struct{ class }

func (queue *fairQueue[Value]) push(tenant string, added *entry[Value]) {
	added.class = queue.getChild(tenant).getChild(added.source)
	added.element = added.class.entries.PushBack(added)
	addLength(added.class, 1)
}

// popNext removes the oldest entry of the next tenant's next source. Like the other pop methods, it requires an entry.
func (queue *fairQueue[Value]) popNext() Value {
	return queue.pop(queue.takeTurn().takeTurn().entries.Front())
}

// popNewestOfLargest removes the newest entry of the largest tenant's largest source.
func (queue *fairQueue[Value]) popNewestOfLargest() Value {
	tenant := queue.bySize[0]
	source := tenant.bySize[0]
	if source.length == 1 {
		source = tenant.turns.Back().Value.(*class)
	}
	return queue.pop(source.entries.Back())
}

// popOldestOfLargest removes the oldest entry of the largest tenant's largest source.
func (queue *fairQueue[Value]) popOldestOfLargest() Value {
	return queue.pop(queue.bySize[0].bySize[0].entries.Front())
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
	addLength(owner, -1)
	return true
}
