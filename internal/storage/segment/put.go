package segment

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// Put stores blocks durably and stamps them with epoch. A block that is already stored is pinned
// instead if its copy passes its checksum, and replaced if not. The caller has verified each
// Checksum and Hash. After an error, any subset of blocks may be stored.
func (s *Store) Put(blocks []Block, epoch uint64) error {
	result := make(chan error, 1)
	s.putUnique(&writeRequest{blocks: blocks, epoch: epoch, finish: func(err error) { result <- err }})
	return <-result
}

// Schedule tells the disk's queue how to treat a write.
type Schedule struct {
	Class workclass.Class
	// Timeout, unless it is zero, is how long the sender waits for a disk that finishes no write.
	Timeout time.Duration
}

// StartPut is Put for the writes of gateways: it does not block, and the latency of a foreground write goes to
// Options.OnFlush. finish is called once, on any goroutine, and must not block. Until then the
// store refers to blocks. The caller bounds the number of writes in progress.
func (s *Store) StartPut(blocks []Block, epoch uint64, schedule Schedule, finish func(error)) {
	request := &writeRequest{blocks: blocks, epoch: epoch, finish: finish, schedule: schedule, startTime: time.Now()}
	mayBeStored := func(candidate Block) (isFound bool) {
		return s.index.TryUpdate(candidate.Hash, func(found *index.Entry) { isFound = found.Size != 0 }) != nil || isFound
	}
	if slices.ContainsFunc(blocks, mayBeStored) {
		go s.putUnique(request) // Finding and verifying the stored copy reads the disk.
	} else {
		s.putAll(request)
	}
}

// GatherPuts calls startPuts, and then writes all that is queued as one batch, without waiting for the sync interval.
// Calls must not overlap.
func (s *Store) GatherPuts(startPuts func()) { s.writer.gatherRequests(startPuts) }

// EstimateWriteBytes returns the bytes that the disk writes in duration, or in three batches if those take
// longer. With fewer bytes in flight, a disk with a slow fsync would get ever smaller batches.
func (s *Store) EstimateWriteBytes(duration time.Duration) int64 {
	const minBatchCount = 3
	duration = max(duration, minBatchCount*time.Duration(s.writer.batchDuration.Load()))
	return int64(float64(s.writer.bytesPerSecond.Load()) * duration.Seconds())
}

func (s *Store) putUnique(request *writeRequest) {
	request.blocks = slices.DeleteFunc(slices.Clone(request.blocks), func(candidate Block) bool {
		return s.PinVerified(candidate.Ref(), request.epoch)
	})
	s.putAll(request)
}

func (s *Store) putAll(request *writeRequest) {
	if err := request.validate(); err != nil || len(request.blocks) == 0 {
		request.finish(err)
		return
	}
	request.blocks = s.dropForbiddenTables(request.blocks)
	s.writer.enqueue(request)
}

// dropForbiddenTables returns blocks, or a copy without piece tables if the cluster version does not permit them.
func (s *Store) dropForbiddenTables(blocks []Block) []Block {
	hasTable := func(candidate Block) bool { return len(candidate.PieceTable) > 0 }
	if !slices.ContainsFunc(blocks, hasTable) || s.options.AllowsPieceTables != nil && s.options.AllowsPieceTables() {
		return blocks
	}
	blocks = slices.Clone(blocks)
	for position := range blocks {
		blocks[position].PieceTable = nil
	}
	return blocks
}

// writeRequest is one unit of work for the writer.
type writeRequest struct {
	blocks []Block
	epoch  uint64
	// sources is set by compaction: the record that each of blocks replaces if the index still refers to it.
	sources []record
	// shouldSeal asks for the active segment to be sealed.
	shouldSeal bool
	// startTime and schedule are set by StartPut.
	startTime time.Time
	schedule  Schedule
	// deferTime is when the writer first considered the request.
	deferTime time.Time
	finish    func(error)
}

func (r *writeRequest) getDiskSize() (size int64) {
	for position := range r.blocks {
		size += headerSize + int64(len(r.blocks[position].Data)+len(r.blocks[position].PieceTable))
	}
	return size
}

func (r *writeRequest) describe(now time.Time) throttle.QueuedWrite {
	if r.deferTime.IsZero() {
		r.deferTime = now
	}
	return throttle.QueuedWrite{Size: r.getDiskSize(), Class: r.getClass(), Age: now.Sub(r.deferTime)}
}

func (r *writeRequest) getClass() workclass.Class {
	if r.startTime.IsZero() {
		return workclass.Background
	}
	return r.schedule.Class
}

func (r *writeRequest) isForeground() bool { return r.getClass() != workclass.Background }

func (r *writeRequest) validate() error {
	if size := r.getDiskSize(); size > maxPutSize {
		return fmt.Errorf("blocks have %d bytes in all, the limit is %d", size, maxPutSize)
	}
	for position := range r.blocks {
		if err := r.blocks[position].Ref().Validate(); err != nil {
			return err
		}
		if written := &r.blocks[position]; len(written.Data)+len(written.PieceTable) != written.getHeader().getBodySize() {
			return fmt.Errorf("block %s of %d bytes cannot have a piece table of %d bytes", written.Hash, len(written.Data), len(written.PieceTable))
		}
	}
	return nil
}
