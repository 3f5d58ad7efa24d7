package shard

import (
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// splitCreditLifetime bounds the time for which commands wait for a chunk that is slow or lost.
const splitCreditLifetime = 500 * time.Millisecond

// splitThrottle keeps the range of a split from changing faster than it is copied. Its zero value throttles nothing.
type splitThrottle struct {
	child *journalpb.ChildRecord
	// credit is in the unit of journal.EstimateCost. A large command makes it negative.
	credit     int
	expiryTime time.Time
}

func (t *splitThrottle) isActive(now time.Time) bool {
	return t.child != nil && now.Before(t.expiryTime)
}

func (t *splitThrottle) appliesTo(namespace uint64, now time.Time) bool {
	return t.isActive(now) && namespace > auditQueue && t.child.ContainsID(namespace)
}

func (t *splitThrottle) hasCredit(namespace uint64, now time.Time) bool {
	return t.credit > 0 || !t.appliesTo(namespace, now)
}

func (t *splitThrottle) chargeCommand(command pendingCommand, now time.Time) {
	if t.appliesTo(command.namespace, now) {
		t.credit -= command.cost
	}
}

// addCredit keeps a debt, but no unused credit. A nil child ends the throttling.
func (t *splitThrottle) addCredit(child *journalpb.ChildRecord, credit int, now time.Time) {
	if t.isActive(now) {
		credit += min(t.credit, 0)
	}
	*t = splitThrottle{child: child, credit: credit, expiryTime: now.Add(splitCreditLifetime)}
}
