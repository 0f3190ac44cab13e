package path

import "unique"

// TenantName is compared and hashed without reading the name.
type TenantName = unique.Handle[string]

// TenantQueue holds a loop's other work, for which tenants take turns with one item each. The zero value is empty.
type TenantQueue[Item any] struct {
	// turns holds the values of backlogs, none of which is empty.
	backlogs map[TenantName]*tenantBacklog[Item]
	turns    fifo[*tenantBacklog[Item]]
	// spare saves an allocation for each item while the queue alternates between one and none.
	spare  *tenantBacklog[Item]
	length int
}

type tenantBacklog[Item any] struct {
	tenantName TenantName
	fifo[Item]
}

// Len returns the number of items.
func (queue *TenantQueue[Item]) Len() int { return queue.length }

// Push adds item behind the others of the named tenant.
func (queue *TenantQueue[Item]) Push(tenantName TenantName, item Item) {
	backlog := queue.backlogs[tenantName]
	if backlog == nil {
		backlog = queue.addTenant(tenantName)
	}
	backlog.push(item)
	queue.length++
}

func (queue *TenantQueue[Item]) addTenant(name TenantName) *tenantBacklog[Item] {
	if queue.backlogs == nil {
		queue.backlogs = map[TenantName]*tenantBacklog[Item]{}
	}
	backlog := queue.spare
	if backlog == nil {
		backlog = &tenantBacklog[Item]{}
	}
	queue.spare, backlog.tenantName = nil, name
	queue.backlogs[name] = backlog
	queue.turns.push(backlog)
	return backlog
}

// Pop removes the oldest item of the next tenant. The queue must not be empty.
func (queue *TenantQueue[Item]) Pop() Item {
	backlog := queue.turns.pop()
	item := backlog.pop()
	queue.length--
	if backlog.isEmpty() {
		delete(queue.backlogs, backlog.tenantName)
		queue.spare = backlog
	} else {
		queue.turns.push(backlog)
	}
	return item
}
