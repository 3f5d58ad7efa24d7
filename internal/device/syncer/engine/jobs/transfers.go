package jobs

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// UploadedFile is a version of a file whose blocks are on the server, or travel with its commit.
type UploadedFile struct {
	ContentID      block.Hash
	Blocks         []api.BlockClaim
	Pages          []block.Hash
	AttachedBlocks []block.Block
	StartState     tree.State
}

// CountRefs returns the number of references that the upload adds to a commit.
func (u UploadedFile) CountRefs() int { return len(u.Blocks) + len(u.Pages) }

type stagedFile struct {
	*transfer.File
	startState tree.State
}

// FindUpload returns the finished upload of the current local content of node.
func (s *Scheduler) FindUpload(node *tree.Node) (uploaded UploadedFile, isFound bool) {
	return s.uploads[node], s.uploads[node].ContentID == node.Local.ID
}

// GetUpload returns the last finished upload of node, or the zero value.
func (s *Scheduler) GetUpload(node *tree.Node) UploadedFile { return s.uploads[node] }

// FindStandaloneUpload returns the finished upload of node if it needs no other file in its commit.
func (s *Scheduler) FindStandaloneUpload(node *tree.Node) (uploaded UploadedFile, isFound bool) {
	uploaded, isFound = s.uploads[node]
	return uploaded, isFound && s.standaloneUploads[node]
}

// DropStandaloneUpload keeps a finished upload of node from being committed after a newer save.
func (s *Scheduler) DropStandaloneUpload(node *tree.Node) {
	if _, isUploaded := s.uploads[node]; isUploaded {
		delete(s.standaloneUploads, node)
	}
}

// StartStandaloneUpload is StartJob for a file that needs no other one in its commit.
func (s *Scheduler) StartStandaloneUpload(ctx context.Context, node *tree.Node) error {
	s.standaloneUploads[node] = true
	return s.StartJob(ctx, Upload, node)
}

// RepeatUpload makes the next upload of node send missingBlocks, which the server lacked for its commit.
func (s *Scheduler) RepeatUpload(node *tree.Node, missingBlocks []block.Hash) {
	s.ForgetNode(node)
	s.missingBlocks[node] = refusedBlocks{missingBlocks, node.Revision}
}

// PreparePackageJob returns the job that uploads nodes together, or nil if its lane is full. With readsSnapshots, saves cannot interrupt it.
func (s *Scheduler) PreparePackageJob(nodes []*tree.Node, readsSnapshots bool) *Job {
	prepared, hasCapacity := &Job{kind: Upload, isPackage: true}, false
	for _, node := range nodes {
		s.overwrittenUploads[node] = s.overwrittenUploads[node] || readsSnapshots
		prepared.addFile(node, s.describeFile(Upload, node))
	}
	if prepared.lane, hasCapacity = s.selectLane(Upload, prepared.size, false); !hasCapacity {
		return nil
	}
	return prepared
}

// LaunchPackageJob takes the result of PreparePackageJob.
func (s *Scheduler) LaunchPackageJob(ctx context.Context, prepared *Job, onCompletion func()) {
	for _, node := range prepared.nodes {
		s.running[node] = Upload
	}
	prepared.onCompletion = onCompletion
	s.launchJob(ctx, prepared)
}

// StartDownload is StartJob for the remote entry of version, which may be superseded.
func (s *Scheduler) StartDownload(ctx context.Context, node *tree.Node, version tree.State) error {
	file := s.describeFile(Download, node)
	file.Content, file.Revision = version.Remote.Content, version.Revision
	return s.startFileJob(ctx, Download, node, file)
}

// FindStagedPath returns the complete download of version of node, or "".
func (s *Scheduler) FindStagedPath(node *tree.Node, version *tree.Entry) string {
	if file, isStaged := s.staged[node]; isStaged && file.Content == version.Content {
		return file.Path
	}
	return ""
}

// RetainDownload keeps the staged file of node while node is in sync.
func (s *Scheduler) RetainDownload(node *tree.Node) { s.retainedDownloads[node] = struct{}{} }

// DropDownloads forgets the staged files of nodes, which are being installed.
func (s *Scheduler) DropDownloads(nodes ...*tree.Node) {
	for _, node := range nodes {
		delete(s.staged, node)
	}
}

// MayHaveLeftoverDownloads reports whether a download has run since RemoveLeftoverDownloads.
func (s *Scheduler) MayHaveLeftoverDownloads() bool { return s.mayHaveLeftovers }

// RemoveLeftoverDownloads deletes all staged files. Nothing may be waiting for one.
func (s *Scheduler) RemoveLeftoverDownloads() {
	s.mayHaveLeftovers = false
	clear(s.staged)
	clear(s.retainedDownloads)
	for _, area := range s.Volumes.ListStagingAreas() {
		if err := area.RemoveDownloads(); err != nil {
			s.Logger.Warn("cannot remove temporary files", "error", err)
		}
	}
}

// A transfer of a single file finishes even if a newer version appears meanwhile, and the newer
// version follows it. Otherwise saves that come faster than the link would never produce a revision.

// FindInstallableDownload returns the staged version of node, which may be older than the remote one, and its file. Both are nil if there is none.
func (s *Scheduler) FindInstallableDownload(node *tree.Node) (version *tree.Entry, file *transfer.File) {
	staged, isStaged := s.staged[node]
	switch {
	case isStaged && staged.Content == node.Remote.Content:
		return node.Remote, staged.File
	case isStaged && node.Synced.Equal(staged.startState.Synced) && (node.Synced != nil || node.Remote.Location == staged.startState.Remote.Location):
		return node.Remote.WithContent(staged.Content), staged.File
	}
	return nil, nil
}

// CancelObsoleteJobs ends each job whose only file has been deleted.
func (s *Scheduler) CancelObsoleteJobs() {
	for node, cancel := range s.cancellations {
		if s.running[node] == Download {
			if node.Remote == nil {
				cancel()
			}
		} else if node.Local == nil && (!node.IsDeletedLocally() || !s.Holds.IsRemovalHeld(node)) {
			cancel()
		}
	}
}
