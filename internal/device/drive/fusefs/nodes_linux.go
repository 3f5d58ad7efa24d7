package fusefs

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// node is an inode that the kernel knows, or an ancestor of one.
type node struct {
	id uint64
	// volume is nil for the top directory, and for a symlink in it, which has linkTarget.
	volume     *Volume
	linkTarget atomic.Pointer[string]
	kind       localfs.Kind
	// inodeNumber is the st_ino. It outlasts hydration.
	inodeNumber uint64
	// watchKey is the localfs.Info.GetWatchKey of a directory.
	watchKey atomic.Uint64
	// mayBeCached means that the kernel may have pages of the file, and can serve a read without a request.
	mayBeCached atomic.Bool
	io          ioState
	lostWrites  lostWrites
	// hydrationMutex allows one download of the file at a time.
	hydrationMutex sync.Mutex
	// hasUnsyncedHydration means that a power loss could bring the stub back.
	hasUnsyncedHydration atomic.Bool

	// nodeTable.mutex guards the remaining fields.

	identity    uint64
	lookupCount uint64
	// locations has several elements for a file with hard links, and none for a detached node or the root of a volume.
	locations []location
	children  map[string]*node
	handles   []*handle
	// remains is an O_PATH handle of an entry that a process has deleted. It serves the requests that had resolved the name before.
	remains *handle
}

type location struct {
	parent *node
	name   string
}

type identityKey struct {
	volume   *Volume
	identity uint64
}

// nodeTable maps the kernel's IDs to nodes and handles, and nodes to paths.
type nodeTable struct {
	mutex   sync.RWMutex
	lastID  uint64
	nodes   map[uint64]*node
	handles map[uint64]*handle
	// identities omits detached files without a handle, because their identity may pass to a new file.
	identities map[identityKey]*node
}

func newNodeTable() *nodeTable {
	top := &node{id: fuse.FUSE_ROOT_ID, kind: localfs.KindDirectory, inodeNumber: fuse.FUSE_ROOT_ID}
	return &nodeTable{lastID: top.id, nodes: map[uint64]*node{top.id: top}, handles: map[uint64]*handle{}, identities: map[identityKey]*node{}}
}

func (n *node) isRoot() bool { return n.volume == nil || n.volume.root == n }

func (t *nodeTable) getNode(id uint64) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.nodes[id]
}

func (t *nodeTable) addNodeLocked(volume *Volume, kind localfs.Kind, identity uint64) *node {
	t.lastID++
	added := &node{id: t.lastID, volume: volume, kind: kind, inodeNumber: identity, identity: identity}
	t.nodes[added.id] = added
	return added
}

// addRoot returns the root node of volume, which is never forgotten.
func (t *nodeTable) addRoot(volume *Volume, inodeNumber uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addNodeLocked(volume, localfs.KindDirectory, inodeNumber)
}

// addLink returns a symlink of the top directory, which is never forgotten.
func (t *nodeTable) addLink(inodeNumber uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addNodeLocked(nil, localfs.KindSymlink, inodeNumber)
}

// getPath returns the path and identity of target. Its error, ESTALE, makes the kernel look up the name again.
func (t *nodeTable) getPath(target *node) (path string, identity uint64, err error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if target.isRoot() {
		return ".", target.identity, nil
	}
	for _, start := range target.locations {
		components, current := []string{start.name}, start.parent
		for ; len(current.locations) > 0; current = current.locations[0].parent {
			components = append(components, current.locations[0].name)
		}
		if current.isRoot() {
			slices.Reverse(components)
			return strings.Join(components, "/"), target.identity, nil
		}
	}
	return "", 0, syscall.ESTALE
}

// findByIdentity returns nil if no node of volume has identity.
func (t *nodeTable) findByIdentity(volume *Volume, identity uint64) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.identities[identityKey{volume, identity}]
}

// listLocations returns the names by which the kernel knows target.
func (t *nodeTable) listLocations(target *node) []location {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(target.locations)
}

// findNode returns the node at path beneath root, or nil.
func (t *nodeTable) findNode(root *node, path string) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for name := range strings.SplitSeq(path, "/") {
		if name != "." && root != nil {
			root = root.children[name]
		}
	}
	return root
}

// attachEntry returns the node of the entry that info describes, and adds lookupCount references of the kernel.
func (t *nodeTable) attachEntry(at location, info localfs.Info, lookupCount uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := identityKey{at.parent.volume, info.Identity}
	child := t.identities[key]
	// Without hard links, a node with another name belongs to an earlier inode, or was moved behind this process.
	if child == nil || child.kind != info.Kind || !info.HasOtherLinks && len(child.locations) > 0 && !slices.Contains(child.locations, at) {
		child = t.addNodeLocked(key.volume, info.Kind, info.Identity)
		t.identities[key] = child
	}
	child.watchKey.Store(info.GetWatchKey())
	child.lookupCount += lookupCount
	t.setChildLocked(at, child)
	return child
}

// setChildLocked gives the name at to child, which may be nil.
func (t *nodeTable) setChildLocked(at location, child *node) {
	previous := at.parent.children[at.name]
	if previous == child {
		return
	}
	if delete(at.parent.children, at.name); child != nil {
		if at.parent.children == nil {
			at.parent.children = map[string]*node{}
		}
		at.parent.children[at.name], child.locations = child, append(child.locations, at)
	}
	if previous != nil {
		previous.locations = slices.DeleteFunc(previous.locations, func(other location) bool { return other == at })
		t.pruneNodeLocked(previous)
	}
	t.pruneNodeLocked(at.parent)
}

// pruneNodeLocked drops what is no longer needed of target.
func (t *nodeTable) pruneNodeLocked(target *node) {
	if target.isRoot() || len(target.handles) > 0 {
		return
	}
	isUnused := target.lookupCount == 0 && len(target.children) == 0
	if key := (identityKey{target.volume, target.identity}); t.identities[key] == target && (isUnused || len(target.locations) == 0 && target.kind != localfs.KindDirectory) {
		delete(t.identities, key)
	}
	if isUnused {
		if delete(t.nodes, target.id); target.remains != nil {
			go syscall.Close(target.remains.descriptor) // It frees the blocks of the file, which can be slow.
			target.remains = nil
		}
		for len(target.locations) > 0 {
			t.setChildLocked(target.locations[0], nil)
		}
	}
}

// detachEntry follows the deletion of the entry at.
func (t *nodeTable) detachEntry(at location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if child := at.parent.children[at.name]; child != nil && child.kind == localfs.KindDirectory {
		delete(t.identities, identityKey{child.volume, child.identity})
	}
	t.setChildLocked(at, nil)
}

// moveEntry follows a rename, or an exchange. A location without a parent is outside the tree that the kernel sees.
func (t *nodeTable) moveEntry(source, target location, isExchange bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var moved, replaced *node
	if source.parent != nil {
		moved = source.parent.children[source.name]
	}
	if target.parent != nil && isExchange {
		replaced = target.parent.children[target.name]
	}
	// References keep the nodes and their parents while they have no location or child.
	for _, retained := range [...]*node{moved, replaced, source.parent, target.parent} {
		if retained != nil {
			retained.lookupCount++
			defer t.forgetNodeLocked(retained, 1)
		}
	}
	if target.parent != nil {
		t.setChildLocked(target, moved)
	}
	if source.parent != nil {
		t.setChildLocked(source, replaced)
	}
	if replaced != nil && len(replaced.locations) > 0 {
		t.identities[identityKey{replaced.volume, replaced.identity}] = replaced
	}
}

// setIdentity follows the opening of a root, and a hydration on a volume where that changes the identity.
func (t *nodeTable) setIdentity(target *node, identity uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.identities, identityKey{target.volume, target.identity})
	target.identity, t.identities[identityKey{target.volume, identity}] = identity, target
}

func (t *nodeTable) forgetNode(target *node, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetNodeLocked(target, lookupCount)
}

func (t *nodeTable) forgetNodeLocked(target *node, lookupCount uint64) {
	target.lookupCount -= min(lookupCount, target.lookupCount)
	t.pruneNodeLocked(target)
}

func (t *nodeTable) addHandle(added *handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	added.id, t.handles[t.lastID], added.node.handles = t.lastID, added, append(added.node.handles, added)
}

func (t *nodeTable) getHandle(id uint64) *handle {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.handles[id]
}

func (t *nodeTable) removeHandle(removed *handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.handles, removed.id)
	removed.node.handles = slices.DeleteFunc(removed.node.handles, func(other *handle) bool { return other == removed })
	t.pruneNodeLocked(removed.node)
}

// listHandles returns the handles of target, which may be nil. They stay open while Volume.pathLock is held exclusively.
func (t *nodeTable) listHandles(target *node) []*handle {
	if target == nil {
		return nil
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(target.handles)
}

// useHandle calls use with a handle of target that stays open meanwhile. It returns ESTALE if there is none.
func (t *nodeTable) useHandle(target *node, use func(*handle) error) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if len(target.handles) > 0 {
		return use(target.handles[0])
	} else if target.remains != nil && len(target.locations) == 0 {
		return use(target.remains)
	}
	return syscall.ESTALE
}

// setRemains precedes the detachment of a deleted node. It reports false if the node needs no remains.
func (t *nodeTable) setRemains(remains *handle) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := remains.node
	if target.remains != nil || len(target.locations) != 1 {
		return false
	}
	target.remains = remains
	return true
}

// isDeleted reports whether a process has deleted the last name of target. It is false if the engine has replaced or removed it.
func (t *nodeTable) isDeleted(target *node) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return target.remains != nil && len(target.locations) == 0
}

// listMappableNodes returns the IDs of the files that may have a writable mapping.
func (t *nodeTable) listMappableNodes() (ids []uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, opened := range t.handles {
		if opened.isMappable() {
			ids = append(ids, opened.node.id)
		}
	}
	return ids
}
