package scanner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// mount tells one mounting of a volume from the next.
type mount struct{ device, id uint64 }

// GetMountID returns the localfs.Info.MountID of the root or a mount point, or 0 until a scan has accepted its volume.
func (s *Scanner) GetMountID(node *tree.Node) uint64 { return s.verifiedMounts[node].id }

// holdReplacedVolume reports whether the mount point node now has another volume, and then leaves node as it was.
// The roots of two volumes may have one identity, and so may their serial numbers, so the files decide.
func (s *Scanner) holdReplacedVolume(node *tree.Node, path string, info localfs.Info) bool {
	current := mount{info.Device, info.MountID}
	if verified, isVerified := s.verifiedMounts[node]; isVerified && verified == current {
		return false
	}
	if !s.AcceptsMountChanges && !s.hasHalfOfSyncedFiles(node, path) && s.holdMountChange(node) {
		return true
	}
	s.verifiedMounts[node] = current
	return false
}

// hasHalfOfSyncedFiles reports whether at least half of the synced files beneath node are anywhere beneath path.
// A file counts if its stamp is unchanged, or both its inode and its name.
func (s *Scanner) hasHalfOfSyncedFiles(node *tree.Node, path string) bool {
	stamps, namesByIdentity := map[uint64]bool{}, map[uint64]string{}
	for _, member := range s.trees.ListSubtree(tree.Local, node) {
		if !member.IsDirectory() && member.Synced != nil {
			stamps[member.Fingerprint.Stamp], namesByIdentity[member.Fingerprint.Identity] = true, member.Local.Name
		}
	}
	requiredCount := (len(namesByIdentity) + 1) / 2
	for pending := []string{path}; requiredCount > 0 && len(pending) > 0; {
		directoryPath := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		entries, _ := s.filesystem.ReadDirectory(directoryPath) // The files of an unreadable directory do not count.
		for _, entry := range entries {
			if entry.Kind == localfs.KindDirectory {
				pending = append(pending, directoryPath+"/"+entry.Name)
			} else if stamps[entry.Fingerprint().Stamp] || namesByIdentity[entry.Identity] == entry.Name {
				requiredCount--
			}
		}
	}
	return requiredCount <= 0
}

// flagUnknownMount marks a missing directory as a mount point if its name now belongs to a directory with none of its entries.
func (s *Scanner) flagUnknownMount(missing *tree.Node) {
	path := missing.GetPath(tree.Local)
	info, err := s.filesystem.Stat(path)
	if err != nil || info.Kind != localfs.KindDirectory {
		return
	}
	isPresent := func(child *tree.Node) bool {
		_, err := s.filesystem.Stat(path + "/" + child.Local.Name)
		return err == nil
	}
	if !slices.ContainsFunc(s.trees.ListChildren(tree.Local, missing), isPresent) {
		missing.SetFlag(tree.MountPoint, true)
		s.trees.MarkChanged(missing)
	}
}
