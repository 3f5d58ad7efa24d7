// Package fairqueue orders the work of many tenants by deficit round robin, so that
// the backlog of one tenant delays each of the others by at most one turn.
package fairqueue

import (
	"container/list"
	"iter"
	"slices"
)

// Queue is first-in-first-out within a key. It is not safe for concurrent use.
type Queue[Key comparable, Value any] struct {
	quantum      int64
	elementByKey map[Key]*list.Element
	rotation     list.List // of non-empty *lane, in the order of their turns
	totalCost    int64
}

type lane[Key comparable, Value any] struct {
	key   Key
	items []item[Value]
	cost  int64
	// credit is negative after an item that cost more than the lane's share.
	credit int64
}

type item[Value any] struct {
	value Value
	cost  int64
}

// New returns a queue in which each key may spend quantum, which must be positive, per turn.
func New[Key comparable, Value any](quantum int64) *Queue[Key, Value] {
	return &Queue[Key, Value]{quantum: quantum, elementByKey: map[Key]*list.Element{}}
}

// GetKeyCount returns the number of keys that have a value.
func (q *Queue[Key, Value]) GetKeyCount() int { return q.rotation.Len() }

// GetTotalCost returns the cost of all values.
func (q *Queue[Key, Value]) GetTotalCost() int64 { return q.totalCost }

// GetCost returns the cost of the values of key.
func (q *Queue[Key, Value]) GetCost(key Key) int64 {
	if element := q.elementByKey[key]; element != nil {
		return element.Value.(*lane[Key, Value]).cost
	}
	return 0
}

// Push appends value to those of key.
func (q *Queue[Key, Value]) Push(key Key, value Value, cost int64) {
	element := q.elementByKey[key]
	if element == nil {
		element = q.rotation.PushBack(&lane[Key, Value]{key: key, credit: q.quantum})
		q.elementByKey[key] = element
	}
	target := element.Value.(*lane[Key, Value])
	target.items = append(target.items, item[Value]{value, cost})
	target.cost += cost
	q.totalCost += cost
}

// Peek returns the value that Pop would remove. q must not be empty.
func (q *Queue[Key, Value]) Peek() Value { return q.findNextLane().items[0].value }

// Pop removes and returns the next value. q must not be empty.
func (q *Queue[Key, Value]) Pop() Value {
	next := q.findNextLane()
	next.credit -= next.items[0].cost
	return q.removeItem(next, 0)
}

// PopEligible is Pop among the keys for which isEligible holds. The others lose their turn.
func (q *Queue[Key, Value]) PopEligible(isEligible func(Key) bool) (value Value, isFound bool) {
	if value, isFound = q.PeekEligible(isEligible); isFound {
		q.Pop()
	}
	return value, isFound
}

// PeekEligible returns the value that PopEligible would remove, and makes it the next one of Pop.
func (q *Queue[Key, Value]) PeekEligible(isEligible func(Key) bool) (value Value, isFound bool) {
	for skippedCount := 0; skippedCount < q.rotation.Len(); {
		front := q.rotation.Front()
		switch next := front.Value.(*lane[Key, Value]); {
		case !isEligible(next.key):
			skippedCount++
		case next.credit > 0:
			return next.items[0].value, true
		default:
			next.credit, skippedCount = next.credit+q.quantum, 0
		}
		q.rotation.MoveToBack(front)
	}
	return value, false
}

// Heads yields each key with its first value. The caller must not change q meanwhile.
func (q *Queue[Key, Value]) Heads() iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		for element := q.rotation.Front(); element != nil; element = element.Next() {
			if next := element.Value.(*lane[Key, Value]); !yield(next.key, next.items[0].value) {
				return
			}
		}
	}
}

// Remove removes the first value of key for which isMatch holds, and reports whether there was one.
func (q *Queue[Key, Value]) Remove(key Key, isMatch func(Value) bool) bool {
	element := q.elementByKey[key]
	if element == nil {
		return false
	}
	source := element.Value.(*lane[Key, Value])
	index := slices.IndexFunc(source.items, func(queued item[Value]) bool { return isMatch(queued.value) })
	if index >= 0 {
		q.removeItem(source, index)
	}
	return index >= 0
}

func (q *Queue[Key, Value]) findNextLane() *lane[Key, Value] {
	for {
		next := q.rotation.Front().Value.(*lane[Key, Value])
		if next.credit > 0 {
			return next
		}
		next.credit += q.quantum
		q.rotation.MoveToBack(q.rotation.Front())
	}
}

// removeItem takes time in proportion to index.
func (q *Queue[Key, Value]) removeItem(source *lane[Key, Value], index int) Value {
	removed := source.items[index]
	copy(source.items[1:], source.items[:index])
	source.items[0] = item[Value]{}
	source.items = source.items[1:]
	source.cost -= removed.cost
	q.totalCost -= removed.cost
	if len(source.items) == 0 {
		q.rotation.Remove(q.elementByKey[source.key])
		delete(q.elementByKey, source.key)
	}
	return removed.value
}
