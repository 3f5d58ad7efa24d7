package tree

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/cherokee"
)

var nameSeed = maphash.MakeSeed()

// nameKey is a hash of a folded name. Lookups compare the names, so collisions are harmless.
type nameKey uint32

func computeNameKey(name string) nameKey {
	return nameKey(maphash.String(nameSeed, foldName(name)))
}

// foldName returns the key under which a new name collides.
func foldName(name string) string { return cherokee.CompleteFolding(api.FoldName(name)) }

// IsCherokeePair reports whether two nodes have colliding remote names, which servers before version 3 accepted.
func IsCherokeePair(left, right *Node) bool {
	return left.Remote != nil && right.Remote != nil && left.Remote.Parent == right.Remote.Parent &&
		foldName(left.Remote.Name) == foldName(right.Remote.Name) && api.FoldName(left.Remote.Name) != api.FoldName(right.Remote.Name)
}

// childIndex is a multimap of the nodes that have a local or remote entry in one
// directory. One pointer-free index for both sides costs about 15 bytes per synced file.
type childIndex struct {
	first    map[nameKey]NodeID
	overflow map[nameKey][]NodeID
}

func (c *childIndex) addChild(key nameKey, id NodeID) {
	if _, isOccupied := c.first[key]; !isOccupied {
		c.first[key] = id
		return
	}
	if c.overflow == nil {
		c.overflow = map[nameKey][]NodeID{}
	}
	c.overflow[key] = append(c.overflow[key], id)
}

func (c *childIndex) removeChild(key nameKey, id NodeID) {
	others := c.overflow[key]
	if len(others) == 0 {
		delete(c.first, key)
		return
	}
	if c.first[key] == id {
		c.first[key] = others[0]
	} else {
		others[slices.Index(others, id)] = others[0]
	}
	if c.overflow[key] = others[1:]; len(others) == 1 {
		delete(c.overflow, key)
	}
}

type indexSlot struct {
	parent *Node
	key    nameKey
}

// computeIndexSlots returns the distinct slots of two entries. Unused elements are zero.
func computeIndexSlots(local, remote *Entry) (slots [2]indexSlot) {
	if local != nil {
		slots[0] = indexSlot{local.Parent, computeNameKey(local.Name)}
	}
	if remote != nil && remote != local {
		if slot := (indexSlot{remote.Parent, computeNameKey(remote.Name)}); slot != slots[0] {
			slots[1] = slot
		}
	}
	return slots
}

func updateChildIndexes(node *Node, local, remote *Entry) {
	oldSlots, newSlots := computeIndexSlots(node.Local, node.Remote), computeIndexSlots(local, remote)
	for _, slot := range oldSlots {
		if slot.parent != nil && !slices.Contains(newSlots[:], slot) {
			slot.parent.children.removeChild(slot.key, node.ID)
		}
	}
	for _, slot := range newSlots {
		if slot.parent != nil && !slices.Contains(oldSlots[:], slot) {
			if slot.parent.children == nil {
				slot.parent.children = &childIndex{first: map[nameKey]NodeID{}}
			}
			slot.parent.children.addChild(slot.key, node.ID)
		}
	}
}

// FindOccupants yields the nodes whose entry on side is at location, under any spelling of the name.
func (t *Tree) FindOccupants(side Side, location Location) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		index := location.Parent.children
		if index == nil {
			return
		}
		yieldMatch := func(id NodeID) bool {
			entry := t.nodes[id].GetEntry(side)
			isMatch := entry != nil && entry.Parent == location.Parent &&
				(entry.Name == location.Name || foldName(entry.Name) == foldName(location.Name))
			return !isMatch || yield(t.nodes[id])
		}
		key := computeNameKey(location.Name)
		if id, isOccupied := index.first[key]; !isOccupied || !yieldMatch(id) {
			return
		}
		for _, id := range index.overflow[key] {
			if !yieldMatch(id) {
				return
			}
		}
	}
}

// FindChild returns the node whose entry on side is at location with the same spelling, or nil.
func (t *Tree) FindChild(side Side, location Location) *Node {
	for node := range t.FindOccupants(side, location) {
		if node.GetEntry(side).Name == location.Name {
			return node
		}
	}
	return nil
}

// ListChildren returns the children of directory on side, in ID order.
func (t *Tree) ListChildren(side Side, directory *Node) []*Node {
	if directory.children == nil {
		return nil
	}
	var children []*Node
	addChild := func(id NodeID) {
		if entry := t.nodes[id].GetEntry(side); entry != nil && entry.Parent == directory {
			children = append(children, t.nodes[id])
		}
	}
	for key, id := range directory.children.first {
		addChild(id)
		for _, id := range directory.children.overflow[key] {
			addChild(id)
		}
	}
	SortNodes(children)
	return slices.Compact(children) // A node that one side renamed is indexed under both names.
}

// ListSubtree returns node and its descendants on side, parents first.
func (t *Tree) ListSubtree(side Side, node *Node) []*Node {
	subtree := []*Node{node}
	for index := 0; index < len(subtree); index++ {
		subtree = append(subtree, t.ListChildren(side, subtree[index])...)
	}
	return subtree
}

// SortNodes sorts by ID, which makes the order of work independent of map iteration.
func SortNodes(nodes []*Node) {
	slices.SortFunc(nodes, func(left, right *Node) int { return cmp.Compare(left.ID, right.ID) })
}

// FindRemoteCounterpart returns the node that is on the server where node is on disk, or nil.
func (t *Tree) FindRemoteCounterpart(node *Node) *Node {
	if node.Remote != nil || node.ID == RootID {
		return node
	}
	return t.FindRemoteAtLocation(node.Local.Location)
}

// FindRemoteAtLocation returns the remote node that corresponds to localLocation, or nil.
func (t *Tree) FindRemoteAtLocation(localLocation Location) *Node {
	if parent := t.FindRemoteCounterpart(localLocation.Parent); parent != nil {
		return t.FindChild(Remote, Location{Parent: parent, Name: localLocation.Name})
	}
	return nil
}
