package commits

import (
	"iter"
	"maps"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// A commit is sent at a quarter of the server's limits. The rest is room for a whole package.
const (
	preferredOperationCount  = api.MaxOperationsPerCommit / 4
	preferredRefCount        = api.MaxRefsPerCommit / 4
	guardOperationCount      = 3
	MaxPackageOperationCount = api.MaxOperationsPerCommit - guardOperationCount
)

// Batch is the commit that a planning pass assembles.
type Batch struct {
	commit   statedb.PendingCommit
	actions  map[*tree.Node]planner.Kind
	refCount int
	// halvingCount is the number of commits that a proxy has refused as too large.
	halvingCount int
	isClosed     bool
}

// IsFull reports whether the planning pass should end.
func (b *Batch) IsFull() bool {
	return b.isClosed || len(b.commit.Operations) > (preferredOperationCount-1)>>b.halvingCount || b.refCount > (preferredRefCount-1)>>b.halvingCount
}

// HasRoom reports whether the limits of a commit allow operationCount more operations with refCount references.
func (b *Batch) HasRoom(operationCount, refCount int) bool {
	return len(b.commit.Operations)+operationCount <= MaxPackageOperationCount && (b.refCount == 0 || b.refCount+refCount <= api.MaxRefsPerCommit)
}

// GetAction returns the action of node in b, or planner.None.
func (b *Batch) GetAction(node *tree.Node) planner.Kind { return b.actions[node] }

// IsBatched reports whether b has an operation of node.
func (b *Batch) IsBatched(node *tree.Node) bool { return b.actions[node] != planner.None }

// IsEmpty reports whether b has no operation.
func (b *Batch) IsEmpty() bool { return len(b.commit.Operations) == 0 }

// ListOperations returns the operations of b. The caller may add marks to them.
func (b *Batch) ListOperations() []api.Operation { return b.commit.Operations }

// ListNodes yields the nodes that have an action in b.
func (b *Batch) ListNodes() iter.Seq[*tree.Node] { return maps.Keys(b.actions) }

// ExceedsLimits reports whether SetContent has added more references than a commit may have.
func (b *Batch) ExceedsLimits() bool { return b.refCount > api.MaxRefsPerCommit }

// CloseBatch makes b full, because its effects change the nodes from which further operations would be planned.
func (b *Batch) CloseBatch() { b.isClosed = true }

// AttachBlocks sends blocks with the first attempt of the commit.
func (b *Batch) AttachBlocks(blocks []block.Block) {
	b.commit.AttachedBlocks = append(b.commit.AttachedBlocks, blocks...)
}

// SetContent completes the put at operationIndex, which was added before file was uploaded.
func (b *Batch) SetContent(operationIndex int, file *transfer.File) {
	operation := &b.commit.Operations[operationIndex]
	operation.Blocks, operation.Pages = file.Uploaded.Blocks, file.Uploaded.Pages
	b.refCount += len(operation.Blocks) + len(operation.Pages)
	b.AttachBlocks(file.AttachedBlocks)
}

// AddStagingOperation appends an operation on a staging directory. It has no effect on node, which only its refusal delays.
func (b *Batch) AddStagingOperation(operation api.Operation, node *tree.Node) error {
	return b.AddOperation(planner.UploadPackage, node, operation, nil)
}

// AddOperation appends the operation after which node has the base synced.
func (b *Batch) AddOperation(kind planner.Kind, node *tree.Node, operation api.Operation, synced *tree.Entry) error {
	refCount := len(operation.Blocks) + len(operation.Pages)
	if !b.HasRoom(1, refCount) {
		return workqueue.ErrPostponed
	}
	if node.HasFlag(tree.UnsentConflict) && synced != nil {
		operation.ConflictOf = node.ConflictOf
	}
	if b.actions == nil {
		b.actions = map[*tree.Node]planner.Kind{}
	}
	b.actions[node], b.refCount = kind, b.refCount+refCount
	b.AppendOperation(operation, node, synced)
	return nil
}

// AppendOperation is AddOperation without a limit, and without making node busy.
func (b *Batch) AppendOperation(operation api.Operation, node *tree.Node, synced *tree.Entry) {
	b.commit.Operations = append(b.commit.Operations, operation)
	b.commit.Effects = append(b.commit.Effects, statedb.Effect{Node: node, Synced: synced})
}

// AppendBatch adds all of other, or returns false if b has too little room.
func (b *Batch) AppendBatch(other *Batch) bool {
	if b.IsFull() || len(b.commit.Operations)+len(other.commit.Operations) > api.MaxOperationsPerCommit || b.refCount+other.refCount > api.MaxRefsPerCommit {
		return false
	}
	if b.actions == nil {
		b.actions = map[*tree.Node]planner.Kind{}
	}
	maps.Copy(b.actions, other.actions)
	b.refCount += other.refCount
	b.commit.Operations, b.commit.Effects = append(b.commit.Operations, other.commit.Operations...), append(b.commit.Effects, other.commit.Effects...)
	b.AttachBlocks(other.commit.AttachedBlocks)
	return true
}
