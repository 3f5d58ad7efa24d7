package pebbleengine

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// view adapts a Pebble snapshot or indexed batch to state.View.
type view struct {
	engine *Engine
	source pebble.Reader // nil if the engine had failed, and after Close
	// idleIterator is reused because opening an iterator costs more than a seek.
	idleIterator *pebble.Iterator
	err          error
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

func (v *view) Get(key []byte) ([]byte, bool) {
	if v.Err() != nil {
		return nil, false
	}
	value, closer, err := v.source.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			v.recordError(err)
		}
		return nil, false
	}
	value = bytes.Clone(value)
	v.recordError(closer.Close())
	return value, true
}

func (v *view) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return v.scan(lower, upper, (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

func (v *view) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return v.scan(lower, upper, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (v *view) scan(lower, upper []byte, start, advance func(*pebble.Iterator) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if v.Err() != nil || isEmptyRange(lower, upper) {
			return
		}
		iterator, err := v.takeIterator(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			v.recordError(err)
			return
		}
		defer v.releaseIterator(iterator)
		for isValid := start(iterator); isValid; isValid = advance(iterator) {
			value, err := iterator.ValueAndErr()
			v.recordError(err)
			if v.Err() != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

func isEmptyRange(lower, upper []byte) bool { return upper != nil && bytes.Compare(lower, upper) >= 0 }

func (v *view) takeIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	iterator := v.idleIterator
	if iterator == nil {
		return v.source.NewIter(options)
	}
	v.idleIterator = nil
	iterator.SetOptions(options) // also makes the batch's later writes visible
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
	if v.source == nil {
		return
	}
	v.closeIdleIterator()
	v.recordError(v.source.Close())
	v.source, v.err = nil, errClosed
	v.engine.users.Done()
}

// batch adapts a Pebble indexed batch to state.Batch.
type batch struct {
	view
	writes *pebble.Batch
}

func (b *batch) Set(key, value []byte) {
	if b.Err() == nil {
		b.recordError(b.writes.Set(key, value, nil))
	}
}

func (b *batch) Delete(key []byte) {
	if b.Err() == nil {
		b.recordError(b.writes.Delete(key, nil))
	}
}

func (b *batch) DeleteRange(lower, upper []byte) {
	if b.Err() == nil && !isEmptyRange(lower, upper) {
		b.recordError(b.writes.DeleteRange(lower, upper, nil))
	}
}

func (b *batch) Commit() error {
	b.closeIdleIterator()
	if b.Err() == nil {
		b.recordError(b.writes.Commit(pebble.NoSync))
	}
	return b.Err()
}
