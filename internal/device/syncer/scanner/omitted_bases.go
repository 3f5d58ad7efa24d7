package scanner

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// An entry that the rules begin to omit leaves the local tree, so that its absence is never a deletion. Its synced
// entry is kept beside the trees while it stays on disk. If the rules include it again, it merges like an entry that was offline.

// BaseTable stores the bases of omitted entries.
type BaseTable interface {
	FindRecord(key tree.OmittedKey) (base tree.OmittedBase, isFound bool)
	SetRecord(key tree.OmittedKey, base tree.OmittedBase)
	DeleteRecord(key tree.OmittedKey)
	All() iter.Seq2[tree.OmittedKey, tree.OmittedBase]
}

// recordOmission precedes the removal of the ignored subtree root from the local tree.
func (s *Scanner) recordOmission(root *tree.Node) {
	s.recordDeselection(root)
	for _, node := range s.trees.ListSubtree(tree.Local, root) {
		s.OnOmission(node)
		if s.Bases == nil || node.Local.Parent.FileID == 0 {
			continue
		}
		base := tree.OmittedBase{Kind: node.Kind}
		if node.Synced != nil && !node.IsMoved(tree.Local) {
			base.HistoryID, base.FileID, base.Content = s.GetHistoryID(), node.FileID, node.Synced.Content
			if node.Local == node.Synced && !node.HasFlag(tree.HashedWhileOpen) && !node.IsVerificationDue() {
				base.Stamp = node.Fingerprint.Stamp
			}
		}
		s.Bases.SetRecord(tree.OmittedKey{ParentID: node.Local.Parent.FileID, Name: node.Local.Name}, base)
	}
}

// findBase returns the record of the entry called name in the directory parentID.
func (s *Scanner) findBase(parentID api.FileID, name string) (base tree.OmittedBase, isFound bool) {
	if s.Bases == nil {
		return base, false
	}
	return s.Bases.FindRecord(tree.OmittedKey{ParentID: parentID, Name: name})
}

// findDirectoryID returns the file ID of the directory on disk at directoryPath, which may be omitted, or 0.
func (s *Scanner) findDirectoryID(directoryPath string) api.FileID {
	node, fileID := s.trees.Root(), s.trees.Root().FileID
	for name := range strings.SplitSeq(directoryPath, "/") {
		if name == "." {
			break
		} else if node != nil {
			node = s.trees.FindChild(tree.Local, tree.Location{Parent: node, Name: name})
		}
		if base, _ := s.findBase(fileID, name); node == nil {
			fileID = base.FileID
		} else {
			fileID = node.FileID
		}
	}
	return fileID
}

// addNode returns the node for an entry that continues no vanished one. An entry that was omitted gets its base back.
func (s *Scanner) addNode(entry arrival) *tree.Node {
	base, _ := s.findBase(cmp.Or(entry.parent.node.FileID, s.duplicateIDs[entry.parent.node]), entry.info.Name)
	// In another history, the absence of a file ID from the server is no deletion.
	if base.FileID == 0 || base.Kind != entry.info.Kind || base.HistoryID != s.GetHistoryID() || s.Stubs != nil && !continuesBase(entry.info, base) {
		return s.trees.AddNode(entry.info.Kind)
	}
	node := s.trees.FindByFileID(base.FileID)
	if node == nil {
		node = s.trees.AddNode(base.Kind)
		s.trees.SetFileID(node, base.FileID)
	} else if node.Local != nil || node.Synced != nil || node.Kind != base.Kind {
		// The server has moved it to a selected path, where it was downloaded. This copy counts as deleted there.
		node = s.trees.AddNode(base.Kind)
		s.duplicateIDs[node], node.FormerFileID = base.FileID, base.FileID
	}
	synced := &tree.Entry{Location: entry.getLocation(), Content: base.Content}
	node.Fingerprint = localfs.Fingerprint{Identity: entry.info.Identity, Stamp: base.Stamp}
	if node.Kind == localfs.KindFile {
		node.Verification = tree.Unverified
		node.SetFlag(tree.Reincluded, true)
	}
	node.SetFlag(tree.HashedWhileOpen|tree.PresumedUnwritten|tree.OverwrittenByMove|tree.RewrittenRemotely|tree.Unrecorded, false)
	node.SetPlaceholder(entry.info.Placeholder)
	s.trees.SetEntries(node, synced, synced, node.Remote)
	return node
}

// continuesBase reports whether the entry info of an on-demand directory is base or an edit of it. No record says what
// has happened to an omitted entry, so another stub, a changed symlink or a possible stub of another key may be no application's work; see tree.Unrecorded.
func continuesBase(info localfs.Info, base tree.OmittedBase) bool {
	if info.Placeholder != nil {
		return info.Placeholder.ContentID == base.Content.ID
	}
	return info.Fingerprint().Stamp == base.Stamp || info.Kind == localfs.KindFile && info.Size != stub.Size
}

// DropObsoleteBases deletes the records of the entries that have left the disk, or are in the local tree again.
// It keeps those that restoreCompactedBases needs while their document is omitted and on disk.
func (s *Scanner) DropObsoleteBases() {
	if s.Bases == nil {
		return
	}
	childNames, isObsolete := map[api.FileID][]string{}, map[tree.OmittedKey]bool{}
	for key := range s.Bases.All() {
		childNames[key.ParentID], isObsolete[key] = append(childNames[key.ParentID], key.Name), true
	}
	var keepChildren func(parentID api.FileID, directoryPath string, parent *tree.Node)
	keepChildren = func(parentID api.FileID, directoryPath string, parent *tree.Node) {
		for _, name := range childNames[parentID] {
			if parent != nil && s.trees.FindChild(tree.Local, tree.Location{Parent: parent, Name: name}) != nil {
				continue
			}
			if _, err := s.filesystem.Stat(localfs.JoinPath(directoryPath, name)); localfs.IsAbsent(err) && (parent != nil || !isInCompactedGitDirectory(directoryPath)) {
				continue
			}
			delete(isObsolete, tree.OmittedKey{ParentID: parentID, Name: name})
			if base, _ := s.findBase(parentID, name); base.Kind == localfs.KindDirectory {
				keepChildren(base.FileID, localfs.JoinPath(directoryPath, name), nil)
			}
		}
	}
	for _, parentID := range slices.Sorted(maps.Keys(childNames)) {
		if parent := s.trees.FindByFileID(parentID); parent != nil && parent.IsInLocalTree() {
			keepChildren(parentID, parent.GetPath(tree.Local), parent)
		}
	}
	for key := range isObsolete {
		primaryKey := tree.OmittedKey{ParentID: key.ParentID, Name: companions.GetPrimaryName(key.Name)}
		if _, hasPrimary := s.Bases.FindRecord(primaryKey); !isDatabaseLog(key.Name) || !hasPrimary || isObsolete[primaryKey] {
			s.Bases.DeleteRecord(key)
		}
	}
}
