package engine

import (
	"io/fs"
	"path"

	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// passBasesToTarget runs when a remote change gives the local symlink link the target newTarget. Applications
// save by path, so a document that was loaded through link is now saved to its counterpart beneath newTarget.
func (d *syncedDirectory) passBasesToTarget(link *tree.Node, newTarget string) {
	if link.Local == nil || link.Local.Target == "" || path.IsAbs(link.Local.Target) || path.IsAbs(newTarget) {
		return
	}
	directoryPath := link.Local.Parent.GetPath(tree.Local)
	oldPath, newPath := path.Join(directoryPath, link.Local.Target), path.Join(directoryPath, newTarget)
	oldRoot := d.findByPath(tree.Local, oldPath)
	if oldRoot == nil || oldRoot.ID == tree.RootID || !fs.ValidPath(newPath) {
		return
	}
	for _, document := range d.trees.ListSubtree(tree.Local, oldRoot) {
		if document.Base == readbase.Unused || findDocument(document) != document {
			continue
		}
		base, successorPath := document.Base.ApplyReplacement(document.Local.ID), path.Join(newPath, getRelativePath(tree.Local, oldRoot, document))
		if successor := d.findByPath(tree.Local, successorPath); successor == nil {
			d.config.Database.RecordVacatedBase(successorPath, base)
		} else if successor.Base == readbase.Unused && successor.Kind == document.Kind && findDocument(successor) == successor && successor.IsInSync() {
			d.accesses.setBase(successor, base)
		}
	}
}
