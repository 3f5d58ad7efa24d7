// Package masschange decides when destructive changes are so many that a user
// must confirm them, as after an accidental deletion or ransomware. It has no I/O or clock.
package masschange

import "time"

const (
	// DefaultMaxCount is the number of files that may change without confirmation.
	DefaultMaxCount = 500
	// Window is how long committed changes count, so that a slow process reaches the limits too.
	Window = 10 * time.Minute
	// MinHeldBytes is the size from which a change to most bytes is held.
	MinHeldBytes = 64 << 20
	// A change to most files is held from this fraction of Guard.MaxCount.
	majorityDivisor = 10
)

// Totals describes a set of files.
type Totals struct {
	FileCount int
	Bytes     int64
}

// Guard counts one kind of change. Key identifies a file, which counts once however often it changes.
type Guard[Key comparable] struct {
	// Alarm, if set, holds every pending change while it is raised.
	Alarm    *Alarm
	maxCount int
	// heldCount is the largest number of pending changes during the current hold, or 0.
	heldCount          *int
	pending, committed changeSet[Key]
	windowStartTime    time.Time
}

type changeSet[Key comparable] struct {
	sizes map[Key]int64
	bytes int64
}

func (s *changeSet[Key]) addChange(key Key, size int64) {
	if s.sizes == nil {
		s.sizes = map[Key]int64{}
	}
	s.bytes += size - s.sizes[key]
	s.sizes[key] = size
}

func (s *changeSet[Key]) removeChange(key Key) {
	s.bytes -= s.sizes[key]
	delete(s.sizes, key)
}

// NewGuard returns a guard that allows maxCount changes. The caller stores *heldCount, so that a hold survives a restart.
func NewGuard[Key comparable](maxCount int, heldCount *int) *Guard[Key] {
	return &Guard[Key]{maxCount: maxCount, heldCount: heldCount}
}

// AddPending records an uncommitted change. size is 0 if the limit on bytes does not apply.
func (g *Guard[Key]) AddPending(key Key, size int64) {
	g.committed.removeChange(key)
	g.pending.addChange(key, size)
}

// RemovePending records that the change of key, if any, was committed or undone at now.
func (g *Guard[Key]) RemovePending(key Key, isCommitted bool, now time.Time) {
	if size, isPending := g.pending.sizes[key]; isPending && isCommitted {
		if g.expireWindow(now); len(g.committed.sizes) == 0 {
			g.windowStartTime = now
		}
		g.committed.addChange(key, size)
	}
	g.pending.removeChange(key)
}

func (g *Guard[Key]) expireWindow(now time.Time) {
	if now.Sub(g.windowStartTime).Abs() > Window {
		g.committed = changeSet[Key]{}
	}
}

// IsPending reports whether key has an uncommitted change.
func (g *Guard[Key]) IsPending(key Key) bool {
	_, isPending := g.pending.sizes[key]
	return isPending
}

// CountPending returns the number of uncommitted changes.
func (g *Guard[Key]) CountPending() int { return len(g.pending.sizes) }

// GetCommitted returns the totals of the committed changes that still count.
func (g *Guard[Key]) GetCommitted() Totals { return Totals{len(g.committed.sizes), g.committed.bytes} }

// Reset forgets all changes and ends the hold, after the user has decided.
func (g *Guard[Key]) Reset() {
	g.pending, g.committed, *g.heldCount = changeSet[Key]{}, changeSet[Key]{}, 0
}

// CountHeld returns the number of pending changes if they need confirmation, or else 0. A hold lasts until
// Reset, or until half of its changes are undone. getTotals, which describes all files, is called only if needed.
func (g *Guard[Key]) CountHeld(now time.Time, getTotals func() Totals) int {
	g.expireWindow(now)
	pendingCount := g.CountPending()
	count, bytes := pendingCount+len(g.committed.sizes), g.pending.bytes+g.committed.bytes
	switch {
	case *g.heldCount > 0 && 2*pendingCount > *g.heldCount:
		*g.heldCount = max(*g.heldCount, pendingCount)
	case pendingCount > 0 && (g.Alarm != nil && g.Alarm.IsAlarmed() || count > g.maxCount ||
		count >= g.maxCount/majorityDivisor && 2*count > getTotals().FileCount ||
		bytes >= MinHeldBytes && 2*bytes > getTotals().Bytes):
		*g.heldCount = pendingCount
	default:
		*g.heldCount = 0
		return 0
	}
	return pendingCount
}
