package planner

import "github.com/tessera-drive/tessera/internal/device/syncer/tree"

// Kind is the type of an Action.
type Kind string

// Outcomes that require no work.
const (
	// None means that the node is in sync.
	None Kind = ""
	// Wait means that the node depends on a job, a commit or a timer. Other, if set, is the busy node that has its name.
	Wait Kind = "wait"
	// Skip means that the node is excluded from this device.
	Skip Kind = "skip"
	// Hold means that the local change of Node waits for a user's decision, for Action.Reason.
	Hold Kind = "hold"
	// KeepSeparate means that Node is a lock file of which each side keeps its own version.
	KeepSeparate Kind = "keep separate"
)

// Actions that change only the trees.
const (
	// SetBase replaces the synced entry with Action.Base.
	SetBase Kind = "set base"
	// DropCacheChange is SetBase for a cache of a repository, unless Base turns out to have a staged change.
	DropCacheChange Kind = "drop cache change"
	// Rebind gives the local entry of Node to Other, which has that location on the
	// server. A local entry that Other has elsewhere goes to a new node.
	Rebind Kind = "rebind"
	// KeepLocal cancels the remote deletion of Members, which are then created again on the server.
	KeepLocal Kind = "keep local"
	// RecreateDirectory makes a new directory of Node, which the server has deleted and omitted entries have kept on disk.
	RecreateDirectory Kind = "recreate directory"
	// KeepRemote cancels the local deletion of Members, which are then downloaded again.
	KeepRemote Kind = "keep remote"
	// SplitSuccessor turns the move of the committed directory Other onto the deleted package Node into a deletion and a save of Node.
	SplitSuccessor Kind = "split successor"
	// RestoreReplaced cancels the deletion of a document that has an unread revision and was saved, so that the two conflict.
	RestoreReplaced Kind = "restore replaced"
	// RestoreBackup cancels the deletion of a save's backup, which another device has edited, and lists it as a conflict.
	RestoreBackup Kind = "restore backup"
	// AbandonChange makes the local entries of Members their bases, because a stub among them has content that the server no longer has.
	AbandonChange Kind = "abandon change"
	// AliasCollision is RenameCollision for a device that keeps its local names.
	AliasCollision Kind = "alias collision"
	// AdoptAlias gives the new local entry Other the remote name of Node as its alias.
	AdoptAlias Kind = "adopt alias"
)

// Actions on the disk.
const (
	// Hash computes the content ID of a local file.
	Hash Kind = "hash"
	// Verify checks that a local file still has the bytes of its content ID.
	Verify Kind = "verify"
	// Compare checks whether the remote files of Members only have other block lists for known bytes.
	Compare Kind = "compare"
	// Download creates or replaces the local entry with the remote one.
	Download Kind = "download"
	// Hydrate replaces the stub of a file that is in sync with its content.
	Hydrate Kind = "hydrate"
	// Evict replaces a file that is in sync, or its outdated stub, with a stub of the current revision.
	Evict Kind = "evict"
	// Distrust keeps a change that has tree.Unrecorded from counting as an edit.
	Distrust Kind = "distrust"
	// MoveLocal moves the local entry to the remote location.
	MoveLocal Kind = "move local"
	// DeleteLocal removes an unchanged file or an empty directory.
	DeleteLocal Kind = "delete local"
	// VacateLocal moves the local entry to a temporary name, to break a dependency cycle.
	VacateLocal Kind = "vacate local"
	// CopyConflict turns the local version of Node, with its subtree, into a conflict copy.
	CopyConflict Kind = "copy conflict"
	// CopyUnmovable is CopyConflict for an edited package whose volume forbids the move that its upload waits for.
	CopyUnmovable Kind = "copy unmovable"
	// CopyRestored gives a conflict name to Node, or to its package or group, because it came from a backup.
	CopyRestored Kind = "copy restored"
	// CopyIncomplete gives a conflict name to the package or group Node, because the content of one of its stubs is gone.
	CopyIncomplete Kind = "copy incomplete"
	// RenameCollision gives Node a conflict name, because Other keeps its name on the server.
	RenameCollision Kind = "rename collision"
	// DownloadPackage applies the remote changes of Members to the package Node at once.
	DownloadPackage Kind = "download package"
	// DeletePackage removes the package Node, whose entries are Members, while none of them is in use.
	DeletePackage Kind = "delete package"
	// DownloadGroup applies the remote changes of Members, a result of FindGroup, while none of them is in use.
	DownloadGroup Kind = "download group"
	// CopyGroup turns the local files of Members, a result of FindGroup, into a conflict copy.
	CopyGroup Kind = "copy group"
)

// Actions on the server.
const (
	// Upload creates or replaces the remote entry with the local one.
	Upload Kind = "upload"
	// CommitUploaded commits the version of Node that a job has uploaded, although Node has been saved again.
	CommitUploaded Kind = "commit uploaded"
	// MoveRemote moves the remote entry to the local location.
	MoveRemote Kind = "move remote"
	// DeleteRemote deletes the remote entry with its subtree.
	DeleteRemote Kind = "delete remote"
	// VacateRemote moves the remote entry to a temporary name, to break a dependency cycle.
	VacateRemote Kind = "vacate remote"
	// UploadPackage commits the local changes of Members to the package Node, or to the group of Node, at once.
	UploadPackage Kind = "upload package"
)

// Dependencies on Action.Other. PlanNode follows them and never returns one.
const (
	awaitNode       Kind = "await node"
	awaitPackage    Kind = "await package"
	awaitDescendant Kind = "await descendant"
	awaitLocalName  Kind = "await local name"
	awaitRemoteName Kind = "await remote name"
)

// Action is one step toward equal trees.
type Action struct {
	Kind    Kind
	Node    *tree.Node
	Other   *tree.Node
	Base    *tree.Entry
	Members []*tree.Node
	Reason  error
	// IsForDescendant is set if the planned node waits for a whole subtree, of which this action handles one entry.
	IsForDescendant bool
}

// ListNodes returns Node and Members.
func (a Action) ListNodes() []*tree.Node { return append([]*tree.Node{a.Node}, a.Members...) }

func (a Action) isDependency() bool {
	return a.Kind == awaitNode || a.Kind == awaitPackage || a.Kind == awaitDescendant || a.Kind == awaitLocalName || a.Kind == awaitRemoteName
}
