package jobs

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// stubDirectoryCount staging directories keep the jobs of a listing, and the renames of the engine, from waiting for one directory's lock.
const stubDirectoryCount = 64

// describeStub completes the file of a job of kind that writes or reads a stub.
func (s *Scheduler) describeStub(kind Kind, node *tree.Node, file *transfer.File) *transfer.File {
	if kind != Download {
		file.IsStub = node.IsStub()
		if source := s.LostChanges.FindSource(node); file.IsStub && source.FileID != 0 {
			file.Source = transfer.Version{Content: node.Local.Content, FileID: source.FileID, Revision: source.Revision}
		}
	} else if file.IsStub = !s.Storage.NeedsContent(node); file.IsStub {
		// No download resumes from the bytes of a stub.
		file.Path = fmt.Sprintf("%s/stubs-%d/%s", path.Dir(file.Path), node.ID/maxFilesPerBatch%stubDirectoryCount, path.Base(file.Path))
	}
	return file
}

// prepareStubs returns the files of a job of kind that are no stubs, and a function that handles the others in the job.
func (s *Scheduler) prepareStubs(kind Kind, files []*transfer.File) (completeFiles []*transfer.File, handleStubs func(context.Context)) {
	var stubs []*transfer.File
	for _, file := range files {
		if file.IsStub {
			stubs = append(stubs, file)
		} else {
			completeFiles = append(completeFiles, file)
		}
	}
	if len(stubs) == 0 {
		return files, func(context.Context) {}
	}
	historyKey := retention.GetHistoryKey(s.State.HistoryID)
	return completeFiles, func(ctx context.Context) {
		switch kind {
		case Download:
			s.Transfers.WriteStubs(stubs, func(file *transfer.File) []byte {
				return s.Storage.Stubs.EncodeStub(localfs.Placeholder{
					Namespace: s.Transfers.Namespace, HistoryKey: historyKey, FileID: file.FileID, Revision: file.Revision, ContentID: file.Content.ID, Size: file.Content.Size,
				})
			})
			for _, file := range stubs {
				_, _ = s.Storage.Stubs.Stat(file.Path) // It caches the placeholder, which the engine's goroutine would otherwise read.
			}
		case Upload:
			s.Transfers.ReferenceStubs(ctx, stubs, historyKey)
		default:
			s.Transfers.ExamineStubs(stubs)
		}
	}
}

// resubmissionTimeout is how long a document waits for another device to resubmit the content of its stubs.
const resubmissionTimeout = time.Minute

// refusedBlocks are those for which the server has refused a commit, while the remote entry of the node had revision.
type refusedBlocks struct {
	hashes   []block.Hash
	revision api.Seq
}

// goneContent is the result of an upload that has failed with transfer.ErrContentGone.
type goneContent struct {
	contentID block.Hash
	time      time.Time
}

// recordGoneContent reports whether the failure of file is one that the planner resolves.
func (s *Scheduler) recordGoneContent(node *tree.Node, file *transfer.File) bool {
	if errors.Is(file.Err, transfer.ErrContentGone) {
		s.goneContents[node] = goneContent{file.Content.ID, s.Now()}
		return s.IsContentGone(node)
	}
	return false
}

// IsContentGone reports whether node is a stub of content that an upload has not found on the server, and that its remote entry lacks.
func (s *Scheduler) IsContentGone(node *tree.Node) bool {
	return node.IsStub() && s.goneContents[node].contentID == node.Local.ID && !node.NeedsHash() && (node.Remote == nil || node.Remote.ID != node.Local.ID)
}

// MayContentReturn reports whether that upload was within resubmissionTimeout, and schedules a pass for when that ends.
func (s *Scheduler) MayContentReturn(node *tree.Node) bool {
	if s.Now().Sub(s.goneContents[node].time).Abs() >= resubmissionTimeout {
		return false
	}
	s.Queue.AddDeadline(s.goneContents[node].time.Add(resubmissionTimeout))
	return true
}
