package engine

import (
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Applications save by path. One that has loaded and closed a document therefore saves to
// tree.Node.ReadPath after another device has moved the document. That save conflicts with the move.

// recordReadPaths runs before a remote change takes the subtree root away from rootPath.
func (l *accessLog) recordReadPaths(root *tree.Node, rootPath string) {
	prefixLength := len(root.GetPath(tree.Local))
	for _, node := range l.trees.ListSubtree(tree.Local, root) {
		if node.Base != readbase.Unused {
			l.recordReadPath(node, rootPath+node.GetPath(tree.Local)[prefixLength:])
		}
	}
}

// recordReadPath keeps an earlier path, because nothing has read node since.
func (l *accessLog) recordReadPath(node *tree.Node, readPath string) {
	if l.isObserving() && node.Base != readbase.Unused && node.ReadPath == nil && node.FindDocument() == node {
		node.ReadPath = &readPath
		l.trees.MarkChanged(node)
	}
}

// clearReadPath runs when document is read. An entry at the read path may be an earlier save, which is still to be linked.
func (l *accessLog) clearReadPath(document *tree.Node) {
	if document.ReadPath == nil {
		return
	}
	if _, err := l.filesystem.Stat(*document.ReadPath); err != nil || document.Local != nil && document.GetPath(tree.Local) == *document.ReadPath {
		delete(l.movedDocuments, *document.ReadPath)
	}
	document.ReadPath = nil
	l.trees.MarkChanged(document)
}

// findMovedDocument returns the document whose read path node has newly taken on disk, or nil.
func (l *accessLog) findMovedDocument(node *tree.Node) *tree.Node {
	if len(l.movedDocuments) == 0 || node.Synced != nil && !node.IsMoved(tree.Local) || companions.GetPrimaryName(node.Local.Name) != node.Local.Name {
		return nil
	}
	document := l.movedDocuments[node.GetPath(tree.Local)]
	if document == nil || document == node || document.Kind != node.Kind || document.IsDeletedLocally() {
		return nil
	}
	return document
}

// linkSaveAtReadPath precedes the commit of node. The save keeps its name, under which its application goes on saving.
// It returns errPostponed while the moved document is about to get its file ID.
func (c *saveChecker) linkSaveAtReadPath(node *tree.Node) error {
	switch document := c.accesses.findMovedDocument(node); {
	case document == nil || node.ConflictOf != 0:
	case document.Remote != nil || document.ConflictOf != 0:
		if c.copies.linkConflict(node, document); document.Remote == nil { // It is itself an uncommitted conflict.
			node.ConflictOf = document.ConflictOf
			node.SetFlag(tree.UnsentConflict, true)
		}
		c.copies.reportConflictCopy(node, node.Local.Location, conflict.FormerPathNotice)
		c.trees.MarkChanged(node)
	case node.ReadPath == nil && c.queue.delays[document].isTransient(): // Only one of two such documents waits.
		return errPostponed
	}
	return nil
}

func (d *delay) isTransient() bool { return d == nil || d.class == delayBrief }
