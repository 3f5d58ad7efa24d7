package tree

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// FindPackage returns the outermost package that is or contains node on side, or nil.
func FindPackage(side Side, node *Node) *Node {
	var outermost *Node
	for ; node.ID != RootID && node.GetEntry(side) != nil; node = node.GetEntry(side).Parent {
		if node.IsDirectory() && names.IsPackage(node.GetEntry(side).Name) {
			outermost = node
		}
	}
	return outermost
}

// FindDocument returns the package of n on either side, or else n.
func (n *Node) FindDocument() *Node {
	for _, side := range BothSides {
		if root := FindPackage(side, n); root != nil {
			return root
		}
	}
	return n
}

// FindDocumentParent returns the local directory that holds the local entry of n, or its package.
func (n *Node) FindDocumentParent() *Node {
	return cmp.Or(FindPackage(Local, n), n).Local.Parent
}

// FindGroup returns the sibling files that are valid only together with node, such as a database
// and its write-ahead log. The primary file comes first. It returns nil if node is alone.
func (t *Tree) FindGroup(node *Node) []*Node {
	for _, side := range node.listDistinctSides() {
		entry := node.GetEntry(side)
		if entry == nil || node.Kind != localfs.KindFile {
			continue
		}
		primaries := []*Node{node}
		if primaryName := companions.GetPrimaryName(entry.Name); primaryName != entry.Name {
			primaries = t.appendFiles(nil, Location{Parent: entry.Parent, Name: primaryName})
		}
		for _, primary := range primaries {
			if members := t.listMembers(primary); len(members) > 1 && slices.Contains(members, node) {
				return members
			}
		}
	}
	return nil
}

// listDistinctSides returns only one of BothSides if both have n at the same location.
func (n *Node) listDistinctSides() []Side {
	if n.Local != nil && n.Remote != nil && n.Local.Location == n.Remote.Location {
		return BothSides[:1]
	}
	return BothSides[:]
}

func (t *Tree) listMembers(primary *Node) []*Node {
	members := []*Node{primary}
	for _, side := range primary.listDistinctSides() {
		if entry := primary.GetEntry(side); entry != nil {
			for _, name := range companions.ListCompanionNames(entry.Name) {
				members = t.appendFiles(members, Location{Parent: entry.Parent, Name: name})
			}
		}
	}
	return members
}

// appendFiles appends the files that either side has at location, unless nodes has them.
func (t *Tree) appendFiles(nodes []*Node, location Location) []*Node {
	for _, side := range BothSides {
		if node := t.FindChild(side, location); node != nil && node.Kind == localfs.KindFile && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListDocumentMembers returns the package or group of node, or nil.
func (t *Tree) ListDocumentMembers(node *Node) []*Node {
	if root := node.FindDocument(); root != node {
		return slices.Concat(t.ListSubtree(Local, root), t.ListSubtree(Remote, root))
	}
	return t.FindGroup(node)
}
