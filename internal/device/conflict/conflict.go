// Package conflict is the conflict policy of sync: which version of a document survives, under
// which name, and what users are told. It has no I/O. A document is a file, a symlink, a package, or a file with its companions.
//
//   - Different edits on both sides make the local one a conflict copy.
//   - Of two different moves, the remote one wins.
//   - An edit or a move wins over a deletion.
//   - A lock file is not data, so each device keeps its own.
package conflict

// Change is what one side has done to a document since the version on which both agreed.
type Change struct{ IsEdited, IsMoved, IsDeleted bool }

// Changes describes both sides of one document. A creation is an edit.
type Changes struct {
	Local, Remote Change
	// HasSameContent means that the two sides are known to have equal bytes.
	HasSameContent bool
	// IsLockFile means that the local file marks a sibling as open; see names.IsLockFile.
	IsLockFile bool
}

// Resolution is the result of Resolve.
type Resolution uint8

const (
	// Merge applies the changes of each side to the other. If both moved, the remote location stands.
	Merge Resolution = iota
	// Delete applies a deletion.
	Delete
	// KeepLocal creates the document again on the server, as a conflict of the deleted one.
	KeepLocal
	// KeepRemote cancels the local deletion.
	KeepRemote
	// Copy makes the local version a conflict copy.
	Copy
	// KeepSeparate leaves each side with its own file until one of them is removed.
	KeepSeparate
)

// Resolve returns the resolution that loses no change of either side.
func Resolve(changes Changes) Resolution {
	local, remote := changes.Local, changes.Remote
	switch {
	case remote.IsDeleted && local.winsOverDeletion():
		return KeepLocal
	case local.IsDeleted && remote.winsOverDeletion():
		return KeepRemote
	case local.IsDeleted || remote.IsDeleted:
		return Delete
	case !local.IsEdited || !remote.IsEdited || changes.HasSameContent:
		return Merge
	case changes.IsLockFile:
		return KeepSeparate
	}
	return Copy
}

func (c Change) winsOverDeletion() bool { return !c.IsDeleted && (c.IsEdited || c.IsMoved) }

// Notices about a path, which status shows.
const (
	CopyNotice       = "saved as a conflict copy, because another device changed the original"
	KeptLocalNotice  = "was deleted on another device, and is kept because it changed here"
	KeptRemoteNotice = "was deleted here, and is restored because the server has changes that this device lacked"
	FormerPathNotice = "was saved here after another device renamed it"
)
