package journal

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// undeletionPlanner compares a tree as of past.seq with what is now at its destination.
type undeletionPlanner struct {
	past, current *view
	// isMerge is set if a directory is at the destination of the tree, as after an interrupted undeletion.
	isMerge         bool
	destinationByID map[uint64]*undeletionDestination
	// anchor is the nearest ancestor of the tree that still exists, as it was in the past. It is nil for an undeletion by path.
	anchor *entry
}

// undeletionDestination is where a past entry returns.
type undeletionDestination struct {
	path     string
	occupant *entry
	// isInFormerParent is set if the parent there has the file ID of the entry's past parent.
	isInFormerParent bool
	// operation is nil if the entry needs none, or if isOmitted.
	operation *operation
	// isOmitted also applies to all descendants.
	isOmitted bool
}

// planUndeletion answers with one page of the operations that return the selected tree as of query.Seq.
func (v *view) planUndeletion(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	current, token, reason := v.parsePageToken(&journalpb.Query{PageToken: query.PageToken})
	if reason != nil {
		return reason
	}
	past, reason := v.selectSeq(query.Seq)
	if reason != nil {
		return reason
	}
	root, reason := past.selectEntry(query.FileId, query.Path)
	if reason != nil {
		return reason
	}
	if root == rootEntry {
		return newRefusal(api.CodeInvalidRequest, "path and file_id select the root directory, which is never deleted")
	}
	planner := undeletionPlanner{past: past, current: current, destinationByID: map[uint64]*undeletionDestination{}}
	if reason := planner.planRoot(root, query.FileId != 0); reason != nil {
		return reason
	}
	limit := getLimit(query, api.MaxListLimit)
	walk := treeWalk{view: past, isRecursive: true, limit: limit + 1}
	if token.seq == 0 {
		walk.entries = append(walk.entries, root)
	}
	if walk.visitDirectory(root, token.position); len(walk.entries) > limit {
		walk.entries = walk.entries[:limit]
		answer.NextPageToken = pageToken{seq: current.seq, position: getRelativePath(walk.entries[limit-1], root)}.String()
	}
	if root.Kind == kindFile {
		walk.entries = append(walk.entries, planner.planCompanions(root)...)
	}
	answer.Seq = current.seq
	for _, source := range walk.entries {
		destination := planner.planEntry(source)
		if destination.operation != nil || destination.isOmitted && !areDirectories(source, destination.occupant) {
			answer.UndeletionSteps = append(answer.UndeletionSteps, &journalpb.UndeletionStep{Path: destination.path, Kind: source.Kind, Operation: destination.operation})
		}
		if source.isDirectory() {
			answer.EarlierDeletionCount += planner.countEarlierDeletions(source)
		}
	}
	return nil
}

func getRelativePath(descendant, root *entry) string {
	return strings.TrimPrefix(descendant.getPath()[len(root.getPath()):], "/")
}

func areDirectories(source, occupant *entry) bool {
	return occupant != nil && occupant.isDirectory() && source.isDirectory()
}

// followAncestors returns deleted beneath the current location of its nearest ancestor that exists, and that ancestor as deleted has it.
func (v *view) followAncestors(deleted *entry) (located, anchor *entry) {
	if parent := v.findByID(deleted.ParentId); parent != nil {
		return &entry{node: deleted.node, parent: parent}, deleted.parent
	}
	parent, anchor := v.followAncestors(deleted.parent)
	return &entry{node: deleted.node, parent: parent}, anchor
}

// planRoot selects the former path of root or, with followsParent, its location beneath the nearest ancestor that exists.
func (p *undeletionPlanner) planRoot(root *entry, followsParent bool) *refusal {
	destination := &undeletionDestination{path: root.getPath()}
	if followsParent {
		located, anchor := p.current.followAncestors(root)
		destination.path, destination.isInFormerParent, p.anchor = located.getPath(), anchor == root.parent, anchor
	}
	destination.occupant = p.current.findByPath(rootEntry, destination.path)
	if p.isMerge = destination.occupant != nil; p.isMerge && !areDirectories(root, destination.occupant) {
		return newConflict(destination.occupant.Revision, "another %s is now called %q", destination.occupant.Kind, destination.path)
	}
	p.planOperation(root, destination)
	return nil
}

// planCompanions returns the files that were valid only with root and that are no longer beside it. It leaves all others as they are.
func (p *undeletionPlanner) planCompanions(root *entry) (sources []*entry) {
	rootDestination := p.destinationByID[root.FileId]
	for _, name := range companions.ListCompanionNames(root.Name) {
		source := p.past.findChild(root.parent, name)
		if source == nil || source.Kind != kindFile {
			continue
		}
		destination := &undeletionDestination{path: path.Join(path.Dir(rootDestination.path), source.Name), isInFormerParent: rootDestination.isInFormerParent}
		destination.occupant = p.current.findByPath(rootEntry, destination.path)
		if destination.occupant == nil || destination.occupant.FileId != source.FileId {
			p.planOperation(source, destination)
			sources = append(sources, source)
		}
	}
	return sources
}

// planEntry returns the destination of source, which is in the tree of planRoot.
func (p *undeletionPlanner) planEntry(source *entry) *undeletionDestination {
	if destination := p.destinationByID[source.FileId]; destination != nil {
		return destination
	}
	parent := p.planEntry(source.parent)
	name := p.selectSpelling(source, parent.occupant)
	destination := &undeletionDestination{path: parent.path + "/" + name}
	if parent.occupant == nil {
		destination.isInFormerParent, destination.isOmitted = parent.operation.GetOp() == string(api.OpRestore), parent.operation == nil
	} else {
		destination.isInFormerParent, destination.occupant = parent.occupant.FileId == source.ParentId, p.current.findChild(parent.occupant, name)
		destination.isOmitted = parent.isOmitted || !source.isDirectory() && p.hasOtherCompanion(source, parent.occupant)
	}
	destination.isInFormerParent = destination.isInFormerParent && name == source.Name
	p.planOperation(source, destination)
	return destination
}

// planOperation completes destination, whose isOmitted states whether its parent or a companion excludes source.
func (p *undeletionPlanner) planOperation(source *entry, destination *undeletionDestination) {
	p.destinationByID[source.FileId] = destination
	occupant := destination.occupant
	switch {
	case areDirectories(source, occupant):
		isPackage := companions.IsPackageExtension(strings.ToLower(path.Ext(source.Name)))
		destination.isOmitted = destination.isOmitted || isPackage && p.hasOtherMember(source, occupant)
	case source.IsPurged, p.isMerge && p.hasReturned(source), occupant != nil && hasSameContent(source, occupant):
		destination.isOmitted = false
	case occupant != nil, destination.isOmitted, source.IsContentPurged:
		destination.isOmitted = true
	default:
		destination.operation = p.newOperation(source, destination)
	}
}

// newOperation copies an entry that exists elsewhere, or that neither its file ID nor its past path would take to destination.
func (p *undeletionPlanner) newOperation(source *entry, destination *undeletionDestination) *operation {
	step := &operation{Op: string(api.OpRestore), Path: destination.path, SourceRevision: p.past.seq, ConflictOf: source.ConflictOf}
	switch isAbsent := p.current.findByID(source.FileId) == nil; {
	case isAbsent && destination.isInFormerParent:
		step.FileId, step.Path = source.FileId, ""
	case isAbsent && api.FoldName(destination.path) == api.FoldName(source.getPath()):
	case isAbsent && p.isBeneathAnchor(source, destination):
		// The gateway takes Destination as the path relative to ParentId. One of 7b4767fc drops both, and so must find the former path.
		step.Path, step.ParentId, step.Destination = source.getPath(), p.anchor.FileId, getRelativePath(source, p.anchor)
	case source.isDirectory():
		step.Op, step.SourceRevision = string(api.OpMkdir), 0
	default:
		step.Op, step.SourceFileId = string(api.OpCopy), source.FileId
	}
	return step
}

// isBeneathAnchor reports whether destination has the path relative to p.anchor that source had.
func (p *undeletionPlanner) isBeneathAnchor(source *entry, destination *undeletionDestination) bool {
	return p.anchor != nil && destination.path == path.Join(p.current.findByID(p.anchor.FileId).getPath(), getRelativePath(source, p.anchor))
}

// hasReturned reports whether source has changed after the deletion, which directly follows past.seq. A merge does not undo that.
func (p *undeletionPlanner) hasReturned(source *entry) bool {
	return p.current.getNode(source.FileId).GetRevision() > p.past.seq+1
}

func hasSameContent(past, current *entry) bool {
	return past != nil && past.Kind == current.Kind && bytes.Equal(past.ContentId, current.ContentId) && past.Attributes.GetTarget() == current.Attributes.GetTarget()
}

// hasOtherCompanion reports whether directory holds another version of a file that is valid only together with source.
func (p *undeletionPlanner) hasOtherCompanion(source, directory *entry) bool {
	primaryName := companions.GetPrimaryName(api.FoldName(source.Name))
	return slices.ContainsFunc(append(companions.ListCompanionNames(primaryName), primaryName), func(name string) bool {
		sibling := p.current.findChild(directory, name)
		return sibling != nil && !sibling.isDirectory() && !hasSameContent(p.past.findChild(source.parent, name), sibling)
	})
}

// hasOtherMember reports whether a file beneath directory differs from the one at its path beneath source.
func (p *undeletionPlanner) hasOtherMember(source, directory *entry) bool {
	for afterPath := ""; ; {
		walk := treeWalk{view: p.current, isRecursive: true, limit: api.DefaultListLimit}
		walk.visitDirectory(directory, afterPath)
		for _, member := range walk.entries {
			if afterPath = getRelativePath(member, directory); !member.isDirectory() && !hasSameContent(p.past.findByPath(source, afterPath), member) {
				return true
			}
		}
		if len(walk.entries) < walk.limit {
			return false
		}
	}
}

// countEarlierDeletions counts the children that were deleted from directory up to past.seq, and are still deleted.
func (p *undeletionPlanner) countEarlierDeletions(directory *entry) (count uint64) {
	prefix := newLinkKey(prefixOldLink, p.past.namespace, directory.node, "")
	for key, link := range decodeRecords[journalpb.Link](p.past.state.Scan(prefix, kv.PrefixEnd(prefix))) {
		_, endSeq := cutLastInteger(key)
		if child := p.current.getNode(link.FileId); endSeq <= p.past.seq && child.GetRevision() == endSeq && child.IsDeleted && !child.IsPurged {
			count++
		}
	}
	return count
}
