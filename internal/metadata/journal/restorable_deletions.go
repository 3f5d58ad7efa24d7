package journal

import "github.com/tessera-drive/tessera/api"

// A directory that is undeleted into another of its name keeps its deletion, because only its descendants return.
// A listing of restorable entries omits it, and gives every other entry the path to which it would return.

// maxExaminedEntries bounds the descendants that one page compares. A directory that exceeds it stays listed.
const maxExaminedEntries = 50_000

type restorableFilter struct {
	current             *view
	remainingEntryCount int
}

// findRestorable returns deletion at the destination of its undeletion, or nil if nothing of it is left to undelete.
func (f *restorableFilter) findRestorable(deletion *entry) *entry {
	planner := &undeletionPlanner{past: f.current.withSeq(deletion.Revision - 1), current: f.current, destinationByID: map[uint64]*undeletionDestination{}}
	if root := planner.past.findByID(deletion.FileId); root != nil && root.isDirectory() && planner.planRoot(root, true) == nil && f.isRestored(planner, root) {
		return nil
	}
	located, _ := f.current.followAncestors(deletion)
	return located
}

// isRestored reports whether every descendant of root has returned, to any path, or has an equal entry at its destination.
func (f *restorableFilter) isRestored(planner *undeletionPlanner, root *entry) bool {
	hasReturnedEntry := false
	// The first page is short, because the first file of most directories is still deleted.
	for afterPath, limit := "", 4; f.remainingEntryCount > 0; limit = api.DefaultListLimit {
		walk := treeWalk{view: planner.past, isRecursive: true, limit: limit}
		walk.visitDirectory(root, afterPath)
		f.remainingEntryCount -= len(walk.entries)
		for _, source := range walk.entries {
			afterPath = getRelativePath(source, root)
			switch destination := planner.planEntry(source); {
			case planner.hasReturned(source):
				hasReturnedEntry = hasReturnedEntry || !source.IsPurged
			case source.isDirectory() && !planner.isMerge: // The directory that received the files may have been renamed since.
			case destination.operation != nil || destination.isOmitted && !areDirectories(source, destination.occupant):
				return false
			}
		}
		if len(walk.entries) < limit {
			return planner.isMerge || hasReturnedEntry
		}
	}
	return false
}
