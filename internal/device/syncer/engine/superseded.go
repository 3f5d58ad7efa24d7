package engine

import "github.com/tessera-drive/tessera/internal/device/syncer/tree"

// A transfer of a single file finishes even if a newer version appears meanwhile, and the newer
// version follows it. Otherwise saves that come faster than the link would never produce a revision.

// findInstallableDownload returns the staged version of node, which may be older than the remote one, and its path. The path is "" if there is none.
func (s *jobScheduler) findInstallableDownload(node *tree.Node) (version *tree.Entry, stagedPath string) {
	staged, isStaged := s.staged[node]
	switch {
	case isStaged && staged.Content == node.Remote.Content:
		return node.Remote, staged.Path
	case isStaged && node.Synced.Equal(staged.startState.Synced) && (node.Synced != nil || node.Remote.Location == staged.startState.Remote.Location):
		return node.Remote.WithContent(staged.Content), staged.Path
	}
	return nil, ""
}

// cancelObsoleteJobs ends each job whose only file has been deleted.
func (s *jobScheduler) cancelObsoleteJobs() {
	for node, cancel := range s.cancellations {
		if s.running[node] == downloadJob {
			if node.Remote == nil {
				cancel()
			}
		} else if node.Local == nil && (!node.IsDeletedLocally() || !s.holds.isRemovalHeld(node)) {
			cancel()
		}
	}
}
