package scanner

import (
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// arrival is an entry on disk that has no node at its location.
type arrival struct {
	parent directory
	info   localfs.Info
}

func (a arrival) getLocation() tree.Location {
	return tree.Location{Parent: a.parent.node, Name: a.info.Name}
}

// followDirectoryMoves moves each missing directory that arrived elsewhere, without touching its subtree, and detaches the others.
func (s *Scanner) followDirectoryMoves() {
	missing := map[uint64]*tree.Node{}
	for _, node := range s.missingDirectories {
		missing[node.Fingerprint.Identity] = node
	}
	isMoved := map[*tree.Node]bool{}
	arrivals := s.arrivals
	s.arrivals = nil
	arrivals = slices.DeleteFunc(arrivals, func(entry arrival) bool {
		node := missing[entry.info.Identity]
		if node == nil || isMoved[node] || entry.info.Kind != localfs.KindDirectory || !s.isPlausibleMove(node, entry) {
			return false
		}
		isMoved[node] = true
		s.attachDirectory(node, entry)
		return true
	})
	s.arrivals = append(arrivals, s.arrivals...)
	for _, node := range s.missingDirectories {
		if !isMoved[node] && !s.holdNestedMount(node) {
			s.detachSubtree(node, false)
		}
	}
	s.missingDirectories = nil
}

// holdNestedMount reports whether a missing directory has a volume beneath it that is absent too, and then leaves it as it was.
func (s *Scanner) holdNestedMount(missing *tree.Node) bool {
	isArrival := func(entry arrival) bool {
		return s.containsDirectory(localfs.JoinPath(entry.parent.path, entry.info.Name), entry.info, missing.Fingerprint.Identity)
	}
	if s.HasUnknownMounts && !slices.ContainsFunc(s.arrivals, isArrival) {
		s.flagUnknownMount(missing)
	}
	for _, node := range s.trees.ListSubtree(tree.Local, missing) {
		if node.HasFlag(tree.MountPoint) && !slices.ContainsFunc(s.arrivals, isArrival) && s.holdMountChange(node) {
			s.arrivals = slices.DeleteFunc(s.arrivals, func(entry arrival) bool { return entry.getLocation() == missing.Local.Location })
			return true
		}
	}
	return false
}

// containsDirectory reports whether the directory with identity is at or beneath path.
func (s *Scanner) containsDirectory(path string, info localfs.Info, identity uint64) bool {
	if info.Kind != localfs.KindDirectory || info.Identity == identity {
		return info.Identity == identity
	}
	entries, _ := s.filesystem.ReadDirectory(path) // The scan reports the error.
	return slices.ContainsFunc(entries, func(entry localfs.Info) bool { return s.containsDirectory(path+"/"+entry.Name, entry, identity) })
}

// attachArrivals gives each arrival a node, depth first. The preferred matches come
// first, so that after "mv a b; mkdir a" the node goes to b, and for a file stays with a.
// listArrivedDirectories returns indexArrivedDirectories of all arrivals of this scan.
func (s *Scanner) attachArrivals(listArrivedDirectories func() map[uint64]bool) {
	arrivals := s.arrivals
	s.arrivals = nil
	var unmatched []arrival
	for _, entry := range arrivals {
		if node := s.findNode(entry, entry.info.Kind == localfs.KindDirectory); node != nil {
			s.attachNode(node, entry, listArrivedDirectories)
		} else {
			unmatched = append(unmatched, entry)
		}
	}
	for _, entry := range unmatched {
		node := s.findNode(entry, entry.info.Kind != localfs.KindDirectory)
		if node == nil || node.IsDirectory() && s.vanished[node.Fingerprint.Identity] == node && listArrivedDirectories()[node.Fingerprint.Identity] {
			node = s.addNode(entry)
			s.attachNode(node, entry, listArrivedDirectories)
			s.restoreCompactedBases(node)
		} else {
			s.attachNode(node, entry, listArrivedDirectories)
		}
	}
}

// indexArrivedDirectories returns the identities of the vanished directories that findNode will match at or beneath arrivals.
// Such a directory may be inside a new one that is attached later than the entry that has taken its location.
func (s *Scanner) indexArrivedDirectories(arrivals []arrival) map[uint64]bool {
	identities := map[uint64]bool{}
	var visit func(directoryPath string, info localfs.Info)
	visit = func(directoryPath string, info localfs.Info) {
		if info.Kind != localfs.KindDirectory || !s.IsSyncable(directoryPath, info) {
			return
		}
		if node := s.vanished[info.Identity]; node != nil && (!info.HasWeakIdentity || s.isRecordedMove(node)) {
			identities[info.Identity] = true
		}
		entries, _ := s.filesystem.ReadDirectory(directoryPath) // The scan reports the error.
		for _, entry := range entries {
			visit(directoryPath+"/"+entry.Name, entry)
		}
	}
	for _, entry := range arrivals {
		visit(localfs.JoinPath(entry.parent.path, entry.info.Name), entry.info)
	}
	return identities
}

// flagOverwrittenFiles marks the files onto which another known file was moved.
func (s *Scanner) flagOverwrittenFiles() {
	for _, node := range s.replacedFiles {
		if s.vanished[node.Fingerprint.Identity] != nil {
			s.result.KeptFileCount++
			node.SetFlag(tree.OverwrittenByMove, true)
			s.trees.MarkChanged(node)
		}
	}
	s.replacedFiles = nil
}

// findNode returns the vanished node that has the identity, or else the location, of entry.
func (s *Scanner) findNode(entry arrival, isByIdentity bool) *tree.Node {
	node := s.vanished[entry.info.Identity]
	if !isByIdentity {
		node = s.trees.FindChild(tree.Remote, entry.getLocation())
	}
	if node == nil || node.Local != nil || node.Kind != entry.info.Kind {
		return nil
	}
	if isByIdentity && s.trees.Contains(node) && node.Fingerprint.Identity == entry.info.Identity && s.isPlausibleMove(node, entry) || !isByIdentity && node.Synced != nil {
		return node
	}
	return nil
}

func (s *Scanner) attachNode(node *tree.Node, entry arrival, listArrivedDirectories func() map[uint64]bool) {
	s.OnProgress(s.result)
	if !node.IsDirectory() {
		if node.IsMoved(tree.Remote) && node.Fingerprint.Identity != entry.info.Identity {
			s.trees.SetSynced(node, nil) // entry has only the name that another device gave node, and does not descend from it.
		}
		s.updateNode(node, entry)
		return
	}
	s.attachDirectory(node, entry)
	s.attachArrivals(listArrivedDirectories)
}

func (s *Scanner) attachDirectory(node *tree.Node, entry arrival) {
	s.carryExclusions(node, entry)
	node.Fingerprint, node.Device = entry.info.Fingerprint(), entry.info.Device
	node.SetFlag(tree.MountPoint, entry.parent.hasMountPoint(entry.info))
	node.SetFlag(tree.Unrecorded, false)
	s.trees.SetLocal(node, &tree.Entry{Location: entry.getLocation()})
	s.scanDirectory(directory{node, localfs.JoinPath(entry.parent.path, entry.info.Name), entry.info.Device}, &Changes{isRecursive: true})
}

// updateNode records a file or symlink.
func (s *Scanner) updateNode(node *tree.Node, entry arrival) {
	fingerprint := entry.info.Fingerprint()
	s.trackIdentity(node, entry.info)
	s.trackStub(node, entry.info)
	if entry.info.HasOtherLinks {
		s.LinkedFiles[node], s.linkCounts[fingerprint.Identity] = struct{}{}, entry.info.LinkCount
	} else {
		delete(s.LinkedFiles, node)
		delete(s.linkCounts, fingerprint.Identity)
	}
	var content tree.Content
	switch isUnchanged := node.Fingerprint == fingerprint; {
	case isUnchanged && node.Local != nil:
		return
	case node.Kind == localfs.KindSymlink:
		var err error
		linkPath := localfs.JoinPath(entry.parent.path, entry.info.Name)
		if content.Target, err = s.filesystem.ReadLink(linkPath); err == nil {
			_, err = localfs.StatExpected(s.filesystem, linkPath, fingerprint) // The target may be that of another link.
		}
		if err != nil {
			s.result.IsIncomplete = s.result.IsIncomplete || errors.Is(err, localfs.ErrChanged)
			s.addProblem(entry.parent.node, entry.info.Name, err)
			s.trees.MarkChanged(node)
			return
		}
	case isUnchanged && node.Synced != nil:
		content = node.Synced.Content
	default:
		content = tree.Content{Size: entry.info.Size, ModifiedTime: entry.info.ModifiedTime, IsExecutable: entry.info.IsExecutable()}
		if s.filesystem.Traits().LacksExecutableBit {
			content.IsExecutable = node.Synced != nil && node.Synced.IsExecutable
		}
		isMoved := node.Local == nil && node.Fingerprint.Stamp != 0
		hasNewMode := node.Local != nil && !node.NeedsHash() && node.Local.IsExecutable != content.IsExecutable
		if placeholder := entry.info.Placeholder; placeholder != nil {
			content.ID = placeholder.ContentID
		} else if node.Fingerprint.Identity != fingerprint.Identity {
			node.SetFlag(tree.PresumedUnwritten, false)
		} else if (isMoved || hasNewMode) && !node.HasFlag(tree.HashedWhileOpen) {
			node.SetFlag(tree.PresumedUnwritten, true) // That explains the new ctime.
		}
	}
	node.Fingerprint = fingerprint
	s.trees.SetLocal(node, &tree.Entry{Location: entry.getLocation(), Content: content})
}

// trackIdentity notes whether node, which is about to get info, keeps its inode.
func (s *Scanner) trackIdentity(node *tree.Node, info localfs.Info) {
	identity := info.Identity
	if node.Fingerprint.Identity == identity || isRenumberedFile(node, info) {
		s.result.KeptFileCount++
		return
	}
	if node.Synced != nil {
		s.result.ReplacedFileCount++
		s.vanished[node.Fingerprint.Identity] = node // Its former inode may have been moved onto another file.
	}
	if node.Local != nil || node.Synced != nil || s.vanished[identity] != nil {
		s.replacedFiles = append(s.replacedFiles, node)
	}
}
