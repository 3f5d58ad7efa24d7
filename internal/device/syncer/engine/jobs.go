package engine

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// jobKind is the type of a job, as status shows it.
type jobKind string

const (
	hashJob     jobKind = "hashing"
	verifyJob   jobKind = "verifying"
	compareJob  jobKind = "comparing"
	classifyJob jobKind = "checking for a conflict"
	uploadJob   jobKind = "uploading"
	downloadJob jobKind = "downloading"
)

const (
	// Files of up to maxBatchedFileSize share a job.
	maxBatchedFileSize = 16 << 20
	maxFilesPerBatch   = 128
	maxBytesPerBatch   = 4 << 20
	maxBatchJobCount   = 8
	// A larger file has its own job, in a lane by kind and size, so that it never waits for a much larger one.
	maxJobsPerLane = 2
	laneSizeFactor = 16
	// maxUploadsWithBlocks bounds the files whose blocks wait in memory for a commit, apart from running jobs.
	maxUploadsWithBlocks = 16
)

type lane struct {
	kind    jobKind
	maxSize int64
}

// batchLane is shared by all batches of small files.
var batchLane lane

// batchKey keeps a save out of the batches of a long sequence, whose priority it would share.
type batchKey struct {
	kind             jobKind
	isInLongSequence bool
}

type job struct {
	kind  jobKind
	nodes []*tree.Node
	files []*transfer.File
	size  int64
	// sequenceSize is that of the first file; see getSequenceSize.
	sequenceSize int64
	// startStates has one element for each node.
	startStates []tree.State
	// isPackage marks the job of a packageUpload, which alone cancels it, and which sets onCompletion.
	isPackage    bool
	onCompletion func()
	cancel       context.CancelFunc
}

func (j *job) addFile(node *tree.Node, file *transfer.File) {
	j.nodes, j.files, j.size = append(j.nodes, node), append(j.files, file), j.size+file.Content.Size
	j.startStates = append(j.startStates, node.CaptureState())
}

type upload struct {
	contentID      block.Hash
	content        client.Content
	attachedBlocks []block.Block
	startState     tree.State
}

// countRefs returns the number of references that the upload adds to a commit.
func (u upload) countRefs() int { return len(u.content.Blocks) + len(u.content.Pages) }

type stagedFile struct {
	*transfer.File
	startState tree.State
}

// observation is the first time that a file was found unsettled or open with a fingerprint.
// It measures how long the file is unchanged without trusting the file's timestamps.
type observation struct {
	fingerprint localfs.Fingerprint
	time        time.Time
	settleTime  time.Time
}

// jobScheduler runs hashes, comparisons and transfers in lanes, and keeps their results.
type jobScheduler struct {
	*syncedDirectory
	usage *usageMonitor
	holds *changeGuard

	growths          map[*tree.Node]*growth
	sequences        sequenceCache
	mayHaveLeftovers bool
	running          map[*tree.Node]jobKind
	laneCounts       map[lane]int
	batches          map[batchKey]*job // Not yet launched.
	uploads          map[*tree.Node]upload
	staged           map[*tree.Node]stagedFile // Downloaded and not yet installed.
	observations     map[*tree.Node]observation
	missingBlocks    map[*tree.Node][]block.Hash // From a refused commit.
	comparisons      map[*tree.Node]comparison
	// retainedDownloads stay staged while their nodes are in sync; see stageCrossings.
	retainedDownloads tree.Set
	// standaloneUploads need no other file in their commit; see planner.CommitUploaded.
	standaloneUploads map[*tree.Node]bool
	// overwrittenUploads were ended by a write to their file, so the next attempt reads a snapshot.
	overwrittenUploads map[*tree.Node]bool
	cancellations      map[*tree.Node]context.CancelFunc // Of the jobs with a single file.
}

func newJobScheduler(directory *syncedDirectory, usage *usageMonitor, holds *changeGuard) *jobScheduler {
	return &jobScheduler{
		syncedDirectory: directory, usage: usage, holds: holds, growths: map[*tree.Node]*growth{}, mayHaveLeftovers: true,
		running: map[*tree.Node]jobKind{}, laneCounts: map[lane]int{}, batches: map[batchKey]*job{},
		uploads: map[*tree.Node]upload{}, staged: map[*tree.Node]stagedFile{}, observations: map[*tree.Node]observation{},
		overwrittenUploads: map[*tree.Node]bool{},
		comparisons:        map[*tree.Node]comparison{}, standaloneUploads: map[*tree.Node]bool{}, cancellations: map[*tree.Node]context.CancelFunc{},
		missingBlocks: map[*tree.Node][]block.Hash{}, retainedDownloads: tree.Set{},
	}
}

func (s *jobScheduler) hasCapacity() bool { return s.laneCounts[batchLane] < maxBatchJobCount }
func (s *jobScheduler) hasPriorityCapacity() bool {
	return s.laneCounts[batchLane] < 2*maxBatchJobCount
}

func (s *jobScheduler) findUpload(node *tree.Node) (uploaded upload, isFound bool) {
	return s.uploads[node], s.uploads[node].contentID == node.Local.ID
}

// findStandaloneUpload returns the finished upload of node if it needs no other file in its commit.
func (s *jobScheduler) findStandaloneUpload(node *tree.Node) (uploaded upload, isFound bool) {
	uploaded, isFound = s.uploads[node]
	return uploaded, isFound && s.standaloneUploads[node]
}

// dropStandaloneUpload keeps a finished upload of node from being committed after a newer save.
func (s *jobScheduler) dropStandaloneUpload(node *tree.Node) {
	if _, isUploaded := s.uploads[node]; isUploaded {
		delete(s.standaloneUploads, node)
	}
}

// isRunning reports whether node is in a job, which may not have been launched yet.
func (s *jobScheduler) isRunning(node *tree.Node) bool { return s.running[node] != "" }

// startHash executes planner.Hash.
func (s *jobScheduler) startHash(ctx context.Context, node *tree.Node) error {
	s.dropStandaloneUpload(node)
	if err := s.checkGrowth(node); err != nil {
		return err
	}
	return s.startJob(ctx, hashJob, node)
}

// selectLane returns the lane for a job of size bytes. One of a long sequence leaves room for others.
func (s *jobScheduler) selectLane(kind jobKind, size int64, isInLongSequence bool) (selected lane, hasCapacity bool) {
	if size <= maxBatchedFileSize {
		return batchLane, s.hasCapacity() || !isInLongSequence && s.hasPriorityCapacity()
	}
	for selected = (lane{kind, maxBatchedFileSize}); selected.maxSize < size; {
		selected.maxSize *= laneSizeFactor
	}
	return selected, s.laneCounts[selected] < maxJobsPerLane || !isInLongSequence && s.laneCounts[selected] == maxJobsPerLane
}

// findStagedPath returns the complete download of version of node, or "".
func (s *jobScheduler) findStagedPath(node *tree.Node, version *tree.Entry) string {
	if file, isStaged := s.staged[node]; isStaged && file.Content == version.Content {
		return file.Path
	}
	return ""
}

func (s *jobScheduler) forgetNode(node *tree.Node) {
	delete(s.uploads, node)
	if !s.retainedDownloads.Contains(node) {
		delete(s.staged, node)
	}
	delete(s.observations, node)
	delete(s.missingBlocks, node)
	delete(s.comparisons, node)
	delete(s.overwrittenUploads, node)
	delete(s.standaloneUploads, node)
}

// startJob hands node to a job, or returns errPostponed if its lane is full.
func (s *jobScheduler) startJob(ctx context.Context, kind jobKind, node *tree.Node) error {
	return s.startFileJob(ctx, kind, node, s.describeFile(kind, node))
}

func (s *jobScheduler) startFileJob(ctx context.Context, kind jobKind, node *tree.Node, file *transfer.File) error {
	if kind == downloadJob {
		delete(s.staged, node) // The job reuses its temporary file.
	}
	sequenceSize := s.getSequenceSize(kind, node)
	key := batchKey{kind, sequenceSize > max(2*file.Content.Size, maxBatchedFileSize)}
	selected, hasCapacity := s.selectLane(kind, file.Content.Size, key.isInLongSequence)
	if !hasCapacity && (selected != batchLane || s.batches[key] == nil) {
		return errPostponed
	}
	if selected != batchLane {
		single := &job{kind: kind, sequenceSize: sequenceSize}
		single.addFile(node, file)
		s.running[node] = kind
		s.launchJob(ctx, selected, single)
		return nil
	}
	if s.batches[key] == nil {
		s.batches[key] = &job{kind: kind, sequenceSize: sequenceSize}
	}
	batch := s.batches[key]
	batch.addFile(node, file)
	if s.running[node] = kind; len(batch.files) >= s.getBatchLimit(node) || batch.size >= maxBytesPerBatch {
		s.launchBatch(ctx, key)
	}
	return nil
}

// getBatchLimit shrinks with each failure of node, which isolates a file that makes its whole batch fail.
func (s *jobScheduler) getBatchLimit(node *tree.Node) int {
	if failure := s.queue.delays[node]; failure != nil && failure.class == delayBlocked {
		return maxFilesPerBatch >> (3 * (failure.attemptCount + 1))
	}
	return maxFilesPerBatch
}

func (s *jobScheduler) describeFile(kind jobKind, node *tree.Node) *transfer.File {
	if kind == downloadJob {
		file := &transfer.File{
			NodeID: node.ID, Content: node.Remote.Content, FileID: node.FileID, Revision: node.Revision,
			Path: s.getStagingArea(node.Remote.Parent).GetDownloadPath(uint32(node.ID), node.FileID),
		}
		if node.Local == nil && node.Remote.Parent.Local != nil {
			file.InheritedPath = node.Remote.GetPath(tree.Local)
		}
		return file
	}
	file := &transfer.File{NodeID: node.ID, Path: node.GetPath(tree.Local), Fingerprint: node.Fingerprint, Content: node.Local.Content}
	if s.describeVersions(file, node); kind == hashJob {
		s.holds.describeOriginal(file, node)
	}
	if kind == uploadJob && s.overwrittenUploads[node] {
		file.SnapshotPath = s.getStagingArea(node.Local.Parent).GetDownloadPath(uint32(node.ID), 0) // No download has file ID 0.
	}
	file.ForcedHashes = s.missingBlocks[node]
	file.MayAttachBlocks = len(file.ForcedHashes) == 0 && len(s.uploads) < maxUploadsWithBlocks
	if earlier, isObserved := s.observations[node]; isObserved && earlier.fingerprint == node.Fingerprint {
		file.IsSettled = !s.config.Now().Before(earlier.settleTime)
		file.MayBeOpen = s.usage.mayHashWhileOpen(node, s.config.Now().Sub(earlier.time))
	}
	return file
}

func (s *jobScheduler) launchBatchedJobs(ctx context.Context) {
	for _, kind := range [...]jobKind{hashJob, verifyJob, compareJob, classifyJob, uploadJob, downloadJob} {
		s.launchBatch(ctx, batchKey{kind, false})
		s.launchBatch(ctx, batchKey{kind, true})
	}
}

func (s *jobScheduler) launchBatch(ctx context.Context, key batchKey) {
	if batch := s.batches[key]; batch != nil {
		delete(s.batches, key)
		s.launchJob(ctx, batchLane, batch)
	}
}

func (s *jobScheduler) launchJob(ctx context.Context, selected lane, launched *job) {
	s.laneCounts[selected]++
	ctx, cancel := context.WithCancel(flow.WithTransferSize(flow.WithPreemption(ctx), max(launched.size, launched.sequenceSize)))
	if launched.cancel = cancel; len(launched.nodes) == 1 && !launched.isPackage {
		s.cancellations[launched.nodes[0]] = cancel
	}
	s.config.StartJob(func() {
		defer cancel()
		switch launched.kind {
		case hashJob:
			s.transfers.HashFiles(ctx, launched.files, s.config.Now(), s.config.SettleDelay)
			s.syncHashedFiles(launched.files)
		case verifyJob:
			s.verifyFiles(ctx, launched.files)
		case compareJob:
			s.transfers.CompareFiles(ctx, launched.files)
		case classifyJob:
			s.transfers.ClassifyFiles(ctx, launched.files)
		case uploadJob:
			if launched.isPackage {
				s.transfers.UploadPackage(ctx, launched.files)
			} else {
				s.transfers.UploadFiles(ctx, launched.files)
			}
		case downloadJob:
			s.transfers.DownloadFiles(ctx, launched.files)
		}
		s.postEvent(func() { s.completions = append(s.completions, func() { s.completeJob(selected, launched) }) })
	})
}

// completeJob records the results. Each is used only if the node is still in the state that the job saw.
func (s *jobScheduler) completeJob(selected lane, completed *job) {
	s.laneCounts[selected]--
	s.queue.hasProgress = true
	s.mayHaveLeftovers = s.mayHaveLeftovers || completed.kind == downloadJob
	for index, node := range completed.nodes {
		delete(s.running, node)
		delete(s.cancellations, node)
		s.queue.pushNode(node)
		file := completed.files[index]
		if completed.kind == uploadJob && errors.Is(file.Err, localfs.ErrChanged) {
			s.overwrittenUploads[node] = true
		}
		switch {
		case errors.Is(file.Err, context.Canceled):
			continue
		case completed.kind == downloadJob:
			if file.Err == nil {
				s.staged[node] = stagedFile{file, completed.startStates[index]}
			} else if errors.Is(file.Err, syscall.ENOSPC) && node.Remote != nil {
				s.retained.RequestSpace(s.getStagingArea(node.Remote.Parent).VolumePath)
			}
		case node.Local == nil:
			continue
		case completed.kind == uploadJob && file.Err == nil:
			s.uploads[node] = upload{file.Content.ID, file.Uploaded, file.AttachedBlocks, completed.startStates[index]}
		case completed.kind == classifyJob && !errors.Is(file.Err, transfer.ErrNeedsHash):
			s.classifier.completeComparison(node, file)
		case node.Fingerprint != file.Fingerprint:
		case completed.kind == hashJob:
			s.completeHash(node, file)
		case completed.kind == verifyJob:
			s.completeVerification(node, file)
		case file.Err == nil:
			s.completeComparison(node, file)
		case errors.Is(file.Err, transfer.ErrNeedsHash):
			file.Content.ID = block.Hash{}
			s.trees.SetLocal(node, node.Local.WithContent(file.Content))
		}
		s.handleFailure(node, file.Err)
	}
	if completed.isPackage {
		completed.onCompletion()
	}
}

func (s *jobScheduler) completeHash(node *tree.Node, file *transfer.File) {
	if file.Err != nil {
		observed, now := s.observations[node], s.config.Now()
		if observed.fingerprint != node.Fingerprint {
			observed = observation{node.Fingerprint, now, never}
		}
		// Only this error accounts for the granularity of the volume's timestamps.
		if unsettled, isUnsettled := errors.AsType[transfer.UnsettledError](file.Err); isUnsettled {
			observed.settleTime = getEarlier(observed.settleTime, now.Add(max(unsettled.Remaining, s.config.SettleDelay)))
		}
		s.observations[node] = observed
		return
	}
	delete(s.observations, node)
	s.recordHashedSize(node, file)
	node.SetFlag(tree.HashedWhileOpen, file.WasOpen)
	if node.Synced != nil && node.Synced.HasSameData(file.Content) && tree.IsRoundedTime(file.Content.ModifiedTime, node.Synced.ModifiedTime) {
		file.Content.ModifiedTime = node.Synced.ModifiedTime
	}
	node.Verification, s.editedDirectories[node.Local.Parent] = tree.Verified, struct{}{}
	file.Err = s.checkUnexplainedChange(node, file)
	delete(s.accesses.changes, node)
	s.trees.SetLocal(node, node.Local.WithContent(file.Content))
}

func (s *jobScheduler) removeLeftoverDownloads() {
	s.mayHaveLeftovers = false
	clear(s.staged)
	clear(s.retainedDownloads)
	for _, area := range s.listStagingAreas() {
		if err := area.RemoveDownloads(); err != nil {
			s.config.Logger.Warn("cannot remove temporary files", "error", err)
		}
	}
}
