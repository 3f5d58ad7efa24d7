package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// decideStorage takes a node that is in sync. Neither action changes an entry, so a member of a package or group has them by itself.
func (p *Planner) decideStorage(node *tree.Node) Action {
	switch {
	case p.conditions.IsRestoreCheckPending():
	case p.conditions.NeedsHydration(node):
		return Action{Kind: Hydrate, Node: node}
	case p.conditions.NeedsStub(node):
		return Action{Kind: Evict, Node: node}
	}
	return Action{Node: node}
}

// decideAbandonment returns AbandonChange if the upload of node, or of its document, needs content that is gone. That loses no bytes:
// any other change among members is a stub or a resubmitted entry without data. Otherwise the document stays blocked, so it is never torn.
func (p *Planner) decideAbandonment(node *tree.Node) (action Action, isFound bool) {
	if !node.IsStub() || !p.conditions.IsContentGone(node) {
		return Action{}, false
	}
	members := slices.DeleteFunc(append(p.trees.ListDocumentMembers(node), node), func(member *tree.Node) bool { return member.Local == member.Synced })
	holdsWork := func(member *tree.Node) bool {
		hasNewBytes := member.Kind == localfs.KindFile && member.Local != nil && !member.IsStub() && (member.Synced == nil || !member.Local.HasSameData(member.Synced.Content))
		return hasNewBytes || !p.conditions.IsContentGone(member) && (!p.conditions.IsResubmitted(member) || p.conditions.HasJob(member) || p.isBatched(member))
	}
	return Action{Kind: AbandonChange, Node: node, Members: members}, len(members) > 0 && !slices.ContainsFunc(members, holdsWork)
}
