package planner

import "github.com/tessera-drive/tessera/internal/device/syncer/tree"

// Kind is the type of an Action.
type Kind string

// Outcomes that require no work.
const (
	// None means that the node is in sync.
	None Kind = ""
	// Wait means that the node depends on a job, a commit or a timer.
	Wait Kind = "wait"
	// Skip means that the node is excluded from this device.
	Skip Kind = "skip"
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
)

// Actions on the disk.
const (
	// Hash computes the content ID of a local file.
	Hash Kind = "hash"
	// Verify checks that a local file still has the bytes of its content ID.
	Verify Kind = "verify"
	// Download creates or replaces the local entry with the remote one.
	Download Kind = "download"
	// MoveLocal moves the local entry to the remote location.
	MoveLocal Kind = "move local"
	// DeleteLocal removes an unchanged file or an empty directory.
	DeleteLocal Kind = "delete local"
	// VacateLocal moves the local entry to a temporary name, to break a dependency cycle.
	VacateLocal Kind = "vacate local"
	// CopyConflict turns the local version of Node, with its subtree, into a conflict copy.
	CopyConflict Kind = "copy conflict"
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
	// IsForDescendant is set if the planned node waits for a whole subtree, of which this action handles one entry.
	IsForDescendant bool
}

func (a Action) isDependency() bool {
	return a.Kind == awaitNode || a.Kind == awaitPackage || a.Kind == awaitDescendant || a.Kind == awaitLocalName || a.Kind == awaitRemoteName
}

// Conditions is the planner's input besides the trees.
type Conditions interface {
	// IsBusy reports whether node is in a job or commit, or waits for a retry.
	IsBusy(node *tree.Node) bool
	// GetBatchedAction returns the action of node in the commit being assembled, or None.
	GetBatchedAction(node *tree.Node) Kind
	// IsExcluded reports whether the remote entry of node must not be on this device.
	IsExcluded(node *tree.Node) bool
	// HasOmittedEntries reports whether the last scan of the local directory node found an entry that is not synced.
	HasOmittedEntries(node *tree.Node) bool
	// IsRemovalHeld reports whether it is too early to believe that node has left its synced location.
	IsRemovalHeld(node *tree.Node) bool
	// HasStagedChange reports whether a DropCacheChange has refused changed, the local or remote entry of node.
	HasStagedChange(node *tree.Node, changed *tree.Entry) bool
}
