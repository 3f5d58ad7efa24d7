package admission

import "container/list"

// fairQueue orders waiting requests round-robin across tenants, and by arrival
// within one. It is not safe for concurrent use.
type fairQueue struct {
	rotation        list.List // of *tenantQueue, next to be served first
	elementByTenant map[string]*list.Element
}

type tenantQueue struct {
	tenant  string
	waiters list.List // of chan struct{}
}

func (q *fairQueue) getTenantCount() int { return q.rotation.Len() }

func (q *fairQueue) getLength(tenant string) int {
	if element := q.elementByTenant[tenant]; element != nil {
		return element.Value.(*tenantQueue).waiters.Len()
	}
	return 0
}

// push returns an element whose value is the channel on which admitNext signals.
func (q *fairQueue) push(tenant string) *list.Element {
	if q.elementByTenant[tenant] == nil {
		q.elementByTenant[tenant] = q.rotation.PushBack(&tenantQueue{tenant: tenant})
	}
	return q.elementByTenant[tenant].Value.(*tenantQueue).waiters.PushBack(make(chan struct{}, 1))
}

func (q *fairQueue) remove(tenant string, waiter *list.Element) {
	element := q.elementByTenant[tenant]
	queue := element.Value.(*tenantQueue)
	if queue.waiters.Remove(waiter); queue.waiters.Len() == 0 {
		q.rotation.Remove(element)
		delete(q.elementByTenant, tenant)
	}
}

func (q *fairQueue) admitNext() {
	queue := q.rotation.Front().Value.(*tenantQueue)
	q.rotation.MoveToBack(q.rotation.Front())
	waiter := queue.waiters.Front()
	q.remove(queue.tenant, waiter)
	waiter.Value.(chan struct{}) <- struct{}{}
}
