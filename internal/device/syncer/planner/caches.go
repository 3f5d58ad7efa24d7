package planner

import (
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// decideCacheChange handles a package that both sides changed. If one side changed only files for which
// names.IsRepositoryCache holds, and staged nothing, it returns the DropCacheChange by which the other side replaces one of them.
func (p *Planner) decideCacheChange(members []*tree.Node) (action Action, isFound bool) {
	for _, side := range tree.BothSides {
		var cache *tree.Node
		isCacheOnly := true
		for _, member := range members {
			if entry := member.GetEntry(side); entry.DiffersFrom(member.Synced) {
				cache = member
				isCacheOnly = entry != nil && !member.IsDirectory() && !member.IsMoved(side) && names.IsRepositoryCache(member.GetPath(side))
				if isCacheOnly = isCacheOnly && !p.conditions.HasStagedChange(member, entry); !isCacheOnly {
					break
				}
			}
		}
		if isCacheOnly && cache != nil {
			return Action{Kind: DropCacheChange, Node: cache, Base: cache.GetEntry(side)}, true
		}
	}
	return Action{}, false
}
