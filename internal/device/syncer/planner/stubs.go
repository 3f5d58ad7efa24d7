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

// decideAbandonment replaces upload if that needs a stub whose content is gone, and no other device resubmits that soon. The change of its
// document is abandoned if that loses no work. Otherwise it becomes a conflict copy without that stub, so the original is never torn.
func (p *Planner) decideAbandonment(upload Action) (action Action, isFound bool) {
	if !slices.ContainsFunc(upload.ListNodes(), p.conditions.IsContentGone) {
		return Action{}, false
	}
	changed := slices.DeleteFunc(upload.ListNodes(), func(member *tree.Node) bool { return member.Local == member.Synced })
	gone := slices.DeleteFunc(slices.Clone(changed), func(member *tree.Node) bool { return !p.conditions.IsContentGone(member) })
	holdsWork := func(member *tree.Node) bool {
		hasNewData := !member.IsDirectory() && member.Local != nil && !member.IsStub() && (member.Synced == nil || !member.Local.HasSameData(member.Synced.Content))
		return hasNewData || !p.conditions.IsContentGone(member) && !p.conditions.IsResubmitted(member)
	}
	document := upload.Node
	isNewCopy := document.IsNew() && names.RemoveConflictLabels(document.Local.Name) != document.Local.Name
	switch {
	case len(gone) == 0:
		return Action{}, false
	case !isNewCopy && slices.ContainsFunc(gone, p.conditions.MayContentReturn):
		return Action{Kind: Wait, Node: document}, true
	case !slices.ContainsFunc(changed, holdsWork):
		return Action{Kind: AbandonChange, Node: document, Members: changed}, true
	case isNewCopy || document.Local == nil:
		return Action{Kind: AbandonChange, Node: document, Members: gone}, true
	}
	return Action{Kind: CopyIncomplete, Node: upload.Node, Members: changed}, true
}
