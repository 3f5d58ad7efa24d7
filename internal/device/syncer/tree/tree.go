package tree

import (
	"iter"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Tree owns the nodes and their indexes. One goroutine uses it; only LookupLocalPath is safe on others.
type Tree struct {
	// OnChange, if set, is called after every change to a node other than the root.
	OnChange func(*Node)

	pathMutex sync.RWMutex // Held to write nodes and Node.Local, and by LookupLocalPath.
	nodes     []*Node      // Indexed by NodeID; nil for a free ID.
	freeIDs   []NodeID
	byFileID  map[api.FileID]NodeID
	unsaved   []*Node
}

// New returns a tree that holds only the root.
func New() *Tree {
	entry := &Entry{}
	root := &Node{ID: RootID, Kind: localfs.KindDirectory, FileID: api.RootID, Local: entry, Synced: entry, Remote: entry}
	return &Tree{nodes: []*Node{root}, byFileID: map[api.FileID]NodeID{api.RootID: RootID}}
}

// SetRootFileID makes the root stand for a subdirectory of the namespace. It is not stored. Another node loses fileID.
func (t *Tree) SetRootFileID(fileID api.FileID) {
	if owner := t.FindByFileID(fileID); owner != nil {
		t.unbindFileID(owner)
	}
	t.unbindFileID(t.Root())
	t.Root().FileID, t.byFileID[fileID] = fileID, RootID
}

// Root returns the root directory.
func (t *Tree) Root() *Node { return t.nodes[RootID] }

// Len returns the number of nodes, without the root.
func (t *Tree) Len() int { return len(t.nodes) - len(t.freeIDs) - 1 }

// GetMaxID returns the highest ID that any node has had since loading.
func (t *Tree) GetMaxID() NodeID { return NodeID(len(t.nodes) - 1) }

// Contains reports whether node has not been released.
func (t *Tree) Contains(node *Node) bool { return t.nodes[node.ID] == node }

// All yields every node except the root, in ID order.
func (t *Tree) All() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, node := range t.nodes[1:] {
			if node != nil && !yield(node) {
				return
			}
		}
	}
}

// AddNode returns a new node without entries.
func (t *Tree) AddNode(kind localfs.Kind) *Node {
	id := NodeID(len(t.nodes))
	if count := len(t.freeIDs); count > 0 {
		id, t.freeIDs = t.freeIDs[count-1], t.freeIDs[:count-1]
	}
	node := t.LoadNode(id)
	node.Kind = kind
	return node
}

// LoadNode returns the node with a stored ID, creating it if needed. FinishLoading follows the last call.
func (t *Tree) LoadNode(id NodeID) *Node {
	t.pathMutex.Lock()
	defer t.pathMutex.Unlock()
	if int(id) >= cap(t.nodes) {
		t.nodes = append(make([]*Node, 0, id+id/4+1), t.nodes...) // One allocation, even for a distant id.
	}
	t.nodes = t.nodes[:max(len(t.nodes), int(id)+1)]
	if t.nodes[id] == nil {
		t.nodes[id] = &Node{ID: id}
	}
	return t.nodes[id]
}

// FinishLoading marks all nodes as saved and makes the unused IDs available.
func (t *Tree) FinishLoading() {
	t.TakeUnsaved()
	for id, node := range t.nodes {
		if node == nil {
			t.freeIDs = append(t.freeIDs, NodeID(id))
		}
	}
}

// ReleaseNode frees the ID of a node that has no entries.
func (t *Tree) ReleaseNode(node *Node) {
	if !t.Contains(node) {
		return
	}
	t.unbindFileID(node)
	t.pathMutex.Lock()
	defer t.pathMutex.Unlock()
	t.nodes[node.ID] = nil
	t.freeIDs = append(t.freeIDs, node.ID)
}

// FindByID returns the node with id, or nil.
func (t *Tree) FindByID(id NodeID) *Node {
	if int(id) >= len(t.nodes) {
		return nil
	}
	return t.nodes[id]
}

// FindByFileID returns the node bound to a server file ID, or nil.
func (t *Tree) FindByFileID(fileID api.FileID) *Node {
	if id, isBound := t.byFileID[fileID]; isBound {
		return t.nodes[id]
	}
	return nil
}

// SetFileID binds node to fileID, which no other node may have. Zero unbinds it.
func (t *Tree) SetFileID(node *Node, fileID api.FileID) {
	t.unbindFileID(node)
	if node.FileID = fileID; fileID != 0 {
		t.byFileID[fileID] = node.ID
	}
	t.MarkChanged(node)
}

func (t *Tree) unbindFileID(node *Node) {
	delete(t.byFileID, node.FileID)
	node.FileID = 0
}

// SetLocal replaces the local entry of node.
func (t *Tree) SetLocal(node *Node, entry *Entry) {
	t.SetEntries(node, entry, node.Synced, node.Remote)
}

// SetSynced replaces the synced entry of node.
func (t *Tree) SetSynced(node *Node, entry *Entry) {
	t.SetEntries(node, node.Local, entry, node.Remote)
}

// SetRemote replaces the remote entry of node.
func (t *Tree) SetRemote(node *Node, entry *Entry) {
	t.SetEntries(node, node.Local, node.Synced, entry)
}

// SetEntries replaces the three entries of node. Equal entries become one pointer.
func (t *Tree) SetEntries(node *Node, local, synced, remote *Entry) {
	if synced.Equal(remote) {
		synced = remote
	}
	if local.Equal(remote) {
		local = remote
	} else if local.Equal(synced) {
		local = synced
	}
	updateChildIndexes(node, local, remote)
	t.pathMutex.Lock()
	node.Local, node.Synced, node.Remote = local, synced, remote
	t.pathMutex.Unlock()
	t.MarkChanged(node)
}

// TransferLocal gives the local entry of source, with its local children, to
// target at location. target must have the same kind and no local children.
func (t *Tree) TransferLocal(source, target *Node, location Location) {
	target.Fingerprint, source.Fingerprint = source.Fingerprint, localfs.Fingerprint{}
	const localFlags = MountPoint | Placeholder | Unrecorded
	target.Flags = target.Flags&^localFlags | source.Flags&(localFlags|Pinned)
	source.SetFlag(Unrecorded, false)
	target.Verification, target.Device, target.StubKey = source.Verification, source.Device, source.StubKey
	t.SetLocal(target, source.Local.WithLocation(location))
	for _, child := range t.ListChildren(Local, source) {
		t.SetLocal(child, child.Local.WithLocation(Location{target, child.Local.Name}))
	}
	t.SetLocal(source, nil)
}

// MarkChanged schedules node for saving and notifies OnChange.
func (t *Tree) MarkChanged(node *Node) {
	if node.ID == RootID || !t.Contains(node) {
		return
	}
	if !node.isUnsaved {
		node.isUnsaved = true
		t.unsaved = append(t.unsaved, node)
	}
	if t.OnChange != nil {
		t.OnChange(node)
	}
}

// CountUnsaved returns the number of nodes that TakeUnsaved would return.
func (t *Tree) CountUnsaved() int { return len(t.unsaved) }

// TakeUnsaved returns the nodes that changed since the last call.
func (t *Tree) TakeUnsaved() []*Node {
	unsaved := t.unsaved
	t.unsaved = nil
	for _, node := range unsaved {
		node.isUnsaved = false
	}
	return unsaved
}

// LookupLocalPath returns the current local path of a node, or "" if it has none. Any goroutine may call it.
func (t *Tree) LookupLocalPath(id NodeID) string {
	t.pathMutex.RLock()
	defer t.pathMutex.RUnlock()
	if int(id) >= len(t.nodes) || t.nodes[id] == nil {
		return ""
	}
	// The owner may be between two steps of detaching a subtree.
	for node := t.nodes[id]; node.ID != RootID; node = node.Local.Parent {
		if node.Local == nil {
			return ""
		}
	}
	return t.nodes[id].GetPath(Local)
}
