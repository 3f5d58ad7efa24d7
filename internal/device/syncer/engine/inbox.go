package engine

import (
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// maxBufferedChanges bounds the pushed journal changes in an inbox. Beyond it the engine reads the journal.
const maxBufferedChanges = 32768

// Inbox collects the events for an engine. Its methods are safe for concurrent use and never block.
type Inbox struct {
	wakeups chan struct{}

	mutex       sync.Mutex
	changes     scanner.Changes
	delivery    delivery
	completions []func() // At most one per running job.
	// deliveredSeq is that of the last delivered entry. onNewEntry, if set, is called when it exceeds appliedSeq.
	deliveredSeq, appliedSeq api.Seq
	onNewEntry               func()
}

// delivery is what the watch stream has reported since the last step.
type delivery struct {
	entries          []api.JournalEntry
	changeCount      int
	needsJournalRead bool
	isReconnected    bool
}

// NewInbox returns an empty inbox.
func NewInbox() *Inbox { return &Inbox{wakeups: make(chan struct{}, 1)} }

// Wakeups delivers a value after each event.
func (i *Inbox) Wakeups() <-chan struct{} { return i.wakeups }

func (i *Inbox) postEvent(record func()) {
	i.mutex.Lock()
	record()
	i.mutex.Unlock()
	wait.SendSignal(i.wakeups)
}

// RequestScan reports that the entry at path, or with isRecursive anything beneath it, may have changed.
func (i *Inbox) RequestScan(path string, isRecursive bool) {
	i.postEvent(func() { i.changes.AddPath(path, isRecursive) })
}

// DeliverEntries passes entries from the watch stream. Repeated and missing entries are harmless.
func (i *Inbox) DeliverEntries(entries []api.JournalEntry) {
	i.postEvent(func() {
		defer i.reportNewEntry()
		for _, entry := range entries {
			i.deliveredSeq = entry.Seq
			if i.delivery.changeCount += 1 + len(entry.Changes); i.delivery.changeCount > maxBufferedChanges {
				i.delivery.needsJournalRead = true
				return
			}
			i.delivery.entries = append(i.delivery.entries, entry)
		}
	})
}

// watchEntries arranges one call of onNewEntry, as soon as an entry after appliedSeq has been delivered. Nil withdraws it.
func (i *Inbox) watchEntries(appliedSeq api.Seq, onNewEntry func()) {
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
	i.postEvent(func() { i.delivery.needsJournalRead, i.delivery.isReconnected = true, true })
}

func (i *Inbox) hasChanges() bool {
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

func (i *Inbox) takeChanges() scanner.Changes { return takeField(i, &i.changes) }
func (i *Inbox) takeDelivery() delivery       { return takeField(i, &i.delivery) }
func (i *Inbox) takeCompletions() []func()    { return takeField(i, &i.completions) }
