// Package saves decides when an application's save is complete. It has no I/O.
// Package readbase decides on what the save is based.
package saves

import "time"

// Delays are the times for which an entry must be unchanged before its change is committed.
type Delays struct {
	// SettleDelay applies to a file that is closed.
	SettleDelay time.Duration
	// RemovalDelay applies to a deletion, the move of a file and a change in a package, which may each be one step of a save.
	RemovalDelay time.Duration
	// OpenDocumentDelay applies to a file that an editor keeps open, and OpenFileTimeout to any other that is open for writing.
	OpenDocumentDelay, OpenFileTimeout time.Duration
}

// MinSettleDelay covers the granularity of the kernel's file timestamps, within which a write can go unnoticed.
const MinSettleDelay = 20 * time.Millisecond

// NewDefaultDelays returns the defaults. settleDelay depends on how precisely the caller learns of the end of a write.
func NewDefaultDelays(settleDelay time.Duration) Delays {
	return Delays{SettleDelay: settleDelay, RemovalDelay: 3 * time.Second, OpenDocumentDelay: 5 * time.Second, OpenFileTimeout: 10 * time.Minute}
}

// OpenFile describes a file that is open for writing.
type OpenFile struct {
	HasLockFile bool
	// IsEstablished means that the file has a revision, or is a database with a log or that log.
	IsEstablished bool
	// IsReadWrite is called only if the other fields do not decide, because it may be slow.
	IsReadWrite func() bool
}

// GetOpenDelay returns the delay of file. A saved document and a stalled render are both open and unchanged, but a render
// creates its output or opens it write-only. An editor has a lock file, or reads and writes an established file.
func (d Delays) GetOpenDelay(file OpenFile) time.Duration {
	if file.HasLockFile || file.IsEstablished && file.IsReadWrite() {
		return d.GetMinOpenDelay()
	}
	return d.OpenFileTimeout
}

// GetMinOpenDelay returns the smallest result of GetOpenDelay.
func (d Delays) GetMinOpenDelay() time.Duration { return min(d.OpenDocumentDelay, d.OpenFileTimeout) }
