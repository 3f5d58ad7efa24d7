package jobs

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// observation is the first time that a file was found unsettled or open with a fingerprint.
// It measures how long the file is unchanged without trusting the file's timestamps.
type observation struct {
	fingerprint localfs.Fingerprint
	time        time.Time
	settleTime  time.Time
}

// StartHash executes planner.Hash.
func (s *Scheduler) StartHash(ctx context.Context, node *tree.Node) error {
	s.DropStandaloneUpload(node)
	if err := s.checkGrowth(node); err != nil {
		return err
	}
	return s.StartJob(ctx, Hash, node)
}

func (s *Scheduler) completeHash(node *tree.Node, file *transfer.File) {
	if file.Err != nil {
		observed, now := s.observations[node], s.Now()
		if observed.fingerprint != node.Fingerprint {
			observed = observation{node.Fingerprint, now, workqueue.Never}
		}
		// Only this error accounts for the granularity of the volume's timestamps.
		if unsettled, isUnsettled := errors.AsType[transfer.UnsettledError](file.Err); isUnsettled {
			observed.settleTime = workqueue.GetEarlier(observed.settleTime, now.Add(max(unsettled.Remaining, s.SettleDelay)))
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
	node.Verification = tree.Verified
	s.Store.MarkEdited(node.Local.Parent)
	file.Err = s.checkUnexplainedChange(node, file)
	s.Accesses.ForgetChangeCause(node)
	s.Trees.SetLocal(node, node.Local.WithContent(file.Content))
}

// Each revision of a file is read whole by its sender and written whole by its receivers. A large
// file that is appended to again and again therefore waits for a pause, or until it has tripled.
const (
	growthFactor = 3
	// A file waits for appends that are up to one second apart for each gapRate bytes that it has, and at most maxAppendGap.
	gapRate      = 16 << 20
	maxAppendGap = time.Minute
)

// growth is the history of a large file since it last shrank or was replaced.
type growth struct {
	identity         uint64
	size, hashedSize int64
	// appendGap is the longest recent time between two appends.
	appendGap            time.Duration
	changeTime, hashTime time.Time
	// isAppending means that the last hash found the previous content unchanged at the start.
	isAppending bool
}

// TrackGrowth follows every change of node.
func (s *Scheduler) TrackGrowth(node *tree.Node) {
	current := s.growths[node]
	switch {
	case current == nil:
	case node.Local == nil || node.Fingerprint.Identity != current.identity || node.Local.Size < current.size:
		delete(s.growths, node)
	case node.Local.Size > current.size:
		now := s.Now()
		if current.appendGap = max(current.appendGap, now.Sub(current.changeTime)); current.appendGap > min(maxAppendGap, time.Duration(node.Local.Size/gapRate)*time.Second) {
			current.appendGap = 0
		}
		current.size, current.changeTime = node.Local.Size, now
	}
}

func (s *Scheduler) recordHashedSize(node *tree.Node, file *transfer.File) {
	if file.Content.Size < gapRate {
		return
	}
	if s.growths[node] == nil {
		s.growths[node] = &growth{identity: file.Fingerprint.Identity, size: file.Content.Size, changeTime: s.Now()}
	}
	current := s.growths[node]
	current.hashedSize, current.hashTime, current.isAppending = file.Content.Size, s.Now(), file.IsAppended
}

// checkGrowth returns a transfer.UnsettledError while another append to node is likely.
func (s *Scheduler) checkGrowth(node *tree.Node) error {
	current, now := s.growths[node], s.Now()
	if current == nil || !current.isAppending || current.size == current.hashedSize || current.size >= growthFactor*current.hashedSize {
		return nil
	}
	if dueTime := workqueue.GetEarlier(current.changeTime.Add(2*current.appendGap), current.hashTime.Add(s.OpenFileTimeout)); now.Before(dueTime) {
		return transfer.UnsettledError{Remaining: dueTime.Sub(now)}
	}
	return nil
}

// verifyFiles reads one file at a time, because several jobs run at once.
func (s *Scheduler) verifyFiles(ctx context.Context, files []*transfer.File) {
	for index := range files {
		s.Transfers.VerifyFiles(ctx, files[index:index+1])
	}
}

// VerifyWithoutJob reports whether the local entry of node is known to have its content.
func (s *Scheduler) VerifyWithoutJob(node *tree.Node) bool {
	if node.Verification != tree.Verified {
		file := s.describeFile(Verify, node)
		s.verifyFiles(context.Background(), []*transfer.File{file})
		s.completeVerification(node, file)
	}
	return node.Verification == tree.Verified
}

func (s *Scheduler) completeVerification(node *tree.Node, file *transfer.File) {
	if file.Err == nil {
		node.Verification = tree.Verified
	} else if errors.Is(file.Err, transfer.ErrNeedsHash) {
		s.Trees.DiscardContentID(node)
	}
}

// checkUnexplainedChange returns copies.ErrStaleSave if the hashed file has new bytes that no known write explains.
func (s *Scheduler) checkUnexplainedChange(node *tree.Node, file *transfer.File) error {
	isUnexplained := func() bool {
		if file.WasOpen || node.Synced == nil || node.Synced.Size != file.Content.Size || node.Synced.HasSameData(file.Content) {
			return false
		}
		return s.Accesses.HasOnlyNewAttributes(node) || node.HasFlag(tree.PresumedUnwritten) && node.HasSyncedMetadata(file.Content.Size, file.Content.ModifiedTime)
	}
	defer node.SetFlag(tree.PresumedUnwritten, false)
	if isUnexplained() {
		s.Accesses.ApplyEventsBeforeScan() // A writer may have closed the file just before the hash.
	}
	if !isUnexplained() {
		return nil
	}
	s.Store.AddNotice(node.GetPath(tree.Local), "has new bytes without a known write, from a power loss or disk damage; they are kept as a conflict")
	return s.Copies.DiscardBase(node)
}

// comparison holds the content IDs of three versions whose bytes a job has compared.
type comparison struct{ local, base, remote block.Hash }

func newComparison(file *transfer.File) comparison {
	return comparison{file.Content.ID, file.Base.Content.ID, file.Remote.Content.ID}
}

// describeVersions sets the versions whose bytes the local file of node may have.
func (s *Scheduler) describeVersions(file *transfer.File, node *tree.Node) {
	if remote := s.Trees.FindRemoteCounterpart(node); remote != nil {
		file.Remote = transfer.Version{Content: remote.Remote.Content, FileID: remote.FileID, Revision: remote.Revision, NodeID: remote.ID}
	}
	if node.Synced != nil && node.Synced.ID != file.Remote.Content.ID {
		file.Base = transfer.Version{Content: node.Synced.Content, FileID: node.FileID, NodeID: node.ID}
	} else if node.Synced != nil {
		file.Base = file.Remote
	}
	file.MayBeRestored = s.State.IsRestoreCheckPending && node.Synced != nil && node.Local.ModifiedTime < node.Synced.ModifiedTime
}

// NeedsComparison reports whether the remote file of node may have known bytes under another block list, and no job has checked that.
func (s *Scheduler) NeedsComparison(node *tree.Node) bool {
	file := &transfer.File{Content: node.Local.Content}
	s.describeVersions(file, node)
	versions, remoteSize := newComparison(file), file.Remote.Content.Size
	isDecided := versions.remote.IsZero() || versions.remote == versions.local || versions.remote == versions.base
	return !isDecided && (remoteSize == file.Content.Size || remoteSize == file.Base.Content.Size) && s.comparisons[node] != versions
}

func (s *Scheduler) completeComparison(node *tree.Node, file *transfer.File) {
	s.comparisons[node] = newComparison(file)
	if node.Local.ID != file.Content.ID {
		if node.Synced != nil && node.Synced.ID == node.Local.ID {
			// The same bytes have a new ID, so what was read or unread stays so.
			if node.Base == readbase.Pin(node.Synced.ID) {
				node.Base = readbase.Pin(file.Content.ID)
			}
			base := node.Synced.Content
			base.ID = file.Content.ID
			s.Trees.SetSynced(node, node.Synced.WithContent(base))
		}
		s.Trees.SetLocal(node, node.Local.WithContent(file.Content))
	}
	if file.IsRemoteUnchanged && node.Synced != nil && node.Synced.Content == file.Base.Content {
		base := file.Base.Content
		base.ID = file.Remote.Content.ID
		s.Trees.SetSynced(node, node.Synced.WithContent(base))
	}
}
