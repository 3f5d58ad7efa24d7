// Package storage decides which files of an on-demand directory are complete and which are stubs, and applies the records of package stub.
//
//  1. A file is evicted only while it is in sync, closed and not pinned, so its bytes are acknowledged.
//  2. An absence without a record is no deletion, and a change of a stub without a record is no edit.
//
// In any other directory, every file is complete.
package storage

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Config holds the dependencies of a Policy.
type Config struct {
	Trees    *tree.Tree
	State    *statedb.State
	Queue    *workqueue.Queue
	Store    *checkpoint.Store
	Accesses *access.Log
	// Stubs is nil unless the directory is an on-demand one. Budget may be nil in any case.
	Stubs         *stub.Filesystem
	Budget        *stub.Budget
	Namespace     api.NamespaceID
	Filesystem    localfs.Filesystem
	Now           func() time.Time
	Wake          func()
	Scanner       *scanner.Scanner
	RunJob        inbox.JobRunner
	InstallStaged func(staged stub.Staged, stubPath string) error
}

// Policy answers whether a file is to be complete.
type Policy struct {
	Config
	// changed holds the nodes that UpdateStorage has yet to examine.
	changed tree.Set
	// pinnedDirectories were pinned, possibly through an ancestor, when they were last examined.
	pinnedDirectories tree.Set
	historyID         string
	historyKey        uint32
	evictions         evictionQueue
	omitted           omittedStubs
	// unrecorded holds the nodes with tree.Unrecorded, each with its fingerprint at the last TakeReplacedStubs.
	unrecorded map[*tree.Node]localfs.Fingerprint
	// dropTime is the last DropRecords, and keptAliasCount the number of aliases after the last one that examined them.
	dropTime       time.Time
	keptAliasCount int
}

// NewPolicy returns a Policy that tracks no node yet.
func NewPolicy(config Config) *Policy {
	p := &Policy{
		Config: config, changed: tree.Set{}, pinnedDirectories: tree.Set{}, unrecorded: map[*tree.Node]localfs.Fingerprint{}, evictions: newEvictionQueue(), dropTime: config.Now(),
		omitted: omittedStubs{deletions: map[uint64]*tree.Node{}}, historyID: config.State.HistoryID, historyKey: retention.GetHistoryKey(config.State.HistoryID),
	}
	_, isRootPinned := p.State.Pins.FindRecord(p.Trees.Root().FileID)
	p.Trees.Root().SetFlag(tree.Pinned, isRootPinned)
	p.changed[p.Trees.Root()] = struct{}{}
	return p
}

// TrackNode follows every change of node.
func (p *Policy) TrackNode(node *tree.Node) {
	if p.Stubs == nil {
		return
	}
	p.trackPin(node)
	if _, isTracked := p.unrecorded[node]; !node.HasFlag(tree.Unrecorded) {
		delete(p.unrecorded, node)
	} else if !isTracked {
		p.unrecorded[node] = localfs.Fingerprint{}
	}
	if !node.IsInSync() || node.Local == nil {
		p.evictions.removeFile(node)
	}
	if p.changed[node] = struct{}{}; node.IsStub() { // A scan has found the reason why its renewal failed.
		delete(p.evictions.postponed, node)
	}
}

// isAlwaysComplete reports whether the remote file node never has a stub. The engine reads ignore rules and the headers of groups.
func (p *Policy) isAlwaysComplete(node *tree.Node) bool {
	return node.Remote.Size == 0 || p.Trees.FindGroup(node) != nil ||
		node.Remote.Parent == p.Trees.Root() && names.RemoveConflictLabels(node.Remote.Name) == ignore.FileName
}

// isRequired reports whether the remote file node stays complete whatever the budget is.
func (p *Policy) isRequired(node *tree.Node) bool { return node.IsPinned() || p.isAlwaysComplete(node) }

// IsRetainedAfterUpload reports whether the local file node stays complete once it is in sync.
func (p *Policy) IsRetainedAfterUpload(node *tree.Node) bool {
	return node.IsPinned() || node.IsInSync() && p.isAlwaysComplete(node)
}

// NeedsContent reports whether a download of the remote file node writes its bytes, and no stub. A complete file stays so if its next
// version fits. A new document is a stub first even if it is pinned, so that a listing never waits for content.
func (p *Policy) NeedsContent(node *tree.Node) bool {
	if p.Stubs == nil || p.isAlwaysComplete(node) || node.IsPinned() && node.FindDocument().Local != nil {
		return true
	}
	return node.Local != nil && !node.IsStub() && !p.evictions.isSelected(node) && (p.Budget == nil || node.Remote.Size <= p.Budget.GetLimitBytes())
}

func isSyncedFile(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.Local != nil && node.IsInSync()
}

// NeedsHydration reports whether node is in sync, and is a stub that must be complete.
func (p *Policy) NeedsHydration(node *tree.Node) bool {
	return node.IsStub() && isSyncedFile(node) && p.isRequired(node)
}

// NeedsStub reports whether node is in sync and is to get a new stub: it is selected for eviction, or its stub
// names another revision than the current one. A purge or a restore of the cluster may remove that revision.
func (p *Policy) NeedsStub(node *tree.Node) bool {
	if p.Stubs == nil || !isSyncedFile(node) || p.evictions.isPostponed(node) {
		return false
	}
	isOutdated := node.IsStub() && node.StubKey != tree.GetStubKey(localfs.Placeholder{HistoryKey: p.historyKey, FileID: node.FileID, Revision: node.Revision})
	return (isOutdated || p.evictions.isSelected(node)) && !p.isRequired(node)
}

// UpdateStorage follows each planning pass. It queues the files that need a hydration or a stub.
func (p *Policy) UpdateStorage() {
	if p.Stubs != nil && !p.State.IsRestoreCheckPending { // Until then the planner would not act.
		p.examineChanges()
		p.selectEvictions()
	}
}

func (p *Policy) examineChanges() {
	if p.historyID != p.State.HistoryID {
		p.historyID, p.historyKey = p.State.HistoryID, retention.GetHistoryKey(p.State.HistoryID)
		for node := range p.Trees.All() {
			p.TrackNode(node)
		}
	}
	for _, node := range p.evictions.takeRetries(p.Now()) {
		p.changed[node] = struct{}{}
	}
	if len(p.changed) > 0 {
		changed := tree.ListSortedNodes(p.changed)
		p.changed = tree.Set{}
		for _, node := range changed {
			p.examineNode(node)
		}
	}
}

func (p *Policy) examineNode(node *tree.Node) {
	if node.IsDirectory() {
		p.examineDirectory(node)
		return
	}
	p.examineFile(node)
	if entry := node.Remote; entry != nil && companions.GetPrimaryName(entry.Name) != entry.Name {
		for _, member := range p.Trees.FindGroup(node) {
			p.examineFile(member)
		}
	}
}

func (p *Policy) examineFile(node *tree.Node) {
	if isDisposable := isSyncedFile(node) && !node.IsStub() && !p.isRequired(node); isDisposable {
		p.addDisposableFile(node)
	} else {
		p.evictions.removeFile(node)
	}
	if p.NeedsHydration(node) || p.NeedsStub(node) {
		p.Queue.PushNode(node)
	}
}
