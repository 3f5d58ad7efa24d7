package pebbleengine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/internal/raft/state"
)

// iteratorLifetime is the time after which a scan of a long view releases the tables that compactions have replaced.
const iteratorLifetime = time.Second

// NewLongView implements state.Engine. An iterator keeps every table of the database on
// the disk, while a Pebble snapshot keeps only the values that are overwritten.
func (e *Engine) NewLongView() state.View {
	created := &view{}
	if created.err = e.acquire(); created.err != nil {
		return created
	}
	e.ingestMutex.Lock() // No memtable is partly flushed.
	defer e.ingestMutex.Unlock()
	created.engine, created.snapshot = e, e.database.NewSnapshot()
	if created.openSources(); created.err != nil {
		_ = created.snapshot.Close() // It never fails.
	}
	return created
}

func (v *view) isRenewalDue() bool { return v.snapshot != nil && time.Now().After(v.renewalTime) }

// renewIterators moves a long view to the current tables.
func (v *view) renewIterators() error {
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{})
	if err == nil {
		v.closeIdleIterator()
		err = v.pointIterator.Close()
		v.pointIterator, v.renewalTime = iterator, time.Now().Add(iteratorLifetime)
	}
	return err
}
