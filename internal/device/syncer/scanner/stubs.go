package scanner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// GetRecordedChange returns what applications have done to the last scanned entry of node in an on-demand directory.
func (s *Scanner) GetRecordedChange(node *tree.Node) stub.Change {
	change := s.Stubs.GetChange(node.Fingerprint.Identity)
	if node.Local != nil {
		change |= s.Stubs.GetChange(stub.GetLocationKey(node.Local.Parent.Fingerprint.Identity, node.Local.Name))
	}
	return change
}

// isRecordedMove reports whether an application has moved node in an on-demand directory and has not removed it, so that no other entry has its identity.
func (s *Scanner) isRecordedMove(node *tree.Node) bool {
	return s.Stubs != nil && s.Stubs.GetChange(node.Fingerprint.Identity)&(stub.Moved|stub.Removed) == stub.Moved
}

// carriedEntry has vanished without a record of its own, and ancestor has the record of a move.
type carriedEntry struct {
	node, ancestor *tree.Node
	// fingerprint is that of ancestor before the scan, which may give ancestor to a new directory at its location.
	fingerprint localfs.Fingerprint
}

// flagUnrecordedAbsence precedes the detachment of node. Only an application's removal of node, or its move of node or an ancestor, explains that.
func (s *Scanner) flagUnrecordedAbsence(node *tree.Node) {
	if s.Stubs == nil {
		return
	}
	isRecorded := s.GetRecordedChange(node)&(stub.Removed|stub.Moved) != 0
	for ancestor := node.Local.Parent; !isRecorded && ancestor.ID != tree.RootID && ancestor.Local != nil; ancestor = ancestor.Local.Parent {
		if isRecorded = s.GetRecordedChange(ancestor)&stub.Moved != 0; isRecorded {
			s.carriedEntries = append(s.carriedEntries, carriedEntry{node, ancestor, ancestor.Fingerprint})
		}
	}
	if node.SetFlag(tree.Unrecorded, !isRecorded); isRecorded && node.HasFlag(tree.Placeholder) && s.GetRecordedChange(node)&stub.Removed == 0 {
		s.departedStubs[node.Fingerprint.Identity] = node
	}
}

// flagLostEntries ends a scan. The move of a directory explains no absence once that directory is found.
func (s *Scanner) flagLostEntries() {
	for _, carried := range s.carriedEntries {
		if carried.node.Local != nil || !carried.ancestor.IsInLocalTree() {
			continue
		}
		if _, err := localfs.StatExpected(s.filesystem, carried.ancestor.GetPath(tree.Local), carried.fingerprint); err == nil {
			carried.node.SetFlag(tree.Unrecorded, true)
			s.trees.MarkChanged(carried.node)
		}
	}
	s.carriedEntries = nil
}

// trackStub runs before the file node gets info. It sets tree.Unrecorded if a stub has become, or has replaced, other content without a record.
// The same holds for a synced symlink, which no application can change in place.
func (s *Scanner) trackStub(node *tree.Node, info localfs.Info) {
	if s.Stubs == nil {
		return
	}
	previous, isStub, wasStub := cmp.Or(node.Local, node.Synced), info.Placeholder != nil, node.HasFlag(tree.Placeholder)
	isUnchanged := node.Fingerprint == info.Fingerprint() || isStub && previous != nil && previous.ID == info.Placeholder.ContentID
	isAbsenceRecorded := node.Local == nil && !node.HasFlag(tree.Unrecorded)
	needsRecord := isStub || wasStub || node.Kind == localfs.KindSymlink && node.Synced != nil
	if isUnrecorded := needsRecord && !isUnchanged && !isAbsenceRecorded && s.GetRecordedChange(node) == 0; isUnrecorded || node.Local == nil {
		node.SetFlag(tree.Unrecorded, isUnrecorded)
	}
	if wasStub && node.Fingerprint.Identity != info.Identity && s.isRecordedMove(node) {
		s.departedStubs[node.Fingerprint.Identity] = node
	}
	if !s.hasScanned && !isStub && node.Synced == nil && info.Size == stub.Size {
		s.foreignStubs = append(s.foreignStubs, node)
	}
	if node.SetPlaceholder(info.Placeholder); isStub != wasStub {
		s.trees.MarkChanged(node)
	}
}

// TakeDepartedStubs returns the identities of the stubs that applications have moved, and that their nodes have not followed.
func (s *Scanner) TakeDepartedStubs() (identities []uint64) {
	for identity, node := range s.departedStubs {
		if node.Local == nil || node.Fingerprint.Identity != identity {
			identities = append(identities, identity)
		}
	}
	clear(s.departedStubs)
	slices.Sort(identities)
	return identities
}

// FindOmittedStubs returns the path of each stub with the record stub.Omitted in the entries that scans omit, by identity.
func (s *Scanner) FindOmittedStubs() map[uint64]string {
	paths := map[uint64]string{}
	var visit func(entryPath string, info localfs.Info)
	visit = func(entryPath string, info localfs.Info) {
		if info.Placeholder != nil && s.Stubs.GetChange(info.Identity)&stub.Omitted != 0 {
			paths[info.Identity] = entryPath
		} else if info.Kind == localfs.KindDirectory && entryPath != names.StateDirectory {
			entries, _ := s.filesystem.ReadDirectory(entryPath) // The drive keeps each directory readable. One that has just moved causes a scan.
			for _, entry := range entries {
				visit(entryPath+"/"+entry.Name, entry)
			}
		}
	}
	for _, entryPath := range slices.Sorted(maps.Keys(maps.Collect(s.listOmittedEntries()))) {
		if info, err := s.filesystem.Stat(entryPath); err == nil && !s.IsSyncable(entryPath, info) {
			visit(entryPath, info)
		}
	}
	return paths
}

// TakeForeignStubs returns the unknown files of the first scan that may be stubs under another key, as after a restore of the directory.
func (s *Scanner) TakeForeignStubs() (nodes []*tree.Node) {
	nodes, s.foreignStubs = s.foreignStubs, nil
	return nodes
}
