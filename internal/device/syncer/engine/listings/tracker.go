// Package listings decides which directories of the remote tree are listed. Package follower lists them.
//
//  1. The remote tree has every child of a directory that lacks the flag tree.Unlisted. It may have some children of one that has it.
//  2. No action is planned while an unlisted directory is required: one that is selected, deleted here, part of a package, awaited by a move, or has a local child.
//  3. A Request succeeds only if its directory is listed. Otherwise it waits or gets an error, so an unlisted directory never looks empty.
package listings

import (
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/selection"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// maxBatchLength bounds the concurrent queries of one engine.
const maxBatchLength = 32

// Depth says how much of a directory is listed.
type Depth uint8

// The depths, in increasing order.
const (
	None Depth = iota
	Children
	Subtree
)

// Query asks for the listing of an unlisted directory.
type Query struct {
	Directory *tree.Node
	Depth     Depth
	// IsBounded discards a listing that has more than one page. The follower then calls RecordOverflow.
	IsBounded bool
	// IsPrefetch discards the listing unless ChargePrefetch accepts it.
	IsPrefetch bool
}

// Config holds the dependencies of a Tracker.
type Config struct {
	Trees     *tree.Tree
	State     *statedb.State
	Queue     *workqueue.Queue
	Selection *selection.Selection
	Now       func() time.Time
	// IsOnDemand leaves a selected directory unlisted until it is requested or pinned.
	IsOnDemand bool
}

// Tracker knows the unlisted directories, and which of them are due.
type Tracker struct {
	Config
	// unlisted holds, for each unlisted directory, the smallest depth at which a bounded query has overflowed, or None.
	unlisted map[*tree.Node]Depth
	// candidates may have become required or pinned. required and pinned are the results of examining them.
	candidates, required, pinned tree.Set
	// demanded holds the directories for which callers wait.
	demanded tree.Set
	// awaitedByMoves holds the directories that CheckMovable requires.
	awaitedByMoves tree.Set
	// isSweepDue makes every unlisted directory a candidate. So does a change of selectionVersion or isRootPinned.
	isSweepDue, isRootPinned bool
	selectionVersion         int
	prefetch                 prefetcher
	rescue                   rescue
}

// NewTracker returns a Tracker that tracks no node yet.
func NewTracker(config Config) *Tracker {
	return &Tracker{
		Config: config, unlisted: map[*tree.Node]Depth{}, candidates: tree.Set{}, required: tree.Set{}, pinned: tree.Set{}, demanded: tree.Set{},
		awaitedByMoves: tree.Set{},
	}
}

// TrackNode follows every change of node.
func (t *Tracker) TrackNode(node *tree.Node) {
	if node.Local != nil && node.Local.Parent.HasFlag(tree.Unlisted) {
		t.candidates[node.Local.Parent] = struct{}{}
	}
	if !node.IsDirectory() {
		return
	}
	if node.Remote == nil {
		node.SetFlag(tree.Unlisted|tree.Installing, false)
	}
	if node.HasFlag(tree.Unlisted) {
		if _, isKnown := t.unlisted[node]; !isKnown {
			t.unlisted[node] = None
		}
		t.candidates[node] = struct{}{}
		return
	}
	delete(t.unlisted, node)
	delete(t.required, node)
	delete(t.awaitedByMoves, node)
	delete(t.pinned, node)
	t.isSweepDue = t.isSweepDue || node.HasFlag(tree.Pinned) || node.IsMoved(tree.Local)
}

// RequestSweep follows the remote move of a directory, which changes the paths of its descendants.
func (t *Tracker) RequestSweep() { t.isSweepDue = true }

// IsPartial reports whether the remote tree may lack entries that are beneath the root.
func (t *Tracker) IsPartial() bool {
	return t.IsOnDemand || len(t.unlisted) > 0 || t.Selection.GetCoverage(".") != selection.Full
}

// GetRequiredDepth returns how much of directory, which has a remote entry, must be listed before anything is planned.
func (t *Tracker) GetRequiredDepth(directory *tree.Node) Depth {
	depth := t.getStoredDepth(directory)
	if depth == None && (directory.IsDeletedLocally() || t.awaitedByMoves.Contains(directory) || len(t.Trees.ListChildren(tree.Local, directory)) > 0) {
		return Children
	}
	return depth
}

// getStoredDepth returns how much of directory the selection and the packages need.
func (t *Tracker) getStoredDepth(directory *tree.Node) Depth {
	coverage := t.Selection.GetCoverage(directory.GetPath(tree.Remote))
	switch {
	case coverage == selection.Full && !t.IsOnDemand, t.isInDocument(directory):
		return Subtree
	case coverage == selection.Partial, directory.ID == tree.RootID, directory.Local != nil && !t.IsOnDemand:
		return Children
	}
	return None
}

// isInDocument reports whether directory is part of a package that this device stores, or of a staged upload of any package.
func (t *Tracker) isInDocument(directory *tree.Node) bool {
	if root := tree.FindPackage(tree.Remote, directory); root != nil && (root.Local != nil || t.Selection.GetCoverage(root.GetPath(tree.Remote)) != selection.Absent) {
		return true
	}
	for directory.ID != tree.RootID && directory.Remote.Parent.ID != tree.RootID && tree.FindPackage(tree.Local, directory) == nil {
		directory = directory.Remote.Parent
	}
	return tree.FindPackage(tree.Local, directory) != nil || strings.HasPrefix(directory.Remote.Name, commits.StagingNamePrefix)
}

// IsUsed reports whether directory, which has a remote entry, is kept listed without a request.
func (t *Tracker) IsUsed(directory *tree.Node) bool {
	return t.getStoredDepth(directory) != None || directory.IsPinned()
}

// examineCandidates runs only between changes of the trees.
func (t *Tracker) examineCandidates() {
	version, isRootPinned := t.Selection.GetVersion(), t.Trees.Root().HasFlag(tree.Pinned)
	if t.isSweepDue || version != t.selectionVersion || isRootPinned != t.isRootPinned {
		t.isSweepDue, t.selectionVersion, t.isRootPinned = false, version, isRootPinned
		for directory := range t.unlisted {
			t.candidates[directory] = struct{}{}
		}
	}
	if len(t.candidates) == 0 {
		return
	}
	for directory := range t.candidates {
		if directory.HasFlag(tree.Unlisted) {
			t.required.SetMembership(directory, t.GetRequiredDepth(directory) != None)
			t.pinned.SetMembership(directory, directory.IsPinned())
		}
	}
	t.candidates = tree.Set{}
}

// IsListingRequired reports whether planning must wait for the follower.
func (t *Tracker) IsListingRequired() bool {
	t.examineCandidates()
	return len(t.required) > 0
}

// IsIncomplete reports whether a directory that this device stores whole is unlisted.
func (t *Tracker) IsIncomplete() bool { return t.IsListingRequired() || len(t.pinned) > 0 }

// HasQueries reports whether the next step would list a directory.
func (t *Tracker) HasQueries() bool {
	return t.IsIncomplete() || len(t.demanded) > 0 || t.prefetch.isActive()
}

// TakeQueries returns the next batch, which is empty if nothing is due. The pinned directories and the prefetches
// are included only with hasBackgroundQueries, so that the caller can spread them over steps.
func (t *Tracker) TakeQueries(hasBackgroundQueries bool) (queries []Query) {
	t.examineCandidates()
	addQuery := func(query Query) {
		isDuplicate := slices.ContainsFunc(queries, func(other Query) bool { return other.Directory == query.Directory })
		if query.Directory.HasFlag(tree.Unlisted) && query.Depth != None && !isDuplicate {
			queries = append(queries, query)
		}
	}
	for _, directory := range tree.ListSortedNodes(t.demanded) {
		if len(queries) < maxBatchLength {
			if directory.HasFlag(tree.Unlisted) {
				addQuery(Query{Directory: directory, Depth: max(Children, t.GetRequiredDepth(directory))})
			}
			delete(t.demanded, directory)
		}
	}
	for _, directory := range tree.ListSortedNodes(t.required) {
		if len(queries) < maxBatchLength {
			depth := t.GetRequiredDepth(directory)
			t.required.SetMembership(directory, depth != None)
			addQuery(Query{Directory: directory, Depth: depth})
		}
	}
	if !hasBackgroundQueries {
		return queries
	}
	for _, directory := range tree.ListSortedNodes(t.pinned) {
		if t.pinned.SetMembership(directory, directory.IsPinned()); len(queries) == maxBatchLength || !directory.IsPinned() {
			continue
		}
		if t.unlisted[directory] == None {
			addQuery(Query{Directory: directory, Depth: Subtree, IsBounded: true})
		} else {
			addQuery(Query{Directory: directory, Depth: Children})
		}
	}
	for _, query := range t.takePrefetches(maxBatchLength - len(queries)) {
		addQuery(query)
	}
	return queries
}

// isMissing reports whether the remote entry of node has yet to be created on disk.
func (t *Tracker) isMissing(node *tree.Node) bool {
	return node.Local == nil && node.Synced == nil && !t.Trees.IsOccupied(tree.Local, node.Remote.Location) && !t.Selection.IsExcluded(node)
}

// RecordOverflow takes a bounded query whose listing has more than one page.
func (t *Tracker) RecordOverflow(query Query) {
	if query.Directory.HasFlag(tree.Unlisted) {
		t.unlisted[query.Directory] = query.Depth
	}
}

// MarkListed records that the remote tree has every child of directory.
func (t *Tracker) MarkListed(directory *tree.Node) {
	if !directory.HasFlag(tree.Unlisted) {
		return
	}
	directory.SetFlag(tree.Unlisted, false)
	directory.SetFlag(tree.Installing, t.IsOnDemand)
	t.Trees.MarkChanged(directory)
}

// MarkUnlisted records that the remote tree may lack children of directory.
func (t *Tracker) MarkUnlisted(directory *tree.Node) {
	directory.SetFlag(tree.Installing, false)
	directory.SetFlag(tree.Unlisted, true)
	t.Trees.MarkChanged(directory)
}

// ForgetRemovedDirectory follows the engine's removal of an incomplete directory from the disk, which is no move to an ignored path.
func (t *Tracker) ForgetRemovedDirectory(directory *tree.Node) {
	t.State.DetachedDirectories.DeleteRecord(directory.Fingerprint.Identity)
}
