package engine

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// A power loss can keep the bytes of a write and lose its timestamps, and a disk can damage bytes. A fingerprint
// from an earlier run therefore proves nothing. The two cannot be told apart, so such bytes become a conflict copy.

// scheduleVerifications runs at start-up. After a run that did not reach Stop, every file is read.
func (d *syncedDirectory) scheduleVerifications() {
	verification := tree.Unverified
	if d.state.NeedsVerification {
		verification = tree.VerificationDue
	}
	for node := range d.trees.All() {
		if node.Kind == localfs.KindFile && node.Fingerprint.Stamp != 0 {
			node.Verification = verification
		}
	}
	d.state.NeedsVerification = true
}

// verifyRemountedVolumes follows a scan. A volume that was mounted again may have lost power meanwhile, so its files are read.
func (d *syncedDirectory) verifyRemountedVolumes() {
	var mountIDs []uint64
	for _, volume := range append(tree.ListSortedNodes(d.mountPoints), d.trees.Root()) {
		mountID := d.scanner.GetMountID(volume)
		if mountID == 0 {
			continue
		}
		if mountIDs = append(mountIDs, mountID); slices.Contains(d.state.MountIDs, mountID) {
			continue
		}
		for _, node := range d.trees.ListSubtree(tree.Local, volume) {
			if node.Kind == localfs.KindFile {
				node.Verification = tree.VerificationDue
				d.queue.addVerification(node)
			}
		}
	}
	d.state.MountIDs = mountIDs
}

// maxQueuedVerificationCount bounds the files that are read before other work has its turn.
const maxQueuedVerificationCount = 256

// queueVerifications moves the next files of the backlog to the stack, once the previous ones have been read.
func (s *jobScheduler) queueVerifications() {
	if len(s.queue.verifications) == 0 || slices.Contains(slices.Collect(maps.Values(s.running)), verifyJob) {
		return
	}
	for count := 0; count < maxQueuedVerificationCount && len(s.queue.verifications) > 0; {
		if node := s.queue.takeVerification(); node.IsVerificationDue() {
			s.queue.pushNode(node)
			count++
		}
	}
}

// Stop records a clean shutdown. No step may follow it.
func (e *Engine) Stop() error {
	if !e.state.IsRestoreCheckPending {
		e.state.StopTime = e.config.Now().UnixNano()
	}
	e.state.NeedsVerification = false
	for node := range e.trees.All() {
		e.state.NeedsVerification = e.state.NeedsVerification || node.IsVerificationDue()
	}
	return e.saveStateDurably()
}

// verifyFiles reads one file at a time, because several jobs run at once.
func (s *jobScheduler) verifyFiles(ctx context.Context, files []*transfer.File) {
	for index := range files {
		s.transfers.VerifyFiles(ctx, files[index:index+1])
	}
}

// verifyWithoutJob reports whether the local entry of node is known to have its content.
func (s *jobScheduler) verifyWithoutJob(node *tree.Node) bool {
	if node.Verification != tree.Verified {
		file := s.describeFile(verifyJob, node)
		s.verifyFiles(context.Background(), []*transfer.File{file})
		s.completeVerification(node, file)
	}
	return node.Verification == tree.Verified
}

func (s *jobScheduler) completeVerification(node *tree.Node, file *transfer.File) {
	if file.Err == nil {
		node.Verification = tree.Verified
	} else if errors.Is(file.Err, transfer.ErrNeedsHash) {
		s.trees.DiscardContentID(node)
	}
}

// checkUnexplainedChange returns errStaleSave if the hashed file has new bytes that no known write explains.
func (d *syncedDirectory) checkUnexplainedChange(node *tree.Node, file *transfer.File) error {
	isUnexplained := func() bool {
		if file.WasOpen || node.Synced == nil || node.Synced.Size != file.Content.Size || node.Synced.HasSameData(file.Content) {
			return false
		}
		return d.accesses.getChangeCause(node) == attributesOnly || node.HasFlag(tree.PresumedUnwritten) && node.HasSyncedMetadata(file.Content.Size, file.Content.ModifiedTime)
	}
	defer node.SetFlag(tree.PresumedUnwritten, false)
	if isUnexplained() {
		d.accesses.applyEventsBeforeScan() // A writer may have closed the file just before the hash.
	}
	if !isUnexplained() {
		return nil
	}
	d.addNotice(node.GetPath(tree.Local), "has new bytes without a known write, from a power loss or disk damage; they are kept as a conflict")
	return d.discardBase(node)
}
