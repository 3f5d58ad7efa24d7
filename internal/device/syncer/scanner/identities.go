package scanner

import (
	"cmp"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A weak identity is only a hint; see localfs.Info.HasWeakIdentity. It shows
// a move only if that explains the entries on disk better than their names do.

// hasMetadataOf allows for the rounding of an mtime on FAT, to 10 ms or 2 s.
func hasMetadataOf(entry *tree.Entry, info localfs.Info) bool {
	if entry == nil || info.Kind != localfs.KindFile {
		return entry != nil
	}
	difference := time.Unix(0, entry.ModifiedTime).Sub(time.Unix(0, info.ModifiedTime)).Abs()
	return entry.Size == info.Size && (difference == 0 || difference < 2*time.Second && info.ModifiedTime%int64(10*time.Millisecond) == 0)
}

// isPlausibleMove reports whether entry, which has the identity of node, is that node.
func (s *Scanner) isPlausibleMove(node *tree.Node, entry arrival) bool {
	if !entry.info.HasWeakIdentity || !node.IsDirectory() {
		return !entry.info.HasWeakIdentity || hasMetadataOf(node.Synced, entry.info)
	}
	if node.Local == nil && node.Remote == nil {
		return false
	} else if s.isRecordedMove(node) { // An unlisted directory has no entries to compare.
		return true
	}
	entryPath, formerPath := localfs.JoinPath(entry.parent.path, entry.info.Name), node.GetPath(selectKnownSide(node))
	moved := s.compareDirectory(node, entryPath)
	if _, err := s.filesystem.Stat(formerPath); err == nil && api.FoldName(formerPath) != api.FoldName(entryPath) && s.compareDirectory(node, formerPath).score >= moved.score {
		return false
	}
	for _, side := range [...]tree.Side{tree.Local, tree.Remote} {
		if rival := s.trees.FindChild(side, entry.getLocation()); rival != nil && rival != node && s.compareDirectory(rival, entryPath).score >= moved.score {
			return false
		}
	}
	return moved.score > 0 || moved.differenceCount == 0
}

// resemblance compares a directory on disk with the subtree of a node.
type resemblance struct {
	// score counts the equal names, and the unchanged files once more. differenceCount counts the other entries of both.
	score, unchangedFileCount, differenceCount int
}

func selectKnownSide(node *tree.Node) tree.Side {
	if node.Local == nil {
		return tree.Remote
	}
	return tree.Local
}

func (s *Scanner) compareDirectory(node *tree.Node, directoryPath string) (result resemblance) {
	s.addResemblance(&result, selectKnownSide(node), node, directoryPath)
	return result
}

func (s *Scanner) addResemblance(result *resemblance, side tree.Side, node *tree.Node, directoryPath string) {
	entries, _ := s.filesystem.ReadDirectory(directoryPath) // An unreadable directory resembles nothing.
	result.differenceCount += len(s.trees.ListChildren(side, node))
	for _, entry := range entries {
		child := s.trees.FindChild(side, tree.Location{Parent: node, Name: entry.Name})
		switch {
		case names.IsDeviceLocal(entry.Name):
		case child == nil && s.IsIgnored(node.GetPath(side)+"/"+entry.Name, entry.Kind == localfs.KindDirectory):
			result.score++
		case child == nil || child.Kind != entry.Kind:
			result.differenceCount++
		case child.IsDirectory():
			result.score, result.differenceCount = result.score+1, result.differenceCount-1
			s.addResemblance(result, side, child, directoryPath+"/"+entry.Name)
		case hasMetadataOf(cmp.Or(child.Local, child.Synced), entry):
			result.score, result.differenceCount, result.unchangedFileCount = result.score+2, result.differenceCount-1, result.unchangedFileCount+1
		default:
			result.score++
		}
	}
}

// isRenumberedDirectory reports whether info has the name and most of the content of child, and another weak identity.
func (s *Scanner) isRenumberedDirectory(parent directory, child *tree.Node, info localfs.Info) bool {
	if !info.HasWeakIdentity || info.Kind != localfs.KindDirectory || !child.IsDirectory() || child.Fingerprint.Identity == info.Identity ||
		child.HasFlag(tree.MountPoint) || parent.hasMountPoint(info) {
		return false
	}
	result := s.compareDirectory(child, localfs.JoinPath(parent.path, info.Name))
	return result.unchangedFileCount > result.differenceCount
}

// isRenumberedFile is the same for a file. A volume without a ctime reports the mtime, which it may round at the next mount.
func isRenumberedFile(node *tree.Node, info localfs.Info) bool {
	return info.HasWeakIdentity && (node.Fingerprint.Stamp == info.Fingerprint().Stamp || info.ChangeTime == info.ModifiedTime && hasMetadataOf(cmp.Or(node.Local, node.Synced), info))
}
