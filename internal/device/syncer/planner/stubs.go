package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// decideStorage takes a node that is in sync. Neither action changes an entry, so a member of a package or group has them by itself.
func (p *Planner) decideStorage(node *tree.Node) Action {
	switch {
	case p.conditions.NeedsHydration(node):
		return p.applyExceptions(Action{Kind: Hydrate, Node: node})
	case p.conditions.NeedsStub(node):
		return p.applyExceptions(Action{Kind: Evict, Node: node})
	}
	return Action{Node: node}
}

// decideAbandonment replaces upload if that needs a stub whose content is gone. The change of its document is abandoned if that loses no
// work. Otherwise, unless another device resubmits it soon, it becomes a conflict copy without that stub, so the original is never torn.
func (p *Planner) decideAbandonment(upload Action) (action Action, isFound bool) {
	changed := slices.DeleteFunc(upload.ListNodes(), func(member *tree.Node) bool { return member.Local == member.Synced })
	gone := slices.DeleteFunc(slices.Clone(changed), func(member *tree.Node) bool { return !p.conditions.IsContentGone(member) })
	holdsWork := func(member *tree.Node) bool {
		hasNewData := !member.IsDirectory() && member.Local != nil && !member.IsStub() && (member.Synced == nil || !member.Local.HasSameData(member.Synced.Content))
		return hasNewData || !p.conditions.IsContentGone(member) && !p.conditions.IsResubmitted(member)
	}
	switch document := upload.Node; {
	case len(gone) == 0:
		return Action{}, false
	case !slices.ContainsFunc(changed, holdsWork):
		return Action{Kind: AbandonChange, Node: document, Members: changed}, true
	case document.Local == nil || document.Remote == nil && names.RemoveConflictLabels(document.Local.Name) != document.Local.Name:
		return Action{Kind: AbandonChange, Node: document, Members: gone}, true
	case slices.ContainsFunc(gone, p.conditions.MayContentReturn):
		return Action{Kind: Wait, Node: document}, true
	}
	return Action{Kind: CopyIncomplete, Node: upload.Node, Members: changed}, true
}
