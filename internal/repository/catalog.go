package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// targetIndexBytes bounds the index entries that an interrupted backup leaves to be read from trailers.
const targetIndexBytes = 4 << 20

// The start of a hash selects its partition. Blocks are sorted by the second half, so that consecutive ones are on different disks.
const keyRotation = block.HashSize / 2

func makeBlockKey(ref block.Ref) []byte {
	rotated := block.Ref{Size: ref.Size}
	copy(rotated.Hash[copy(rotated.Hash[:], ref.Hash[keyRotation:]):], ref.Hash[:])
	return rotated.AppendPacked(make([]byte, 0, block.PackedRefSize))
}

func parseBlockKey(key []byte) block.Ref { return block.UnpackRef(makeBlockKey(block.UnpackRef(key))) }

// packState says how a pack was found.
type packState int

const (
	// packIndexed is in an index object, and is listed with that size.
	packIndexed packState = iota
	// packUnindexed was read from its trailer, after an interrupted backup or the loss of an index object.
	packUnindexed
	// packResized is in an index object, and is listed with another size. Some of its blocks may be readable.
	packResized
)

// scanPacks calls visit, concurrently, for each pack that exists and whose blocks are known. It adds the damaged objects that it meets to damage.
func (r *Repository) scanPacks(ctx context.Context, damage *damageSet, visit func(pack, packState) error) error {
	// An index object follows its packs, so this order sees every indexed pack during a concurrent backup too.
	indexObjects, err := r.listObjects(ctx, indexDirectory)
	if err != nil {
		return err
	}
	var listedSorter, indexedSorter externalsort.Sorter
	defer listedSorter.Close()
	defer indexedSorter.Close()
	listed, err := r.listPackSizes(ctx, &listedSorter)
	if err != nil {
		return err
	}
	visitIndexed := func(entry pack) error {
		encodedSize, isListed := listed.Get(entry.id[:])
		if !isListed {
			damage.add(&DamageError{entry.getName(), objectstore.ErrUnreadable})
			return listed.Err()
		}
		state := packIndexed
		if size := parsePackSize(encodedSize); size == objectstore.UnknownSize {
			state = packResized
			damage.add(&DamageError{entry.getName(), objectstore.ErrReadFailed})
		} else if size != entry.getSize() {
			state = packResized
			damage.add(&DamageError{entry.getName(), fmt.Errorf("it has %d bytes, expected %d", size, entry.getSize())})
		}
		return errors.Join(indexedSorter.Add(entry.id[:], nil), visit(entry, state))
	}
	tasks, taskContext := r.newTaskGroup(ctx)
	for _, stored := range indexObjects {
		tasks.Go(func() error { return damage.absorb(r.visitIndex(taskContext, stored, visitIndexed)) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	indexed, err := indexedSorter.Finish(ctx)
	if err != nil {
		return err
	}
	tasks, taskContext = r.newTaskGroup(ctx)
	matcher := newKeyMatcher(indexed)
	for key, value := range listed.Scan(nil, nil) {
		if id, size := objectID(key), parsePackSize(value); len(matcher.findValues(key)) == 0 && taskContext.Err() == nil {
			tasks.Go(func() error {
				found, err := r.readTrailer(taskContext, id, size)
				if err != nil {
					return damage.absorb(err)
				}
				return visit(found, packUnindexed)
			})
		}
	}
	return cmp.Or(tasks.Wait(), listed.Err(), indexed.Err(), ctx.Err())
}

func (r *Repository) newTaskGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(r.ParallelCount)
	return tasks, ctx
}

func (r *Repository) visitIndex(ctx context.Context, stored object, visit func(pack) error) error {
	index, err := r.readObject(ctx, stored)
	if err != nil {
		return err
	}
	packs, err := decodeIndex(index)
	if err != nil {
		return &DamageError{stored.Name, err}
	}
	for _, entry := range packs {
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

func addLocation(locations *externalsort.Sorter, ref block.Ref, source location) error {
	return locations.Add(makeBlockKey(ref), source.appendPacked(nil))
}

func addPackLocations(locations *externalsort.Sorter, stored pack) error {
	for ref, source := range stored.iterateBlocks() {
		if err := addLocation(locations, ref, source); err != nil {
			return err
		}
	}
	return nil
}

// keyMatcher looks up ascending keys in one pass over a table. The caller checks the table's Err afterwards.
type keyMatcher struct {
	cursor  *externalsort.Cursor
	hasPair bool
}

func newKeyMatcher(table *externalsort.Table) *keyMatcher {
	cursor := table.NewCursor()
	return &keyMatcher{cursor, cursor.Next()}
}

// findValues requires a key above that of the previous call.
func (m *keyMatcher) findValues(key []byte) (values [][]byte) {
	for ; m.hasPair && bytes.Compare(m.cursor.Key(), key) <= 0; m.hasPair = m.cursor.Next() {
		if bytes.Equal(m.cursor.Key(), key) {
			values = append(values, slices.Clone(m.cursor.Value()))
		}
	}
	return values
}

// scanDistinctKeys yields the first pair of each key, as findValues requires. The caller checks the table's Err afterwards.
func scanDistinctKeys(table *externalsort.Table) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var previousKey []byte
		for key, value := range table.Scan(nil, nil) {
			if bytes.Equal(key, previousKey) {
				continue
			}
			previousKey = append(previousKey[:0], key...)
			if !yield(key, value) {
				return
			}
		}
	}
}

// joinBlocks calls visit once for each distinct block in references, with its packed locations.
func joinBlocks(ctx context.Context, references, locations *externalsort.Table, visit func(ref block.Ref, packedLocations [][]byte) error) error {
	matcher := newKeyMatcher(locations)
	for key := range scanDistinctKeys(references) {
		found := matcher.findValues(key)
		if err := cmp.Or(locations.Err(), ctx.Err()); err != nil {
			return err
		}
		if err := visit(parseBlockKey(key), found); err != nil {
			return err
		}
	}
	return references.Err()
}

// indexWriter collects the entries of packs that are stored. It is safe for concurrent use.
type indexWriter struct {
	repository *Repository
	mutex      sync.Mutex
	entries    []byte
}

func (w *indexWriter) addPack(ctx context.Context, stored pack) error {
	w.mutex.Lock()
	w.entries = stored.appendIndexEntry(w.entries)
	w.mutex.Unlock()
	return w.flush(ctx, targetIndexBytes)
}

// flush writes an index object if the entries have at least minSize bytes.
func (w *indexWriter) flush(ctx context.Context, minSize int) (err error) {
	var entries []byte
	w.mutex.Lock()
	if len(w.entries) >= minSize {
		entries, w.entries = w.entries, nil
	}
	w.mutex.Unlock()
	if len(entries) > 0 {
		_, err = w.repository.putObject(ctx, newObjectID().getName(indexDirectory), entries)
	}
	return err
}
