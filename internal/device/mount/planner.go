package mount

import (
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// A commit takes no further group once it has maxOperationCount operations, maxRefCount references or maxAttachedTotal bytes.
// A larger group is split at the hard limits.
const (
	maxOperationCount  = 1000
	maxRefCount        = 8000
	maxAttachedTotal   = 2 << 20
	hardOperationCount = 3000
	hardRefCount       = 24000
)

// intentRecord is the stored part of an intent.
type intentRecord struct {
	IdempotencyKey string          `json:"key"`
	Operations     []api.Operation `json:"operations"`
	Effects        []effect        `json:"effects"`
}

// effect is what an acknowledged operation means for its change.
type effect struct {
	OperationIndex int    `json:"index"`
	ChangeID       uint64 `json:"change"`
	// Remote lacks the results of the commit, and its ParentID is a key. It is zero for a deletion.
	Remote listings.Entry `json:"remote,omitzero"`
	IsMove bool           `json:"move,omitempty"`
}

// step is the part of an effect that a restart loses.
type step struct {
	change *change
	upload *upload
}

// intent is a commit whose outcome is unknown.
type intent struct {
	intentRecord
	// steps has an element for each effect, and owners for each operation.
	steps          []step
	owners         []*change
	attachedBlocks []block.Block
	// number is the last local operation before the plan.
	number uint64
}

// removesOrigin reports whether the commit deletes or moves c on the server.
func (i *intent) removesOrigin(c *change) bool {
	for index, planned := range i.steps {
		if planned.change == c {
			return i.Effects[index].IsMove || i.Effects[index].Remote.Kind == ""
		}
	}
	return false
}

type planState uint8

const (
	unplanned planState = iota
	// planning means that the change's dependencies are being added.
	planning
	planned
	// parked means that the entry has a temporary name, and must be planned later in the same commit.
	parked
)

// planner orders ready changes into one commit. It has no I/O.
type planner struct {
	*survey
	intent
	states map[*change]planState
	// undoLog holds the former states, for restoreMark.
	undoLog []stateChange
	// required holds the changes that must be planned because of earlier ones.
	required []*change
	// refCount and attachedSize may count operations that were undone.
	refCount, attachedSize int
}

type stateChange struct {
	change *change
	former planState
}

type planMark struct{ operationCount, effectCount, blockCount, undoCount, requiredCount int }

func (p *planner) getMark() planMark {
	return planMark{len(p.Operations), len(p.Effects), len(p.attachedBlocks), len(p.undoLog), len(p.required)}
}

func (p *planner) restoreMark(mark planMark) {
	for index := len(p.undoLog) - 1; index >= mark.undoCount; index-- {
		p.states[p.undoLog[index].change] = p.undoLog[index].former
	}
	p.Operations, p.owners, p.Effects, p.steps = p.Operations[:mark.operationCount], p.owners[:mark.operationCount], p.Effects[:mark.effectCount], p.steps[:mark.effectCount]
	p.attachedBlocks, p.undoLog, p.required = p.attachedBlocks[:mark.blockCount], p.undoLog[:mark.undoCount], p.required[:mark.requiredCount]
}

func (p *planner) setState(c *change, state planState) {
	p.undoLog, p.states[c] = append(p.undoLog, stateChange{c, p.states[c]}), state
}

// planCommit returns the next commit, or nil.
func (s *survey) planCommit() *intent {
	p := &planner{survey: s, states: map[*change]planState{}}
	for _, c := range s.ordered {
		if len(p.Operations) >= s.ns.maxOperationCount || p.refCount >= maxRefCount || p.attachedSize >= maxAttachedTotal {
			break
		}
		// An uploaded version does not wait for a newer one.
		if p.states[c.change] != unplanned || !p.isAvailable(c.change) || (c.upload == nil || c.group.isAtomic) && s.waitUntil(c.group.dueTime) {
			continue
		}
		mark := p.getMark()
		isPlanned := p.addChange(c.change)
		for index := mark.requiredCount; isPlanned && index < len(p.required); index++ {
			if next := p.required[index]; p.states[next] == parked || len(p.Operations) < hardOperationCount && p.refCount < hardRefCount {
				isPlanned = p.addChange(next) || next.awaitsParent && p.states[next] != parked
			}
		}
		if !isPlanned {
			p.restoreMark(mark)
		}
	}
	if len(p.Operations) == 0 {
		return nil
	}
	p.IdempotencyKey, p.number = client.NewIdempotencyKey(), s.ns.filesystem.lastChangeNumber
	return &p.intent
}

func (p *planner) isAvailable(c *change) bool {
	current := p.candidates[c]
	return current != nil && current.isReady && !c.isDropped && current.group.isReady()
}

// addChange adds the operations of c after those on which it depends. If it reports false, it has added nothing.
func (p *planner) addChange(c *change) bool {
	state := p.states[c]
	if state == planned || state == planning || !p.isAvailable(c) {
		return state == planned
	}
	mark := p.getMark()
	p.setState(c, planning)
	if isAdded := c.IsDeleted && p.addDeletion(c) || !c.IsDeleted && p.addUpdate(c); !isAdded {
		p.restoreMark(mark)
		return false
	}
	p.setState(c, planned)
	if g := p.candidates[c].group; g.isAtomic && p.states[g.marker] == unplanned {
		p.setState(g.marker, planned)
		p.addGuard(g)
		for _, member := range g.members {
			p.required = append(p.required, member.change)
		}
	}
	return true
}

func (p *planner) addOperation(c *change, operation api.Operation) {
	if operation.FileID = c.Remote.FileID; operation.BaseRevision == 0 {
		operation.BaseRevision = c.Remote.Revision
	}
	p.Operations, p.owners = append(p.Operations, operation), append(p.owners, c)
}

func (p *planner) addEffect(c *change, remote listings.Entry, included *upload) {
	p.Effects = append(p.Effects, effect{OperationIndex: len(p.Operations) - 1, ChangeID: c.ID, Remote: remote, IsMove: c.isMoved()})
	p.steps = append(p.steps, step{c, included})
}

func (p *planner) addDeletion(c *change) bool {
	operation := api.Operation{Op: api.OpDelete}
	if c.Remote.Kind == api.KindDirectory {
		// Every child leaves by an operation with its own base, so the directory's base covers nothing unseen.
		for _, entry := range p.ns.tree.ListChildren(c.Remote.FileID, -1) {
			leaving := p.ns.changes[entry.FileID]
			if leaving == nil || leaving.Remote.ParentID != entry.ParentID || len(p.Operations) >= hardOperationCount || !p.addChange(leaving) {
				return false
			}
		}
		if operation.BaseRevision = p.ns.tree.Seq(); !p.ns.tree.IsListed(c.Remote.FileID) {
			return false
		}
	}
	p.addOperation(c, operation)
	p.addEffect(c, listings.Entry{}, nil)
	return true
}

// prepareDestination adds what must precede the arrival of c at its location.
func (p *planner) prepareDestination(c *change) bool {
	if parent := p.ns.changes[c.ParentKey]; isLocalKey(c.ParentKey) && (parent == nil || c.awaitsParent || !p.addChange(parent)) {
		return false
	}
	// A directory can move beneath its former descendant only after that has left it.
	for key, depth := c.ParentKey, 0; c.isMoved() && c.Remote.Kind == api.KindDirectory && key != 0 && depth <= api.MaxPathDepth; depth++ {
		if ancestor := p.ns.changes[key]; ancestor != nil && ancestor != c && ancestor.isMoved() && !p.addChange(ancestor) {
			return false
		}
		key, _, _ = p.ns.getLocation(key)
	}
	occupant := p.ns.origins[newLocation(c.ParentKey, c.Name)]
	if occupant == nil || occupant == c || p.states[occupant] == parked || p.addChange(occupant) {
		return true
	} else if !p.isAvailable(occupant) {
		return false
	}
	// The entries form a cycle, such as a swap of names.
	name := names.FormatTemporaryName(occupant.Remote.Name, int(occupant.ID))
	p.addOperation(occupant, api.Operation{Op: api.OpMove, DestinationParentID: occupant.Remote.ParentID, Destination: name})
	if p.required = append(p.required, occupant); p.states[occupant] == unplanned {
		p.setState(occupant, parked)
	}
	return true
}

// getDestination returns the location of c as a path from its nearest ancestor that has a file ID.
func (c *change) getDestination() (anchorID api.FileID, relativePath string) {
	for anchorID, relativePath = c.ParentKey, c.Name; isLocalKey(anchorID); {
		parent := c.ns.changes[anchorID]
		anchorID, relativePath = parent.ParentKey, path.Join(parent.Name, relativePath)
	}
	return anchorID, relativePath
}

func (p *planner) addUpdate(c *change) bool {
	remote, operation := c.Remote, api.Operation{Attributes: c.node.attributes}
	remote.ParentID, remote.Name, remote.Kind = c.ParentKey, c.Name, c.getKind()
	if c.isNew() || c.isMoved() {
		if !p.prepareDestination(c) {
			return false
		}
		if anchorID, relativePath := c.getDestination(); c.isNew() {
			operation.ParentID, operation.Path, operation.ConflictOf = anchorID, relativePath, c.ConflictOf
		} else {
			p.addOperation(c, api.Operation{Op: api.OpMove, DestinationParentID: anchorID, Destination: relativePath, ConflictOf: c.ConflictOf})
		}
	}
	var included *upload
	switch {
	case remote.Kind == api.KindDirectory && c.isNew():
		operation.Op = api.OpMkdir
	case remote.Kind == api.KindSymlink && c.needsPut():
		operation.Op = api.OpSymlink
	case c.needsPut():
		if included = c.upload; !included.isCurrent(c) {
			operation.Attributes = included.attributes
		}
		operation.Op, operation.Blocks, operation.Pages = api.OpPut, included.uploaded.Blocks, included.uploaded.Pages
		if remote.Size, remote.ContentID, remote.Blocks = included.snapshot.Size, included.contentID, nil; len(included.list) <= api.MaxInlineStateBlocks {
			remote.Blocks = included.list
		}
		p.attachedBlocks = append(p.attachedBlocks, included.attachedBlocks...)
		p.refCount, p.attachedSize = p.refCount+len(operation.Blocks)+len(operation.Pages), p.attachedSize+int(included.attachedSize)
	}
	if operation.Op != "" {
		remote.Attributes = operation.Attributes
		p.addOperation(c, operation)
	}
	p.addEffect(c, remote, included)
	if current := p.candidates[c]; operation.Op == api.OpMkdir && current.group.isPackage && current.group.path == current.path {
		// A mkdir accepts an existing directory, but a move with base revision 0 does not.
		p.addOperation(c, api.Operation{Op: api.OpMove, ParentID: operation.ParentID, Path: operation.Path, DestinationParentID: operation.ParentID, Destination: operation.Path})
	}
	return true
}
