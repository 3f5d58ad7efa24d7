package scanner

import (
	"cmp"

	"github.com/tessera-drive/tessera/internal/device/localfs"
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

// flagUnrecordedAbsence precedes the detachment of node. Only an application's removal of node, or its move of node or an ancestor, explains that.
func (s *Scanner) flagUnrecordedAbsence(node *tree.Node) {
	if s.Stubs == nil {
		return
	}
	isRecorded := s.GetRecordedChange(node)&stub.Removed != 0
	for moved := node; !isRecorded && moved.ID != tree.RootID && moved.Local != nil; moved = moved.Local.Parent {
		isRecorded = s.GetRecordedChange(moved)&stub.Moved != 0
	}
	node.SetFlag(tree.Unrecorded, !isRecorded)
}

// trackStub runs before the file node gets info. It sets tree.Unrecorded if a stub has become, or has replaced, other content without a record.
func (s *Scanner) trackStub(node *tree.Node, info localfs.Info) {
	if s.Stubs == nil {
		return
	}
	previous, isStub, wasStub := cmp.Or(node.Local, node.Synced), info.Placeholder != nil, node.HasFlag(tree.Placeholder)
	isUnchanged := node.Fingerprint == info.Fingerprint() || isStub && previous != nil && previous.ID == info.Placeholder.ContentID
	isAbsenceRecorded := node.Local == nil && !node.HasFlag(tree.Unrecorded)
	if isUnrecorded := (isStub || wasStub) && !isUnchanged && !isAbsenceRecorded && s.GetRecordedChange(node) == 0; isUnrecorded || node.Local == nil {
		node.SetFlag(tree.Unrecorded, isUnrecorded)
	}
	if !s.hasScanned && !isStub && node.Synced == nil && info.Size == stub.Size {
		s.foreignStubs = append(s.foreignStubs, node)
	}
	if node.SetPlaceholder(info.Placeholder); isStub != wasStub {
		s.trees.MarkChanged(node)
	}
}

// TakeForeignStubs returns the unknown files of the first scan that may be stubs under another key, as after a restore of the directory.
func (s *Scanner) TakeForeignStubs() (nodes []*tree.Node) {
	nodes, s.foreignStubs = s.foreignStubs, nil
	return nodes
}
