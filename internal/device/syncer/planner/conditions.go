package planner

import "github.com/tessera-drive/tessera/internal/device/syncer/tree"

// Conditions is the planner's input besides the trees. No method changes the trees.
type Conditions interface {
	Work
	Selection
	Holds
	Saves
	Storage
}

// Work describes the jobs and the commit that are in progress.
type Work interface {
	// IsBusy reports whether node is in a job or commit, or waits for a retry.
	IsBusy(node *tree.Node) bool
	// HasJob reports whether a job is reading or downloading node.
	HasJob(node *tree.Node) bool
	// GetBatchedAction returns the action of node in the commit being assembled, or None.
	GetBatchedAction(node *tree.Node) Kind
	// FindCommittableUpload returns the state in which node was uploaded, if that version can join the commit by itself.
	FindCommittableUpload(node *tree.Node) (start tree.State, isFound bool)
	// NeedsComparison reports whether the remote file of node may have the local or the synced bytes under another content ID.
	NeedsComparison(node *tree.Node) bool
}

// Selection describes what this device stores.
type Selection interface {
	// IsExcluded reports whether the remote entry of node must not be on this device.
	IsExcluded(node *tree.Node) bool
	// HasOmittedEntries reports whether the last scan of the local directory node found an entry that is not synced.
	HasOmittedEntries(node *tree.Node) bool
	// KeepsLocalNames reports whether a colliding name changes on the server only.
	KeepsLocalNames() bool
	// LacksExclusiveRename reports whether node is on a volume to which no remote change is applied.
	LacksExclusiveRename(node *tree.Node) bool
}

// Holds describes the local changes that may not be what the user intends.
type Holds interface {
	// IsRemovalHeld reports whether it is too early to believe that node has left its synced location.
	IsRemovalHeld(node *tree.Node) bool
	// GetUploadHold returns the reason why one of nodes waits for a user's decision, or nil.
	GetUploadHold(nodes []*tree.Node) error
	// IsRestoreCheckPending reports whether the changes found at start-up may still turn out to come from a backup.
	IsRestoreCheckPending() bool
	// MayHaveReturned reports whether the server has deleted or moved an entry from the path of the local file node.
	MayHaveReturned(node *tree.Node) bool
	// IsRestoredEntry reports whether the new entry node came from a backup.
	IsRestoredEntry(node *tree.Node) bool
	// IsResubmitted reports whether the local change of node repeats a commit that a restored server lacks.
	IsResubmitted(node *tree.Node) bool
	// IsPurged reports whether node is the unedited copy of a purged file that a restored server lacks.
	IsPurged(node *tree.Node) bool
}

// Saves describes what applications have done.
type Saves interface {
	// HasStagedChange reports whether a DropCacheChange has refused changed, the local or remote entry of node.
	HasStagedChange(node *tree.Node, changed *tree.Entry) bool
	// FindRenamedFile returns the file that has left its synced location on both sides, or nil.
	FindRenamedFile(location tree.Location) *tree.Node
	// HasUncommittedWrite reports whether document was written while it had an unread revision.
	HasUncommittedWrite(document *tree.Node) bool
	// IsEditedBackup reports whether document is the backup of a save, and has an unread edit by another device.
	IsEditedBackup(document *tree.Node) bool
	// IsLockFile reports whether the local file of node marks a sibling document as open.
	IsLockFile(node *tree.Node) bool
}

// Storage describes the stubs of an on-demand directory.
type Storage interface {
	// NeedsHydration reports whether node is in sync, and is a stub that must be complete.
	NeedsHydration(node *tree.Node) bool
	// NeedsStub reports whether node is in sync, and is to get a new stub.
	NeedsStub(node *tree.Node) bool
	// IsContentGone reports whether an upload has found that the server lacks the content of the stub node.
	IsContentGone(node *tree.Node) bool
	// MayContentReturn reports whether that was so recently that another device may be about to resubmit it.
	MayContentReturn(node *tree.Node) bool
}
