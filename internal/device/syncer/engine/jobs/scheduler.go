// Package jobs runs hashes, comparisons and transfers outside the engine's goroutine, in bounded lanes.
// A node is in at most one job. A job changes no tree, and its result is used only if the node is still as the job saw it.
package jobs

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/sequences"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/storage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/streaming"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Config holds the dependencies of a Scheduler.
type Config struct {
	Trees           *tree.Tree
	Sequences       *sequences.Sizer
	State           *statedb.State
	Transfers       *transfer.Manager
	Retained        *retention.Store
	Queue           *workqueue.Queue
	Store           *checkpoint.Store
	Copies          interface{ DiscardBase(node *tree.Node) error }
	Accesses        *access.Log
	Volumes         *volumes.Table
	Storage         *storage.Policy
	LostChanges     *fork.Tracker
	Logger          *slog.Logger
	Now             func() time.Time
	RunJob          inbox.JobRunner
	SettleDelay     time.Duration
	OpenFileTimeout time.Duration
	Usage           interface {
		MayHashWhileOpen(node *tree.Node, unchangedDuration time.Duration) bool
	}
	Holds interface {
		DescribeOriginal(file *transfer.File, node *tree.Node)
		IsRemovalHeld(node *tree.Node) bool
	}
	Streams    *streaming.Sender
	Prefetches interface{ DeletePrefetches() }
}

// Scheduler runs hashes, comparisons and transfers in lanes, and keeps their results.
type Scheduler struct {
	Config
	growths          map[*tree.Node]*growth
	mayHaveLeftovers bool
	running          map[*tree.Node]Kind
	laneCounts       map[lane]int
	batches          map[batchKey]*Job // Not yet launched.
	uploads          map[*tree.Node]UploadedFile
	staged           map[*tree.Node]stagedFile // Downloaded and not yet installed.
	observations     map[*tree.Node]observation
	missingBlocks    map[*tree.Node]refusedBlocks // From a refused commit.
	comparisons      map[*tree.Node]comparison
	goneContents     map[*tree.Node]goneContent
	// retainedDownloads stay staged while their nodes are in sync.
	retainedDownloads tree.Set
	// standaloneUploads need no other file in their commit; see planner.CommitUploaded.
	standaloneUploads map[*tree.Node]bool
	// overwrittenUploads were ended by a write to their file, so the next attempt reads a snapshot.
	overwrittenUploads map[*tree.Node]bool
	onClassification   map[*tree.Node]func(*tree.Node, *transfer.File)
	cancellations      map[*tree.Node]context.CancelFunc // Of the jobs with a single file.
}

// NewScheduler returns a Scheduler that tracks no node yet.
func NewScheduler(config Config) *Scheduler {
	return &Scheduler{
		Config: config, growths: map[*tree.Node]*growth{}, running: map[*tree.Node]Kind{}, laneCounts: map[lane]int{},
		batches: map[batchKey]*Job{}, uploads: map[*tree.Node]UploadedFile{}, staged: map[*tree.Node]stagedFile{}, observations: map[*tree.Node]observation{},
		missingBlocks: map[*tree.Node]refusedBlocks{}, comparisons: map[*tree.Node]comparison{}, retainedDownloads: tree.Set{},
		goneContents:      map[*tree.Node]goneContent{},
		standaloneUploads: map[*tree.Node]bool{}, overwrittenUploads: map[*tree.Node]bool{},
		onClassification: map[*tree.Node]func(*tree.Node, *transfer.File){}, cancellations: map[*tree.Node]context.CancelFunc{}, mayHaveLeftovers: true,
	}
}

// IsRunning reports whether node is in a job, which may not have been launched yet.
func (s *Scheduler) IsRunning(node *tree.Node) bool { return s.running[node] != "" }

// GetKind returns the job that node is in, or "".
func (s *Scheduler) GetKind(node *tree.Node) Kind { return s.running[node] }

// IsIdle reports whether no node is in a job.
func (s *Scheduler) IsIdle() bool { return len(s.running) == 0 }

// IsVerifying reports whether a job verifies files.
func (s *Scheduler) IsVerifying() bool {
	return slices.Contains(slices.Collect(maps.Values(s.running)), Verify)
}

// ForgetNode drops the results for node, which is committed or in sync.
func (s *Scheduler) ForgetNode(node *tree.Node) {
	delete(s.uploads, node)
	if !s.retainedDownloads.Contains(node) {
		delete(s.staged, node)
	}
	delete(s.observations, node)
	delete(s.missingBlocks, node)
	delete(s.comparisons, node)
	delete(s.goneContents, node)
	delete(s.overwrittenUploads, node)
	delete(s.standaloneUploads, node)
}

// StartJob hands node to a job, or returns workqueue.ErrPostponed if its lane is full.
func (s *Scheduler) StartJob(ctx context.Context, kind Kind, node *tree.Node) error {
	return s.startFileJob(ctx, kind, node, s.describeFile(kind, node))
}

// StartClassification has a job complete classification for the local file of node, unless node or its lane is busy. onCompletion gets the result.
func (s *Scheduler) StartClassification(ctx context.Context, node *tree.Node, classification *transfer.Classification, onCompletion func(*tree.Node, *transfer.File)) {
	if s.IsRunning(node) {
		return
	}
	file := s.describeFile(Classify, node)
	if file.Classification = classification; s.startFileJob(ctx, Classify, node, file) == nil {
		s.onClassification[node] = onCompletion
	}
}

func (s *Scheduler) startFileJob(ctx context.Context, kind Kind, node *tree.Node, file *transfer.File) error {
	if kind == Download {
		delete(s.staged, node) // The job reuses its temporary file.
	}
	var sequenceSize int64
	if !file.IsStub {
		sequenceSize = s.getSequenceSize(kind, node)
	}
	key := batchKey{kind, sequenceSize > max(2*file.Content.Size, maxBatchedFileSize)}
	selected, hasCapacity := s.selectLane(kind, file.GetTransferSize(), key.isInLongSequence)
	if !hasCapacity && (selected != batchLane || s.batches[key] == nil) {
		return workqueue.ErrPostponed
	}
	if selected != batchLane {
		single := &Job{kind: kind, lane: selected, sequenceSize: sequenceSize}
		single.addFile(node, file)
		s.running[node] = kind
		s.launchJob(ctx, single)
		return nil
	}
	if s.batches[key] == nil {
		s.batches[key] = &Job{kind: kind, lane: batchLane, sequenceSize: sequenceSize}
	}
	batch := s.batches[key]
	batch.addFile(node, file)
	// The limit shrinks with each failure of node, which isolates a file that makes its whole batch fail.
	if s.running[node] = kind; len(batch.files) >= maxFilesPerBatch>>(3*s.Queue.CountFailures(node)) || batch.size >= maxBytesPerBatch {
		s.launchBatch(ctx, key)
	}
	return nil
}

func (s *Scheduler) describeFile(kind Kind, node *tree.Node) *transfer.File {
	if kind == Download {
		file := &transfer.File{
			NodeID: node.ID, Content: node.Remote.Content, FileID: node.FileID, Revision: node.Revision,
			Path: s.Volumes.GetStagingArea(node.Remote.Parent).GetDownloadPath(uint32(node.ID), node.FileID),
		}
		if node.Local == nil && node.Remote.Parent.Local != nil {
			file.InheritedPath = node.Remote.GetPath(tree.Local)
		}
		return s.describeStub(kind, node, file)
	}
	file := &transfer.File{NodeID: node.ID, Path: node.GetPath(tree.Local), Fingerprint: node.Fingerprint, Content: node.Local.Content}
	if s.describeVersions(file, node); kind == Hash {
		s.Holds.DescribeOriginal(file, node)
	}
	if kind == Upload && s.overwrittenUploads[node] {
		file.SnapshotPath = s.Volumes.GetStagingArea(node.Local.Parent).GetDownloadPath(uint32(node.ID), 0) // No download has file ID 0.
	}
	if missing := s.missingBlocks[node]; !node.IsStub() || missing.revision == node.Revision { // A later revision may have resubmitted a stub's blocks.
		file.ForcedHashes = missing.hashes
	}
	file.MayAttachBlocks = len(file.ForcedHashes) == 0 && len(s.uploads) < maxUploadsWithBlocks
	if earlier, isObserved := s.observations[node]; isObserved && earlier.fingerprint == node.Fingerprint {
		file.IsSettled = !s.Now().Before(earlier.settleTime)
		file.MayBeOpen = s.Usage.MayHashWhileOpen(node, s.Now().Sub(earlier.time))
	}
	return s.describeStub(kind, node, file)
}

// LaunchBatchedJobs follows each planning pass. It starts the batches that are not full.
func (s *Scheduler) LaunchBatchedJobs(ctx context.Context) {
	for _, kind := range [...]Kind{Hash, Verify, Compare, Classify, Upload, Download} {
		s.launchBatch(ctx, batchKey{kind, false})
		s.launchBatch(ctx, batchKey{kind, true})
	}
}

func (s *Scheduler) launchBatch(ctx context.Context, key batchKey) {
	if batch := s.batches[key]; batch != nil {
		delete(s.batches, key)
		s.launchJob(ctx, batch)
	}
}

func (s *Scheduler) launchJob(ctx context.Context, launched *Job) {
	s.laneCounts[launched.lane] += launched.countSlots()
	ctx, cancel := context.WithCancel(flow.WithTransferSize(flow.WithPreemption(ctx), max(launched.size, launched.sequenceSize)))
	for index, node := range launched.nodes {
		switch launched.kind {
		case Hash:
			launched.files[index].Stream = s.Streams.PrepareHash(node)
		case Upload:
			launched.files[index].Stream = s.Streams.PrepareUpload(node)
		}
	}
	if launched.cancel = cancel; len(launched.nodes) == 1 && !launched.isPackage {
		s.cancellations[launched.nodes[0]] = cancel
	}
	files, handleStubs := s.prepareStubs(launched.kind, launched.files)
	s.RunJob(func() {
		defer cancel()
		if handleStubs(ctx); len(files) == 0 {
			return
		}
		switch launched.kind {
		case Hash:
			s.Transfers.HashFiles(ctx, files, s.Now(), s.SettleDelay)
			s.Store.SyncHashedFiles(files)
		case Verify:
			s.verifyFiles(ctx, files)
		case Compare:
			s.Transfers.CompareFiles(ctx, files)
		case Classify:
			s.Transfers.ClassifyFiles(ctx, files)
		case Upload:
			if launched.isPackage {
				s.Transfers.UploadPackage(ctx, files)
			} else {
				s.Transfers.UploadFiles(ctx, files)
			}
		case Download:
			s.Transfers.DownloadFiles(ctx, files)
		}
	}, func() { s.completeJob(launched) })
}

// completeJob records the results. Each is used only if the node is still in the state that the job saw.
func (s *Scheduler) completeJob(completed *Job) {
	s.laneCounts[completed.lane] -= completed.countSlots()
	s.Queue.ReportProgress()
	s.mayHaveLeftovers = s.mayHaveLeftovers || completed.kind == Download
	for index, node := range completed.nodes {
		delete(s.running, node)
		delete(s.cancellations, node)
		s.Queue.PushNode(node)
		file, onClassification := completed.files[index], s.onClassification[node]
		delete(s.onClassification, node)
		if completed.kind == Upload && errors.Is(file.Err, localfs.ErrChanged) {
			s.overwrittenUploads[node] = true
		}
		s.reportToStream(completed.kind, node, file)
		switch {
		case errors.Is(file.Err, context.Canceled):
			continue
		case completed.kind == Download:
			if file.Err == nil {
				s.staged[node] = stagedFile{file, completed.startStates[index]}
			} else if errors.Is(file.Err, syscall.ENOSPC) && node.Remote != nil {
				s.Prefetches.DeletePrefetches()
				s.Retained.RequestSpace(s.Volumes.GetVolumePath(node.Remote.Parent))
			}
		case node.Local == nil, s.recordGoneContent(node, file):
			continue
		case completed.kind == Upload && file.Err == nil:
			s.uploads[node] = UploadedFile{file.Content.ID, file.Uploaded.Blocks, file.Uploaded.Pages, file.AttachedBlocks, completed.startStates[index]}
		case completed.kind == Classify && !errors.Is(file.Err, transfer.ErrNeedsHash):
			onClassification(node, file)
		case node.Fingerprint != file.Fingerprint:
		case completed.kind == Hash:
			s.completeHash(node, file)
		case completed.kind == Verify:
			s.completeVerification(node, file)
		case file.Err == nil:
			s.completeComparison(node, file)
		case errors.Is(file.Err, transfer.ErrNeedsHash):
			file.Content.ID = block.Hash{}
			s.Trees.SetLocal(node, node.Local.WithContent(file.Content))
		}
		s.Queue.HandleFailure(node, file.Err)
	}
	if completed.isPackage {
		completed.onCompletion()
	}
}

// reportToStream takes each result, even one for an earlier state of node, because a growing file never stays as a job saw it.
func (s *Scheduler) reportToStream(kind Kind, node *tree.Node, file *transfer.File) {
	_, isUnsettled := errors.AsType[transfer.UnsettledError](file.Err)
	if kind == Upload && file.Err == nil {
		s.Streams.FinishUpload(file.Stream)
	} else if kind == Hash && (isUnsettled || errors.Is(file.Err, transfer.ErrBeingWritten) || errors.Is(file.Err, localfs.ErrChanged)) {
		s.Streams.RecordUnfinishedFile(node)
	}
}
