package repository

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/externalsort"
)

// A store can acknowledge a write that its readers do not find: a proxy answers in its place, or its volume changes.
// A backup therefore looks for its point as a restore would, before and after it writes the manifest.

// addPackSize records a pack in the format of listPackSizes.
func addPackSize(sizes *externalsort.Sorter, id objectID, size int64) error {
	return sizes.Add(id[:], binary.BigEndian.AppendUint64(nil, uint64(size)))
}

func parsePackSize(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded)) }

// listPackSizes returns the sizes of the listed packs by ID, in a table that lasts until sorter is closed.
func (r *Repository) listPackSizes(ctx context.Context, sorter *externalsort.Sorter) (*externalsort.Table, error) {
	if err := r.visitObjects(ctx, packDirectory, func(id objectID, stored object) error { return addPackSize(sorter, id, stored.Size) }); err != nil {
		return nil, err
	}
	return sorter.Finish(ctx)
}

// confirmPacks fails unless a listing has every pack of expectedSorter with its size.
func (r *Repository) confirmPacks(ctx context.Context, expectedSorter *externalsort.Sorter) error {
	expected, err := expectedSorter.Finish(ctx)
	if err != nil {
		return err
	}
	var listedSorter externalsort.Sorter
	defer listedSorter.Close()
	listed, err := r.listPackSizes(ctx, &listedSorter)
	if err != nil {
		return err
	}
	matcher := newKeyMatcher(listed)
	for key, size := range scanDistinctKeys(expected) { // A pack can be in several index objects.
		if sizes := matcher.findValues(key); len(sizes) == 0 || !bytes.Equal(sizes[0], size) {
			return cmp.Or(listed.Err(), fmt.Errorf("the repository does not list %s with its %d bytes; repeat the backup", objectID(key).getName(packDirectory), parsePackSize(size)))
		}
	}
	return expected.Err()
}

// confirmParts fails unless each of parts has its last byte.
func (r *Repository) confirmParts(ctx context.Context, parts []object) error {
	tasks, ctx := r.newTaskGroup(ctx)
	for _, part := range parts {
		tasks.Go(func() error { return r.readRange(ctx, part.Name, part.Size-1, make([]byte, 1)) })
	}
	return tasks.Wait()
}

// confirmKeys fails unless both copies of the key are still those of this repository.
func (r *Repository) confirmKeys(ctx context.Context) error {
	for _, name := range keyNames {
		if actual, err := r.readBytes(ctx, object{name, int64(len(r.keyObject))}); err != nil {
			return err
		} else if !bytes.Equal(actual, r.keyObject) {
			return fmt.Errorf("%s has changed during the backup, so the location now holds another repository", name)
		}
	}
	return nil
}

// confirmManifest fails unless the point with pointID is among the listed entries, and opens.
func (r *Repository) confirmManifest(ctx context.Context, entries []pointEntry, pointID string) error {
	index := slices.IndexFunc(entries, func(entry pointEntry) bool { return entry.id == pointID })
	if index < 0 {
		return fmt.Errorf("the repository does not list the new restore point %s; repeat the backup", pointID)
	}
	_, err := r.readPoint(ctx, entries[index])
	return err
}
