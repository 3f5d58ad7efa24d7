package engine

import (
	"io/fs"
	"maps"
	"path"

	"github.com/tessera-drive/tessera/block"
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
		switch remote := d.findByPath(tree.Remote, successorPath); {
		case remote == nil:
		case remote.Base != readbase.Unused:
			continue
		case document.IsDirectory() && maps.Equal(d.listDataIDs(tree.Local, document), d.listDataIDs(tree.Remote, remote)):
			continue // A package has no content ID that would show the equality.
		}
		if successor := d.findByPath(tree.Local, successorPath); successor == nil {
			d.config.Database.RecordVacatedBase(successorPath, base)
		} else if successor.Base == readbase.Unused && successor.Kind == document.Kind && findDocument(successor) == successor && successor.Local == successor.Synced {
			d.accesses.setBase(successor, base)
		}
	}
}

// listDataIDs describes the subtree root on side, by relative path.
func (d *syncedDirectory) listDataIDs(side tree.Side, root *tree.Node) map[string]block.Hash {
	dataIDs := map[string]block.Hash{}
	for _, member := range d.trees.ListSubtree(side, root) {
		dataIDs[getRelativePath(side, root, member)] = getDataID(member.GetEntry(side).Content)
	}
	return dataIDs
}
