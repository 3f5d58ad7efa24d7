package tree

import (
	"path"

	"github.com/tessera-drive/tessera/internal/device/names"
)

// IsAtRemotePath reports whether the node and its ancestors have the same local and remote locations.
// Equal paths do not show that, because the server may have given the name of an ancestor to another directory.
func (n *Node) IsAtRemotePath() bool {
	for ; n.ID != RootID; n = n.Local.Parent {
		if n.Local == nil || n.Remote == nil || n.Local.Location != n.Remote.Location {
			return false
		}
	}
	return true
}

// IsBeneath reports whether n is ancestor or is in its local subtree.
func (n *Node) IsBeneath(ancestor *Node) bool {
	for n != ancestor && n.ID != RootID && n.Local != nil {
		n = n.Local.Parent
	}
	return n == ancestor
}

// IsInLocalTree reports whether n and all its local ancestors have local entries.
func (n *Node) IsInLocalTree() bool {
	for n.ID != RootID && n.Local != nil {
		n = n.Local.Parent
	}
	return n.ID == RootID
}

// GetDisplayPath returns the local path, or else the remote path, or "".
func (n *Node) GetDisplayPath() string {
	switch {
	case n.Local != nil:
		return n.GetPath(Local)
	case n.Remote != nil:
		return n.GetPath(Remote)
	}
	return ""
}

// GetRelativePath returns the path of member in the subtree root on side.
func GetRelativePath(side Side, root, member *Node) string {
	if member == root {
		return "."
	}
	return member.GetPath(side)[len(root.GetPath(side))+1:]
}

// FindByPath returns the node at entryPath on side, or nil.
func (t *Tree) FindByPath(side Side, entryPath string) *Node {
	if entryPath == "." {
		return t.Root()
	}
	parent := t.FindByPath(side, path.Dir(entryPath))
	if parent == nil {
		return nil
	}
	return t.FindChild(side, Location{Parent: parent, Name: path.Base(entryPath)})
}

// FindLocalLocation fails unless the local tree has the directory of entryPath.
func (t *Tree) FindLocalLocation(entryPath string) (location Location, isFound bool) {
	parent := t.FindByPath(Local, path.Dir(entryPath))
	return Location{Parent: parent, Name: path.Base(entryPath)}, parent != nil
}

// IsOccupied reports whether side has any spelling of the name of location.
func (t *Tree) IsOccupied(side Side, location Location) bool {
	for range t.FindOccupants(side, location) {
		return true
	}
	return false
}

// IsFree reports whether neither side occupies location.
func (t *Tree) IsFree(location Location) bool {
	return !t.IsOccupied(Local, location) && !t.IsOccupied(Remote, location)
}

// FindFreeLocation returns the first name from formatName that neither tree uses in parent.
func (t *Tree) FindFreeLocation(parent *Node, formatName func(attempt int) string) Location {
	for attempt := 1; ; attempt++ {
		if location := (Location{Parent: parent, Name: formatName(attempt)}); t.IsFree(location) {
			return location
		}
	}
}

// FindTemporaryLocation returns a free temporary name beside current.
func (t *Tree) FindTemporaryLocation(current Location) Location {
	return t.FindFreeLocation(current.Parent, func(attempt int) string { return names.FormatTemporaryName(current.Name, attempt) })
}
