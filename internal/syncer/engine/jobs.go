package engine

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/transfer"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// jobKind is the type of a job, as status shows it.
type jobKind string

const (
	hashJob     jobKind = "hashing"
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

type job struct {
	kind  jobKind
	nodes []*tree.Node
	files []*transfer.File
	size  int64
}

type upload struct {
	contentID      block.Hash
	content        client.Content
	attachedBlocks []block.Block
}

// observation is the first time that a file was found unsettled or open with a fingerprint.
// It measures how long the file is unchanged without trusting the file's timestamps.
type observation struct {
	fingerprint localfs.Fingerprint
	time        time.Time
	settleTime  time.Time
}

type jobState struct {
	running       map[*tree.Node]jobKind
	laneCounts    map[lane]int
	batches       map[jobKind]*job // Not yet launched.
	uploads       map[*tree.Node]upload
	staged        map[*tree.Node]*transfer.File // Downloaded and not yet installed.
	observations  map[*tree.Node]observation
	lastUseTimes  map[*tree.Node]time.Time    // See checkUnused.
	missingBlocks map[*tree.Node][]block.Hash // From a refused commit.
}

func newJobState() jobState {
	return jobState{
		running: map[*tree.Node]jobKind{}, laneCounts: map[lane]int{}, batches: map[jobKind]*job{},
		uploads: map[*tree.Node]upload{}, staged: map[*tree.Node]*transfer.File{}, observations: map[*tree.Node]observation{},
		missingBlocks: map[*tree.Node][]block.Hash{}, lastUseTimes: map[*tree.Node]time.Time{},
	}
}

func (s *jobState) hasCapacity() bool         { return s.laneCounts[batchLane] < maxBatchJobCount }
func (s *jobState) hasPriorityCapacity() bool { return s.laneCounts[batchLane] < 2*maxBatchJobCount }

func (s *jobState) findUpload(node *tree.Node) (uploaded upload, isFound bool) {
	return s.uploads[node], s.uploads[node].contentID == node.Local.ID
}

// findStagedPath returns the complete download of the remote content of node, or "".
func (s *jobState) findStagedPath(node *tree.Node) string {
	if file := s.staged[node]; file != nil && file.Content == node.Remote.Content {
		return file.Path
	}
	return ""
}

func (s *jobState) forgetNode(node *tree.Node) {
	delete(s.uploads, node)
	delete(s.staged, node)
	delete(s.observations, node)
	delete(s.missingBlocks, node)
	delete(s.lastUseTimes, node)
}

// startJob hands node to a job, or returns errPostponed if its lane is full.
func (e *Engine) startJob(ctx context.Context, kind jobKind, node *tree.Node) error {
	file := e.describeFile(kind, node)
	if file.Content.Size > maxBatchedFileSize {
		selected := lane{kind, maxBatchedFileSize}
		for selected.maxSize < file.Content.Size {
			selected.maxSize *= laneSizeFactor
		}
		if e.jobs.laneCounts[selected] >= maxJobsPerLane {
			return errPostponed
		}
		e.jobs.running[node] = kind
		e.launchJob(ctx, selected, &job{kind: kind, nodes: []*tree.Node{node}, files: []*transfer.File{file}})
		return nil
	}
	if e.jobs.batches[kind] == nil {
		if !e.jobs.hasPriorityCapacity() {
			return errPostponed
		}
		e.jobs.batches[kind] = &job{kind: kind}
	}
	batch := e.jobs.batches[kind]
	batch.nodes, batch.files, batch.size = append(batch.nodes, node), append(batch.files, file), batch.size+file.Content.Size
	if e.jobs.running[node] = kind; len(batch.files) >= e.getBatchLimit(node) || batch.size >= maxBytesPerBatch {
		e.launchBatch(ctx, kind)
	}
	return nil
}

// getBatchLimit shrinks with each failure of node, which isolates a file that makes its whole batch fail.
func (e *Engine) getBatchLimit(node *tree.Node) int {
	if failure := e.queue.delays[node]; failure != nil && failure.class == delayBlocked {
		return maxFilesPerBatch >> (3 * (failure.attemptCount + 1))
	}
	return maxFilesPerBatch
}

func (e *Engine) describeFile(kind jobKind, node *tree.Node) *transfer.File {
	if kind == downloadJob {
		return &transfer.File{
			NodeID: node.ID, Content: node.Remote.Content, FileID: node.FileID, Revision: node.Revision,
			Path: e.getStagingArea(node.Remote.Parent).GetDownloadPath(uint32(node.ID), node.Remote.ID),
		}
	}
	file := &transfer.File{NodeID: node.ID, Path: node.GetPath(tree.Local), Fingerprint: node.Fingerprint, Content: node.Local.Content}
	file.ForcedHashes = e.jobs.missingBlocks[node]
	file.MayAttachBlocks = len(file.ForcedHashes) == 0 && len(e.jobs.uploads) < maxUploadsWithBlocks
	if earlier, isObserved := e.jobs.observations[node]; isObserved && earlier.fingerprint == node.Fingerprint {
		file.IsSettled = !e.config.Now().Before(earlier.settleTime)
		file.MayBeOpen = e.config.Now().Sub(earlier.time) >= e.config.OpenFileTimeout
	}
	return file
}

func (e *Engine) launchBatchedJobs(ctx context.Context) {
	for _, kind := range [...]jobKind{hashJob, uploadJob, downloadJob} {
		e.launchBatch(ctx, kind)
	}
}

func (e *Engine) launchBatch(ctx context.Context, kind jobKind) {
	if batch := e.jobs.batches[kind]; batch != nil {
		delete(e.jobs.batches, kind)
		e.launchJob(ctx, batchLane, batch)
	}
}

func (e *Engine) launchJob(ctx context.Context, selected lane, launched *job) {
	e.jobs.laneCounts[selected]++
	e.config.StartJob(func() {
		switch launched.kind {
		case hashJob:
			e.transfers.HashFiles(ctx, launched.files, e.config.Now(), e.config.SettleDelay)
		case uploadJob:
			e.transfers.UploadFiles(ctx, launched.files)
		case downloadJob:
			e.transfers.DownloadFiles(ctx, launched.files)
		}
		e.postEvent(func() { e.completions = append(e.completions, func() { e.completeJob(selected, launched) }) })
	})
}

// completeJob records the results. Each is used only if the node is still in the state that the job saw.
func (e *Engine) completeJob(selected lane, completed *job) {
	e.jobs.laneCounts[selected]--
	e.queue.hasProgress = true
	e.local.mayHaveLeftovers = e.local.mayHaveLeftovers || completed.kind == downloadJob
	for index, node := range completed.nodes {
		delete(e.jobs.running, node)
		e.queue.pushNode(node)
		file := completed.files[index]
		switch {
		case completed.kind == downloadJob:
			if delete(e.jobs.staged, node); file.Err == nil {
				e.jobs.staged[node] = file
			}
		case node.Local == nil:
			continue
		case node.Fingerprint != file.Fingerprint:
		case completed.kind == hashJob:
			e.completeHash(node, file)
		case file.Err == nil:
			e.jobs.uploads[node] = upload{file.Content.ID, file.Uploaded, file.AttachedBlocks}
		case errors.Is(file.Err, transfer.ErrNeedsHash):
			file.Content.ID = block.Hash{}
			e.trees.SetLocal(node, node.Local.WithContent(file.Content))
		}
		e.handleFailure(node, file.Err)
	}
}

func (e *Engine) completeHash(node *tree.Node, file *transfer.File) {
	if file.Err != nil {
		if earlier, isObserved := e.jobs.observations[node]; !isObserved || earlier.fingerprint != node.Fingerprint {
			unsettled, _ := errors.AsType[transfer.UnsettledError](file.Err)
			now := e.config.Now()
			e.jobs.observations[node] = observation{node.Fingerprint, now, now.Add(max(unsettled.Remaining, e.config.SettleDelay))}
		}
		return
	}
	delete(e.jobs.observations, node)
	if node.Synced != nil && node.Synced.HasSameData(file.Content) && isRoundedTime(file.Content.ModifiedTime, node.Synced.ModifiedTime) {
		file.Content.ModifiedTime = node.Synced.ModifiedTime
	}
	e.trees.SetLocal(node, node.Local.WithContent(file.Content))
}

// isRoundedTime reports whether a volume with coarser timestamps may have turned exact into stored.
func isRoundedTime(stored, exact int64) bool {
	for _, granularity := range [...]time.Duration{2 * time.Second, time.Second, 10 * time.Millisecond, time.Microsecond, 100 * time.Nanosecond} {
		if stored%int64(granularity) == 0 {
			return time.Unix(0, stored).Sub(time.Unix(0, exact)).Abs() < granularity
		}
	}
	return false
}
