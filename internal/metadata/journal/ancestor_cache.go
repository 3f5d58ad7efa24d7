package journal

const (
	// minLookupsForCache keeps the map out of ordinary commands and queries.
	minLookupsForCache = 64
	maxCachedAncestors = 1 << 16
)

type ancestorKey struct{ namespace, seq, fileID uint64 }

// ancestorCache holds the directories that one command or query has resolved to the root.
// Its entries are immutable, and it holds all ancestors of each.
type ancestorCache map[ancestorKey]*entry

// findAncestor is findByID for a directory that the caller does not modify.
func (v *view) findAncestor(fileID uint64) *entry {
	unresolved, resolved := make([]*node, 0, 8), rootEntry
	for fileID != rootID {
		if cached := v.state.ancestors[ancestorKey{v.namespace, v.seq, fileID}]; cached != nil {
			resolved = cached
			break
		}
		found := v.getNode(fileID)
		if found == nil || found.IsDeleted {
			return nil
		}
		unresolved, fileID = append(unresolved, found), found.ParentId
	}
	shouldCache := v.state.lookupCount > minLookupsForCache && len(v.state.ancestors)+len(unresolved) <= maxCachedAncestors
	if shouldCache && v.state.ancestors == nil {
		v.state.ancestors = ancestorCache{}
	}
	for index := len(unresolved) - 1; index >= 0; index-- {
		if resolved.Incarnation != unresolved[index].ParentIncarnation {
			return nil
		}
		if resolved = (&entry{node: unresolved[index], parent: resolved}); shouldCache {
			v.state.ancestors[ancestorKey{v.namespace, v.seq, resolved.FileId}] = resolved
		}
	}
	return resolved
}

// invalidateAncestor must follow each write of the node with fileID.
func (v *view) invalidateAncestor(fileID uint64) {
	if v.state.ancestors[ancestorKey{v.namespace, v.seq, fileID}] != nil {
		v.state.ancestors = nil
	}
}
