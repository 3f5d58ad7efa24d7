package scanner

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A weak identity is only a hint; see localfs.Info.HasWeakIdentity. It never
// outweighs a name, and shows a move only if the metadata or the children agree.

// maxTimeRounding is the granularity of an mtime on FAT.
const maxTimeRounding = 2 * time.Second

func hasMetadataOf(entry *tree.Entry, info localfs.Info) bool {
	return entry != nil && (info.Kind != localfs.KindFile ||
		entry.Size == info.Size && time.Unix(0, entry.ModifiedTime).Sub(time.Unix(0, info.ModifiedTime)).Abs() < maxTimeRounding)
}

// isPlausibleMove reports whether entry, which has the identity of node, is that node.
func (s *Scanner) isPlausibleMove(node *tree.Node, entry arrival) bool {
	return !entry.info.HasWeakIdentity || s.resemblesNode(node, localfs.JoinPath(entry.parent.path, entry.info.Name), entry.info)
}

// resemblesNode is true for a directory that has at least half of the children of node, or is empty as node was.
func (s *Scanner) resemblesNode(node *tree.Node, entryPath string, info localfs.Info) bool {
	if node.Kind != info.Kind || !node.IsDirectory() {
		return node.Kind == info.Kind && hasMetadataOf(cmp.Or(node.Local, node.Synced), info)
	}
	side := tree.Local
	if node.Local == nil {
		side = tree.Remote
	}
	entries, err := s.filesystem.ReadDirectory(entryPath)
	requiredCount := (len(s.trees.ListChildren(side, node)) + 1) / 2
	if requiredCount == 0 {
		return err == nil && len(entries) == 0
	}
	return slices.ContainsFunc(entries, func(entry localfs.Info) bool {
		if child := s.trees.FindChild(side, tree.Location{Parent: node, Name: entry.Name}); child != nil && s.resemblesNode(child, entryPath+"/"+entry.Name, entry) {
			requiredCount--
		}
		return requiredCount == 0
	})
}

// isRenumberedDirectory reports whether info, which has the name of child, is child with another weak identity.
func isRenumberedDirectory(parent directory, child *tree.Node, info localfs.Info) bool {
	return info.HasWeakIdentity && info.Kind == localfs.KindDirectory && child.IsDirectory() && child.Fingerprint.Identity != info.Identity &&
		!child.HasFlag(tree.MountPoint) && !parent.hasMountPoint(info)
}

// isRenumberedFile is the same for a file. A volume without a ctime reports the mtime, which it may round at the next mount.
func isRenumberedFile(node *tree.Node, info localfs.Info) bool {
	return info.HasWeakIdentity && (node.Fingerprint.Stamp == info.Fingerprint().Stamp || info.ChangeTime == info.ModifiedTime && hasMetadataOf(node.Local, info))
}
