package storage

import (
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A pin is a flag of a node, which follows moves and resubmissions, and a record by file ID, which outlives the node.

// trackPin keeps the flag and the record of node equal. Another history may have given a file ID to another entry.
func (p *Policy) trackPin(node *tree.Node) {
	if node.FileID == 0 {
		return
	}
	historyID, isStored := p.State.Pins.FindRecord(node.FileID)
	if isStored && historyID == p.State.HistoryID {
		node.SetFlag(tree.Pinned, true)
	} else if node.HasFlag(tree.Pinned) {
		p.State.Pins.SetRecord(node.FileID, p.State.HistoryID)
	}
}

// SetPinned pins or unpins the entry at the local path entryPath, durably.
func (p *Policy) SetPinned(entryPath string, isPinned bool) error {
	node := p.Trees.FindByPath(tree.Local, entryPath)
	switch {
	case p.Stubs == nil:
		return errors.New("every file of a synced directory is on disk; pins apply to a drive")
	case node == nil:
		return fmt.Errorf("%q is not a synced entry", entryPath)
	case !isPinned && node.ID != tree.RootID && node.Local.Parent.IsPinned():
		ancestor := node.Local.Parent
		for !ancestor.HasFlag(tree.Pinned) {
			ancestor = ancestor.Local.Parent
		}
		return fmt.Errorf("%q is pinned through the directory %q; unpin that one", entryPath, ancestor.GetPath(tree.Local))
	}
	for _, descendant := range p.Trees.ListSubtree(tree.Local, node) { // The pin of a directory replaces those beneath it.
		if descendant.HasFlag(tree.Pinned) {
			descendant.SetFlag(tree.Pinned, false)
			p.State.Pins.DeleteRecord(descendant.FileID)
			p.Trees.MarkChanged(descendant)
		}
	}
	node.SetFlag(tree.Pinned, isPinned)
	p.TrackNode(node) // MarkChanged skips the root.
	p.Trees.MarkChanged(node)
	p.UpdateStorage()
	p.Wake()
	return p.Store.SaveStateDurably()
}

// examineDirectory examines the local children of directory if it has gained or lost a pin, as by a move.
func (p *Policy) examineDirectory(directory *tree.Node) {
	isPinned := directory.Local != nil && directory.IsPinned()
	if isPinned == p.pinnedDirectories.Contains(directory) {
		return
	}
	p.pinnedDirectories.SetMembership(directory, isPinned)
	for _, child := range p.Trees.ListChildren(tree.Local, directory) {
		p.examineNode(child)
	}
}
