// Package inbox carries events from other goroutines to the engine: scan requests, journal entries and the results of jobs.
// Posting never blocks. When its buffer is full, it drops entries and requests a read of the journal.
package inbox

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// maxBufferedChanges bounds the pushed journal changes in an inbox. Beyond it the engine reads the journal.
const maxBufferedChanges = 32768

// Inbox collects the events for an engine. Its methods are safe for concurrent use and never block.
type Inbox struct {
	wakeups chan struct{}

	mutex       sync.Mutex
	changes     scanner.Changes
	delivery    Delivery
	hints       Hints
	completions []func() // At most one per running job.
	// deliveredSeq is that of the last delivered entry. onNewEntry, if set, is called when it exceeds appliedSeq.
	deliveredSeq, appliedSeq api.Seq
	onNewEntry               func()
}

// Delivery is what the watch stream has reported since the last step.
type Delivery struct {
	Entries          []api.JournalEntry
	changeCount      int
	NeedsJournalRead bool
	IsReconnected    bool
}

// New returns an empty inbox.
func New() *Inbox { return &Inbox{wakeups: make(chan struct{}, 1)} }

// Wakeups delivers a value after each event.
func (i *Inbox) Wakeups() <-chan struct{} { return i.wakeups }

// Wake makes the owner run a step.
func (i *Inbox) Wake() { wait.SendSignal(i.wakeups) }

func (i *Inbox) postEvent(record func()) {
	i.mutex.Lock()
	record()
	i.mutex.Unlock()
	i.Wake()
}

// RequestScan reports that the entry at path, or with isRecursive anything beneath it, may have changed.
func (i *Inbox) RequestScan(path string, isRecursive bool) {
	i.postEvent(func() { i.changes.AddPath(path, isRecursive) })
}

// ScanRequester is the part of Inbox that most components use.
type ScanRequester interface {
	RequestScan(path string, isRecursive bool)
}

// DeliverEntries passes entries from the watch stream. Repeated and missing entries are harmless.
func (i *Inbox) DeliverEntries(entries []api.JournalEntry) {
	i.postEvent(func() {
		defer i.reportNewEntry()
		for _, entry := range entries {
			i.deliveredSeq = entry.Seq
			i.hints.recordEntry(entry)
			if i.delivery.changeCount += 1 + len(entry.Changes); i.delivery.changeCount > maxBufferedChanges {
				i.delivery.NeedsJournalRead = true
				return
			}
			i.delivery.Entries = append(i.delivery.Entries, entry)
		}
	})
}

// WatchEntries arranges one call of onNewEntry, as soon as an entry after appliedSeq has been delivered. Nil withdraws it.
func (i *Inbox) WatchEntries(appliedSeq api.Seq, onNewEntry func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.appliedSeq, i.onNewEntry = appliedSeq, onNewEntry
	i.reportNewEntry()
}

func (i *Inbox) reportNewEntry() {
	if i.onNewEntry != nil && i.deliveredSeq > i.appliedSeq {
		i.onNewEntry()
		i.onNewEntry = nil
	}
}

// ReportReconnection makes the engine read the journal and retry failed transfers at once.
func (i *Inbox) ReportReconnection() {
	i.postEvent(func() { i.delivery.NeedsJournalRead, i.delivery.IsReconnected = true, true })
}

// HasChanges reports whether a scan is requested.
func (i *Inbox) HasChanges() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return !i.changes.IsEmpty()
}

// takeField returns the value of a field of inbox and resets it.
func takeField[Value any](inbox *Inbox, field *Value) (value Value) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	value, *field = *field, value
	return value
}

// TakeChanges returns and clears the requested scans.
func (i *Inbox) TakeChanges() scanner.Changes { return takeField(i, &i.changes) }

// TakeDelivery returns and clears what the watch stream has reported.
func (i *Inbox) TakeDelivery() Delivery { return takeField(i, &i.delivery) }

// AwaitEntries returns and clears the delivered entries. If the stream has kept up with appliedSeq, it first waits
// at most timeout for the entry with seq. No other call of WatchEntries may be in effect.
func (i *Inbox) AwaitEntries(appliedSeq, seq api.Seq, timeout time.Duration) []api.JournalEntry {
	i.mutex.Lock()
	isCurrent := i.deliveredSeq >= max(1, appliedSeq)
	i.mutex.Unlock()
	if isCurrent && timeout > 0 {
		delivered := make(chan struct{})
		i.WatchEntries(seq-1, func() { close(delivered) })
		select {
		case <-delivered:
		case <-time.After(timeout):
		}
		i.WatchEntries(0, nil)
	}
	return takeField(i, &i.delivery.Entries)
}

// TakeCompletions returns and clears the completions of the finished jobs.
func (i *Inbox) TakeCompletions() []func() { return takeField(i, &i.completions) }

// JobRunner runs work in a job, and then complete in a step of the engine.
type JobRunner func(work, complete func())

// NewJobRunner returns a runner whose jobs start through StartJob and complete through TakeCompletions.
func (i *Inbox) NewJobRunner(startJob func(job func())) JobRunner {
	return func(work, complete func()) {
		startJob(func() {
			work()
			i.postEvent(func() { i.completions = append(i.completions, complete) })
		})
	}
}

// RequestNodeScan rescans the places where node is, and where it is to go.
func (i *Inbox) RequestNodeScan(node *tree.Node) {
	for _, entry := range [...]*tree.Entry{node.Local, node.Remote} {
		if entry != nil && entry.Parent.Local != nil {
			i.RequestScan(entry.GetPath(tree.Local), true)
		}
	}
}
