package jobs

import (
	"context"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Kind is the type of a job, as status shows it.
type Kind string

const (
	Hash     Kind = "hashing"
	Verify   Kind = "verifying"
	Compare  Kind = "comparing"
	Classify Kind = "checking for a conflict"
	Upload   Kind = "uploading"
	Download Kind = "downloading"
)

// Job is the files that one goroutine hashes, compares or transfers.
type Job struct {
	kind  Kind
	nodes []*tree.Node
	files []*transfer.File
	size  int64
	// sequenceSize is that of the first file; see getSequenceSize.
	sequenceSize int64
	// startStates has one element for each node.
	startStates []tree.State
	// isPackage marks the result of PreparePackageJob, which only its caller cancels.
	isPackage    bool
	onCompletion func()
	cancel       context.CancelFunc
	lane         lane
}

func (j *Job) addFile(node *tree.Node, file *transfer.File) {
	j.nodes, j.files, j.size = append(j.nodes, node), append(j.files, file), j.size+file.GetTransferSize()
	j.startStates = append(j.startStates, node.CaptureState())
}

// FindFile returns the file of node in j, or nil.
func (j *Job) FindFile(node *tree.Node) *transfer.File {
	if index := slices.Index(j.nodes, node); index >= 0 {
		return j.files[index]
	}
	return nil
}

// ListFiles yields each node of j with its file.
func (j *Job) ListFiles() iter.Seq2[*tree.Node, *transfer.File] {
	return func(yield func(*tree.Node, *transfer.File) bool) {
		for index := 0; index < len(j.nodes) && yield(j.nodes[index], j.files[index]); index++ {
		}
	}
}

// CancelTransfer ends a launched job early. It still completes.
func (j *Job) CancelTransfer() { j.cancel() }

type lane struct {
	kind    Kind
	maxSize int64
}

// batchLane is shared by all batches of small files.
var batchLane lane

// batchKey keeps a save out of the batches of a long sequence, whose priority it would share.
type batchKey struct {
	kind             Kind
	isInLongSequence bool
}

const (
	// Files of up to maxBatchedFileSize share a job.
	maxBatchedFileSize = 16 << 20
	maxFilesPerBatch   = 128
	maxBytesPerBatch   = 4 << 20
	maxBatchJobCount   = 8
	// A job takes slotsPerJob slots of its lane, unless it mostly waits for round trips; see Job.countSlots.
	slotsPerJob = 4
	// A larger file has its own job, in a lane by kind and size, so that it never waits for a much larger one.
	maxJobsPerLane = 2
	laneSizeFactor = 16
	// An upload in such a lane takes a slot for each uploadBytesPerSlot.
	uploadBytesPerSlot = 32 << 20
	// maxUploadsWithBlocks bounds the files whose blocks wait in memory for a commit, apart from running jobs.
	maxUploadsWithBlocks = 16
)

// countSlots returns the share of its lane that j takes. An upload needs at least two round trips, so a distant
// server gets the frames of a render or the clips of a card only if many run at once. Their memory bounds that number.
// A hash keeps its slots until the next step, which may be a commit later, and must keep up with the uploads.
func (j *Job) countSlots() int {
	switch {
	case j.kind == Upload && j.lane != batchLane:
		return int(min(slotsPerJob, 1+j.size/uploadBytesPerSlot))
	case (j.kind == Upload || j.kind == Hash) && j.size >= maxBytesPerBatch && j.size <= 2*maxBytesPerBatch:
		return 1
	}
	return slotsPerJob
}

// selectLane returns the lane for a job of size bytes. One of a long sequence leaves room for others.
func (s *Scheduler) selectLane(kind Kind, size int64, isInLongSequence bool) (selected lane, hasCapacity bool) {
	if size <= maxBatchedFileSize {
		return batchLane, s.HasCapacity() || !isInLongSequence && s.HasPriorityCapacity()
	}
	for selected = (lane{kind, maxBatchedFileSize}); selected.maxSize < size; {
		selected.maxSize *= laneSizeFactor
	}
	jobCount := s.laneCounts[selected] / slotsPerJob
	return selected, jobCount < maxJobsPerLane || !isInLongSequence && jobCount == maxJobsPerLane
}

// HasCapacity reports whether another batch of small files may start.
func (s *Scheduler) HasCapacity() bool {
	return s.laneCounts[batchLane] < maxBatchJobCount*slotsPerJob
}

// HasPriorityCapacity is HasCapacity for a small change, which may overtake a bulk transfer.
func (s *Scheduler) HasPriorityCapacity() bool {
	return s.laneCounts[batchLane] < 2*maxBatchJobCount*slotsPerJob
}

// getSequenceSize returns about how many bytes remain to be transferred in the sequence of node.
func (s *Scheduler) getSequenceSize(kind Kind, node *tree.Node) int64 {
	if kind == Download {
		return s.Sequences.GetSize(tree.Remote, node)
	}
	return s.Sequences.GetSize(tree.Local, node)
}
