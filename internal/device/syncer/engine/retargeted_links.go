package engine

import (
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// maxSymlinkCount is the number of symlinks that Linux follows in one path.
const maxSymlinkCount = 40

// passBasesToTarget runs when a remote change gives the local symlink link the target newTarget. Applications
// save by path, so a document that was loaded through link is now saved to its counterpart beneath newTarget.
func (d *syncedDirectory) passBasesToTarget(link *tree.Node, newTarget string) {
	if link.Local == nil || link.Local.Target == "" {
		return
	}
	directoryPath := link.Local.Parent.GetPath(tree.Local)
	oldPath, isOldInside := d.resolveTarget(tree.Local, directoryPath, link.Local.Target)
	newPath, isNewInside := d.resolveTarget(tree.Remote, directoryPath, newTarget)
	if isOldInside && isNewInside {
		d.passBases(oldPath, newPath, map[*tree.Node]bool{link: true})
	}
}

// passBases takes two results of resolveTarget. It follows each symlink beneath oldPath once.
func (d *syncedDirectory) passBases(oldPath, newPath string, isFollowed map[*tree.Node]bool) {
	oldRoot := d.findByPath(tree.Local, oldPath)
	if oldRoot == nil || oldRoot.ID == tree.RootID || oldPath == newPath {
		return
	}
	for _, node := range d.trees.ListSubtree(tree.Local, oldRoot) {
		isNewLink := node.Kind == localfs.KindSymlink && !isFollowed[node]
		if !isNewLink && (node.Base == readbase.Unused || findDocument(node) != node) {
			continue
		}
		switch successorPath, isInside := d.resolveTarget(tree.Remote, newPath, getRelativePath(tree.Local, oldRoot, node)); {
		case !isInside:
		case isNewLink:
			isFollowed[node] = true
			if targetPath, isInside := d.resolveTarget(tree.Local, ".", node.GetPath(tree.Local)); isInside {
				d.passBases(targetPath, successorPath, isFollowed)
			}
		default:
			d.passBase(node, successorPath)
		}
	}
}

func (d *syncedDirectory) passBase(document *tree.Node, successorPath string) {
	contentID := document.Local.ID
	if document.IsDirectory() {
		contentID = d.accesses.computePackageID(document)
	}
	base := document.Base.ApplyReplacement(contentID)
	if remote := d.findByPath(tree.Remote, successorPath); remote != nil && remote.Base != readbase.Unused {
		return
	}
	if successor := d.findByPath(tree.Local, successorPath); successor == nil {
		d.config.Database.RecordVacatedBase(successorPath, base)
	} else if successor.ID != tree.RootID && successor.Base == readbase.Unused && successor.Kind == document.Kind && findDocument(successor) == successor && successor.Local == successor.Synced {
		d.accesses.setBase(successor, base)
		d.accesses.successors = append(d.accesses.successors, successor)
	}
}

// resolveTarget returns the path without symlinks that target names in the directory at directoryPath. That path need not exist on side.
// isInside is false for a loop, and for a path outside the synced directory.
func (d *syncedDirectory) resolveTarget(side tree.Side, directoryPath, target string) (resolvedPath string, isInside bool) {
	resolvedPath = directoryPath
	for linkCount := 0; target != ""; {
		if path.IsAbs(target) {
			if d.config.FindRelativePath == nil {
				return "", false
			}
			if target, isInside = d.config.FindRelativePath(target); !isInside {
				return "", false
			}
			resolvedPath = "."
		}
		name, remainder, _ := strings.Cut(target, "/")
		entryPath := path.Join(resolvedPath, name)
		if target = strings.TrimLeft(remainder, "/"); !fs.ValidPath(entryPath) || linkCount > maxSymlinkCount {
			return "", false
		}
		if node := d.findByPath(side, entryPath); node != nil && node.Kind == localfs.KindSymlink {
			target, linkCount = node.GetEntry(side).Target+"/"+target, linkCount+1
		} else {
			resolvedPath = entryPath
		}
	}
	return resolvedPath, true
}

// computePackageID stands in for the content ID that a package lacks. It covers the relative paths and the data of the local subtree root.
func (l *accessLog) computePackageID(root *tree.Node) block.Hash {
	dataIDs := map[string]block.Hash{}
	for _, member := range l.trees.ListSubtree(tree.Local, root) {
		dataIDs[getRelativePath(tree.Local, root, member)] = getDataID(member.Local.Content)
	}
	var description []byte
	for _, relativePath := range slices.Sorted(maps.Keys(dataIDs)) {
		dataID := dataIDs[relativePath]
		description = append(append(description, relativePath+"\x00"...), dataID[:]...)
	}
	return block.Sum(description)
}

// unpinEqualPackages makes each newly installed package its own base, if it has the data of the package whose base it has inherited.
func (l *accessLog) unpinEqualPackages() {
	for _, root := range l.successors {
		hasPassedBase := root.IsDirectory() && root.Base.IsPinned() && root.Base != readbase.Pin(block.Hash{})
		if hasPassedBase && isBeneath(root, l.trees.Root()) && root.Base == readbase.Pin(l.computePackageID(root)) {
			l.setBase(root, readbase.Current)
		}
	}
	l.successors = nil
}
