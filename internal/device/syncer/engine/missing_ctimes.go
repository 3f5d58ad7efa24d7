package engine

import (
	"cmp"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// On a volume without ctimes, such as exFAT, an edit that keeps the size and the mtime also keeps the fingerprint.
// A file there is therefore read again once nothing else delays its replacement or removal.

func lacksChangeTime(info localfs.Info) bool {
	return info.HasWeakIdentity && info.ChangeTime <= info.ModifiedTime
}

// requireFinalRead returns errPostponed until node, whose metadata is info, has had that read.
func (s *jobScheduler) requireFinalRead(node *tree.Node, info localfs.Info) error {
	if !lacksChangeTime(info) || node.Local == nil || !hasSyncedData(node) {
		return nil
	}
	if node.Remote != nil && node.Local.HasSameData(node.Remote.Content) && !s.isExcluded(node) {
		return nil // Its bytes stay.
	}
	if !s.requestedFinalReads[node] && node.Verification == tree.Verified {
		node.Verification = tree.Unverified
		s.queue.pushNode(node)
	}
	if s.requestedFinalReads[node] = true; node.Verification != tree.Verified {
		return errPostponed
	}
	return nil
}

// requireFinalReads is requireFinalRead for the members of the package root, whose metadata is current.
func (s *jobScheduler) requireFinalReads(root *tree.Node, current staging.Snapshot) (err error) {
	for _, member := range s.trees.ListSubtree(tree.Local, root) {
		err = cmp.Or(err, s.requireFinalRead(member, current[getRelativePath(tree.Local, root, member)]))
	}
	return err
}

// checkUnusedSinceRead is usageMonitor.checkUnused. After a use of the subtree root, its final reads are repeated.
func (s *jobScheduler) checkUnusedSinceRead(root *tree.Node) error {
	err := s.usage.checkUnused(root)
	if err != nil && len(s.requestedFinalReads) > 0 {
		for _, node := range s.trees.ListSubtree(tree.Local, root) {
			delete(s.requestedFinalReads, node)
		}
	}
	return err
}
