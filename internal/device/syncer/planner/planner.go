// Package planner decides how to reconcile the three trees of package tree. It
// is pure: it changes no tree and has no I/O, clock or goroutine.
//
// The planner returns one action at a time, which the caller executes before it
// asks again, so an action is never based on trees that another has changed.
// Each action is final: the caller performs it, fails, or records a new base, and never selects another.
// Location and content merge independently against the synced entry, by the
// policy of package conflict. A new child also wins over the deletion of its directory.
package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Planner plans one pass over the changed nodes. It caches which directories
// must wait, so the caller uses a new Planner after a job or commit completes.
type Planner struct {
	trees      *tree.Tree
	conditions Conditions
	// waiting avoids one subtree walk per descendant of a directory that cannot proceed.
	waiting map[*tree.Node]Action
	// packages holds the decisions that remain valid for the pass: Wait, or None to plan each member by itself.
	packages map[*tree.Node]Kind
	// groups holds the primary files of the groups that have had an action in this pass.
	groups map[*tree.Node]bool
	// postponed holds the nodes whose action could not start in this pass.
	postponed tree.Set
}

// New returns a planner for one pass.
func New(trees *tree.Tree, conditions Conditions) *Planner {
	return &Planner{
		trees: trees, conditions: conditions, waiting: map[*tree.Node]Action{}, packages: map[*tree.Node]Kind{}, groups: map[*tree.Node]bool{}, postponed: tree.Set{},
	}
}

// RecordPostponement makes the nodes that depend on node wait for the rest of the pass. Otherwise each of them would repeat
// the action of node, whose cost may be linear in its subtree. A failure needs no record, because it makes node busy.
func (p *Planner) RecordPostponement(node *tree.Node) { p.postponed[node] = struct{}{} }

// PlanNode returns the next action for node, or for a node on which it depends.
func (p *Planner) PlanNode(node *tree.Node) Action {
	action := p.applyExceptions(p.followDependencies(node, p.decideWithPackage))
	if action.Kind == None && action.Node == node {
		return p.decideStorage(node)
	}
	return action
}

// PlanMember is PlanNode for the members of a package action that is being executed.
func (p *Planner) PlanMember(node *tree.Node) Action {
	return p.applyExceptions(p.followDependencies(node, p.decideNode))
}

func (p *Planner) followDependencies(node *tree.Node, decide func(*tree.Node) Action) Action {
	var chain []Action
	action := decide(node)
	for action.isDependency() {
		chain = append(chain, action)
		if start := slices.IndexFunc(chain, func(link Action) bool { return link.Node == action.Other }); start >= 0 {
			action = p.breakCycle(chain[start:])
		} else if p.postponed.Contains(action.Other) {
			action = Action{Kind: Wait, Node: action.Other}
		} else {
			action = decide(action.Other)
		}
	}
	action.IsForDescendant = slices.ContainsFunc(chain, func(link Action) bool { return link.Kind == awaitDescendant })
	return action
}

// breakCycle frees a name if the cycle waits for one, as in a swap. Otherwise
// the two sides moved directories into each other, and a local move is undone.
func (p *Planner) breakCycle(cycle []Action) Action {
	if index := slices.IndexFunc(cycle, func(link Action) bool { return link.Kind == awaitPackage }); index >= 0 {
		return p.followDependencies(cycle[index].Node, p.decideNode) // The package cannot move until this member has.
	}
	for _, link := range cycle {
		switch link.Kind {
		case awaitLocalName:
			return Action{Kind: VacateLocal, Node: link.Other}
		case awaitRemoteName:
			return Action{Kind: VacateRemote, Node: link.Other}
		}
	}
	for _, link := range cycle {
		if link.Node.IsMoved(tree.Local) {
			return setBase(link.Node, link.Node.Synced.WithLocation(link.Node.Local.Location))
		}
	}
	return Action{Kind: Wait, Node: cycle[0].Node}
}

func setBase(node *tree.Node, base *tree.Entry) Action {
	return Action{Kind: SetBase, Node: node, Base: base}
}

func (p *Planner) decideNode(node *tree.Node) Action {
	switch {
	case p.conditions.IsBusy(node):
		return Action{Kind: Wait, Node: node}
	case node.NeedsHash():
		return Action{Kind: Hash, Node: node}
	case p.needsVerification(node):
		return Action{Kind: Verify, Node: node}
	case node.Local != nil && node.HasFlag(tree.Unrecorded):
		return Action{Kind: Distrust, Node: node}
	case node.Local != nil && node.Remote != nil:
		return p.decideMerge(node)
	case node.Local != nil && node.Synced == nil:
		return p.decideRemoteLocation(node, Upload)
	case node.Local != nil:
		return p.decideRemotelyDeleted(node)
	case node.Remote == nil && node.Synced == nil:
		return Action{Node: node}
	case node.Remote == nil:
		return setBase(node, nil)
	case p.conditions.IsExcluded(node):
		if node.Synced != nil {
			return setBase(node, nil) // The absence of an excluded entry is never a deletion.
		}
		return Action{Kind: Skip, Node: node}
	case node.Synced == nil:
		return p.decideLocalLocation(node, Download)
	}
	return p.decideLocallyDeleted(node)
}

// needsVerification is true for every unverified file that a later action could replace or remove.
func (p *Planner) needsVerification(node *tree.Node) bool {
	if node.Verification == tree.Verified || node.Local == nil {
		return false
	}
	isUnchanged := node.Synced != nil && node.Local.HasSameData(node.Synced.Content)
	return node.Verification == tree.VerificationDue ||
		isUnchanged && (node.Remote == nil || !node.Local.HasSameData(node.Remote.Content) || p.conditions.IsExcluded(node))
}

// decideMerge handles a node that exists on both sides.
func (p *Planner) decideMerge(node *tree.Node) Action {
	if !node.IsDirectory() && node.IsMoved(tree.Local) && node.IsMoved(tree.Remote) && node.Local.Location != node.Remote.Location && p.conditions.IsRemovalHeld(node) {
		return Action{Kind: Wait, Node: node} // The local move may be the first step of a save.
	}
	if action := decideBase(node); action.Kind != None {
		return action
	}
	switch {
	case node.IsMoved(tree.Local):
		return p.decideRemoteLocation(node, MoveRemote)
	case node.Local.Content != node.Synced.Content, node.HasFlag(tree.OverwrittenByMove) && node.Local.Content == node.Remote.Content:
		return Action{Kind: Upload, Node: node}
	case p.conditions.IsExcluded(node):
		return p.decideLocalRemoval(node)
	case node.IsMoved(tree.Remote):
		return p.decideLocalMove(node)
	case node.Remote.Content != node.Synced.Content:
		return Action{Kind: Download, Node: node}
	case node.HasFlag(tree.UnsentConflict):
		return Action{Kind: MoveRemote, Node: node} // A move to the same location carries the conflict link.
	}
	return Action{Node: node}
}

// decideBase settles changes that both sides made. It returns None once the
// content and the location each differ from the synced entry on at most one side.
func decideBase(node *tree.Node) Action {
	local, synced, remote := node.Local, node.Synced, node.Remote
	switch {
	case resolveNode(node) == conflict.Copy:
		return Action{Kind: CopyConflict, Node: node}
	case synced == nil:
		return setBase(node, local)
	case local.Content == synced.Content || remote.Content == synced.Content:
	case local.HasSameData(remote.Content), local.HasSameData(synced.Content):
		return setBase(node, synced.WithContent(local.Content))
	default:
		return setBase(node, synced.WithContent(remote.Content))
	}
	if node.IsMoved(tree.Local) && node.IsMoved(tree.Remote) {
		return setBase(node, synced.WithLocation(local.Location))
	}
	return Action{Node: node}
}
