package index

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

// mergeWidth runs of equal size are merged. A larger value writes less, and a lookup probes more filters.
const mergeWidth = 4

type frozenState struct {
	memtable memtable
	checkpoint
}

func (x *Index) requestFlushLocked() {
	if len(x.memtable.log) >= x.options.MemtableLength || x.unflushedBytes >= maxUnflushedBytes {
		wait.SendSignal(x.flushRequests)
	}
}

// GetFlushRequests returns a channel that has a value when a Flush is due.
func (x *Index) GetFlushRequests() <-chan struct{} { return x.flushRequests }

// Flush makes every earlier change durable. After a failure the changes stay in memory.
func (x *Index) Flush() error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	if err := x.writeFrozen(); err != nil {
		return err
	}
	x.freezeMemtable()
	if err := x.writeFrozen(); err != nil {
		return err
	}
	return x.saveManifest()
}

func (x *Index) freezeMemtable() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !x.isDirty && x.totals.Trashed.BlockCount == 0 {
		return
	}
	x.frozen = &frozenState{memtable: x.memtable, checkpoint: checkpoint{segments: make([]segmentRow, 0, len(x.segments))}}
	for id := range x.partitions {
		if stored := x.partitions[id].stored; stored.BlockCount > 0 {
			x.frozen.partitions = append(x.frozen.partitions, partitionRow{uint32(id), stored})
		}
		if totals := &x.partitions[id]; totals.hasTrash() {
			x.frozen.held = append(x.frozen.held, partitionRow{uint32(id), totals.held})
		}
	}
	if x.options.GetClock != nil {
		x.frozen.clock = x.options.GetClock()
	}
	for id, state := range x.segments {
		x.frozen.segments = append(x.frozen.segments, segmentRow{id, state})
	}
	x.memtable, x.isDirty, x.unflushedBytes = memtable{}, false, 0
	select {
	case <-x.flushRequests:
	default:
	}
}

// writeFrozen runs under flushMutex, without which frozen does not change.
func (x *Index) writeFrozen() error {
	if err := x.GetError(); err != nil || x.frozen == nil {
		return err
	}
	var added []*run
	if sorted := sortLog(x.frozen.memtable.log, MakeRange(0, math.MaxUint64)); len(sorted) > 0 {
		written, err := x.createRun(len(sorted), func(add func(*Entry) error) (err error) {
			for position := 0; position < len(sorted) && err == nil; position++ {
				err = add(&sorted[position])
			}
			return err
		})
		if err != nil {
			return err
		}
		added = append(added, written)
	}
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.flushed, x.isManifestStale = x.frozen.checkpoint, true
	x.runs, x.frozen = append(added, x.runs...), nil
	x.flushCount++
	return nil
}

// checkSpace refuses a run that would take more than half of the free space, which compaction needs.
func (x *Index) checkSpace(entryCount int64) error {
	size := uint64(runHeader{EntryCount: entryCount, FilterSize: int64(getFilterSize(int(entryCount)))}.getFileSize())
	if usage, err := x.options.FS.GetDiskUsage(x.options.RunDirectory); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < 2*size {
		return fmt.Errorf("a run of %d bytes needs twice as much free space, and %s has %d", size, x.options.RunDirectory, usage.AvailBytes)
	}
	return nil
}

func (x *Index) createRun(maxEntryCount int, produce func(add func(*Entry) error) error) (*run, error) {
	filesystem, directory := x.options.FS, x.options.RunDirectory
	if err := errors.Join(filesystem.MkdirAll(directory, 0o700), x.checkSpace(int64(maxEntryCount))); err != nil {
		return nil, err
	}
	written, err := writeRun(filesystem, directory, maxEntryCount, produce)
	if err != nil {
		return nil, err
	}
	written.referenceCount.Store(1)
	x.writtenBytes.Add(written.getFileSize())
	return written, nil
}

func countEntries(runs []*run) (entryCount int64) {
	for _, listed := range runs {
		entryCount += listed.EntryCount
	}
	return entryCount
}

// selectRuns returns the runs up to the oldest one that the newer ones together outweigh
// mergeWidth-1 times. The sizes then grow geometrically, so the number of runs is logarithmic.
// It returns all runs once most of their entries are superseded.
func selectRuns(runs []*run, storedCount int64) []*run {
	if len(runs) > 1 && countEntries(runs) > 2*storedCount {
		return runs
	}
	for last := len(runs) - 1; last > 0; last-- {
		if countEntries(runs[:last]) >= (mergeWidth-1)*runs[last].EntryCount {
			return runs[:last+1]
		}
	}
	return nil
}

// Merge joins runs until few remain, as far as the free space allows. Lookups, changes and flushes continue meanwhile.
func (x *Index) Merge(ctx context.Context) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	for {
		x.mutex.Lock()
		runs, storedCount := x.runs, x.totals.Stored.BlockCount
		x.mutex.Unlock()
		inputs := selectRuns(runs, storedCount)
		for len(inputs) > 0 && x.checkSpace(countEntries(inputs)) != nil {
			inputs = selectRuns(inputs[:len(inputs)-1], storedCount)
		}
		if len(inputs) == 0 {
			return nil
		}
		merged, err := x.mergeRuns(ctx, inputs, inputs[len(inputs)-1] == runs[len(runs)-1])
		if err != nil {
			return x.noteError(err)
		}
		x.replaceRuns(inputs, merged)
		if err := x.saveManifest(); err != nil {
			return err
		}
	}
}

// mergeRuns drops the entries of absent blocks if no older run exists.
func (x *Index) mergeRuns(ctx context.Context, inputs []*run, includesOldest bool) (*run, error) {
	bounds := MakeRange(0, math.MaxUint64)
	var cursors []*cursor
	for _, input := range inputs {
		cursors = append(cursors, newRunCursor(input, bounds))
	}
	return x.createRun(int(countEntries(inputs)), func(add func(*Entry) error) (addError error) {
		readError := mergeCursors(cursors, bounds, func(listed *Entry) bool {
			if addError = ctx.Err(); addError == nil && (listed.Size != 0 || !includesOldest) {
				addError = add(listed)
			}
			return addError == nil
		})
		return errors.Join(readError, addError)
	})
}

func (x *Index) replaceRuns(inputs []*run, merged *run) {
	defer releaseRuns(inputs)
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	first := slices.Index(x.runs, inputs[0])
	x.runs, x.isManifestStale = slices.Concat(x.runs[:first], []*run{merged}, x.runs[first+len(inputs):]), true
	for _, input := range inputs {
		x.obsoleteRuns = append(x.obsoleteRuns, input.runHeader)
	}
}
