package pebbleengine

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/memtable"
)

// view implements state.View over snapshots of the memtables and of Pebble.
type view struct {
	engine    *Engine
	memtables memtable.Stack
	// pointIterator is the snapshot of Pebble. It is nil if the engine had failed, and after Close.
	pointIterator *pebble.Iterator
	// idleIterator is reused because opening an iterator costs more than a seek.
	idleIterator *pebble.Iterator
	err          error
	// snapshot is set in a long view, which replaces its iterators after renewalTime.
	snapshot    *pebble.Snapshot
	renewalTime time.Time
}

// open appends the engine's memtables to v.memtables.
func (v *view) open(engine *Engine) {
	if v.err = engine.acquire(); v.err != nil {
		return
	}
	v.engine = engine
	v.openSources()
}

// openSources releases the acquired engine if it fails.
func (v *view) openSources() {
	engine := v.engine
	// Under the mutex, stored holds exactly the writes that precede the memtables.
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for _, table := range engine.memtables {
		v.memtables = append(v.memtables, table.NewSnapshot())
	}
	var stored pebble.Reader = engine.database
	if engine.beforeFlush != nil {
		stored = engine.beforeFlush
	}
	// Most lookups are for absent keys, and DB.Get ignores the Bloom filters of the last level.
	if v.pointIterator, v.err = stored.NewIter(&pebble.IterOptions{UseL6Filters: engine.canCacheLastLevelFilters()}); v.err != nil {
		engine.users.Done()
	}
}

func (v *view) Err() error {
	if v.err == nil {
		v.err = v.engine.getFailure()
	}
	return v.err
}

func (v *view) recordError(err error) {
	if err != nil {
		v.engine.fail(err)
	}
}

// ReportCorruption serves kv.ReportCorruption.
func (v *view) ReportCorruption(err error) { v.recordError(errors.Join(ErrCorrupt, err)) }

func (v *view) Get(key []byte) ([]byte, bool) {
	if v.Err() != nil {
		return nil, false
	}
	buffered, presence := v.memtables.Get(key)
	if presence == memtable.Present || presence == memtable.Deleted {
		return bytes.Clone(buffered), presence == memtable.Present
	}
	if !v.pointIterator.SeekPrefixGE(key) {
		v.recordError(v.pointIterator.Error())
		return bytes.Clone(buffered), presence == memtable.Merged && v.Err() == nil
	}
	value, err := v.pointIterator.ValueAndErr()
	v.recordError(err)
	if presence == memtable.Merged {
		return kv.AddCounters(value, buffered), err == nil
	}
	return bytes.Clone(value), err == nil
}

func (v *view) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return v.stopAtError(slices.Clone(v.memtables).Scan(lower, upper, v.scanPebble(lower, upper, false)))
}

func (v *view) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return v.stopAtError(slices.Clone(v.memtables).ScanReverse(lower, upper, v.scanPebble(lower, upper, true)))
}

func (v *view) scanPebble(lower, upper []byte, isReverse bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		bounds := pebble.IterOptions{LowerBound: lower, UpperBound: upper}
		for v.Err() == nil && !isEmptyRange(bounds.LowerBound, bounds.UpperBound) {
			lastKey := v.scanUntilRenewal(&bounds, isReverse, yield)
			switch {
			case lastKey == nil:
				return
			case isReverse:
				bounds.UpperBound = lastKey
			default:
				bounds.LowerBound = append(lastKey, 0)
			}
		}
	}
}

// keysPerRenewalCheck spreads the cost of reading the clock.
const keysPerRenewalCheck = 256

// scanUntilRenewal returns the last yielded key if the scan must continue with a new iterator.
func (v *view) scanUntilRenewal(bounds *pebble.IterOptions, isReverse bool, yield func(key, value []byte) bool) (lastKey []byte) {
	iterator, err := v.takeIterator(bounds)
	if err != nil {
		v.recordError(err)
		return nil
	}
	defer v.releaseIterator(iterator)
	start, advance := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if isReverse {
		start, advance = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for isValid, keyCount := start(iterator), 1; isValid; isValid, keyCount = advance(iterator), keyCount+1 {
		value, err := iterator.ValueAndErr()
		v.recordError(err)
		if v.Err() != nil || !yield(iterator.Key(), value) {
			break
		}
		if keyCount%keysPerRenewalCheck == 0 && v.isRenewalDue() {
			return append([]byte{}, iterator.Key()...)
		}
	}
	return nil
}

// stopAtError ends a scan whose Pebble part has failed, which would otherwise continue with the memtables' keys.
func (v *view) stopAtError(pairs iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pairs(func(key, value []byte) bool { return v.Err() == nil && yield(key, value) })
	}
}

func isEmptyRange(lower, upper []byte) bool { return upper != nil && bytes.Compare(lower, upper) >= 0 }

func (v *view) takeIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if v.isRenewalDue() {
		if err := v.renewIterators(); err != nil {
			return nil, err
		}
	}
	iterator := v.idleIterator
	if iterator == nil {
		return v.pointIterator.Clone(pebble.CloneOptions{IterOptions: options})
	}
	v.idleIterator = nil
	iterator.SetBounds(options.LowerBound, options.UpperBound)
	return iterator, nil
}

func (v *view) releaseIterator(iterator *pebble.Iterator) {
	v.recordError(iterator.Error())
	v.closeIdleIterator()
	v.idleIterator = iterator
}

func (v *view) closeIdleIterator() {
	if v.idleIterator != nil {
		v.recordError(v.idleIterator.Close())
		v.idleIterator = nil
	}
}

func (v *view) Close() {
	if v.pointIterator == nil {
		return
	}
	v.closeIdleIterator()
	v.recordError(v.pointIterator.Close())
	if v.snapshot != nil {
		v.recordError(v.snapshot.Close())
	}
	v.pointIterator, v.err = nil, errClosed
	v.engine.users.Done()
}

var writeTables = sync.Pool{New: func() any { return memtable.NewBatch() }}

// batch implements state.Batch. It reads its own writes over the state at its creation.
type batch struct {
	// view.memtables starts with a snapshot of writes.
	view
	writes *memtable.Table // Nil after Close.
}

func openBatch(engine *Engine) *batch {
	created := &batch{writes: writeTables.Get().(*memtable.Table)}
	created.memtables = make(memtable.Stack, 1, 3)
	created.open(engine)
	return created
}

func (b *batch) refreshView() *view {
	b.memtables[0] = b.writes.NewSnapshot()
	return &b.view
}

func (b *batch) Get(key []byte) ([]byte, bool) { return b.refreshView().Get(key) }

func (b *batch) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return b.refreshView().Scan(lower, upper)
}

func (b *batch) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return b.refreshView().ScanReverse(lower, upper)
}

func (b *batch) Set(key, value []byte) { b.writes.Set(key, value) }

func (b *batch) Merge(key, operand []byte) { b.writes.Merge(key, operand) }

func (b *batch) Delete(key []byte) { b.writes.Delete(key) }

func (b *batch) DeleteRange(lower, upper []byte) { b.writes.DeleteRange(lower, upper) }

func (b *batch) Commit() error {
	if b.Err() == nil {
		b.engine.commitWrites(b.writes)
	}
	return b.Err()
}

func (b *batch) Close() {
	b.view.Close()
	if b.writes != nil {
		b.writes.Reset()
		writeTables.Put(b.writes)
		b.writes = nil
	}
}
