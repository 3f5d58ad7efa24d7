package mount

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

// child is an entry of the view: a change, or else a cached entry.
type child struct {
	change *change
	entry  listings.Entry
}

func (c child) exists() bool { return c.change != nil || c.entry.FileID != 0 }

func (c child) getName() string {
	if c.change != nil {
		return c.change.Name
	}
	return c.entry.Name
}

func (c child) getKey() api.FileID {
	if c.change != nil {
		return c.change.getKey()
	}
	return c.entry.FileID
}

func (c child) getKind() api.Kind {
	if c.change != nil {
		return c.change.getKind()
	}
	return c.entry.Kind
}

// getNode returns the node of c. The caller references or releases it.
func (ns *namespace) getNode(c child) *node {
	if c.change != nil {
		return c.change.node
	}
	return ns.getEntryNode(c.entry)
}

// getCachedChild returns the entry whose name folds like name, as far as it is cached.
func (ns *namespace) getCachedChild(parentKey api.FileID, name string) child {
	if linked := ns.links[parentKey][api.FoldName(name)]; linked != nil {
		return child{change: linked}
	}
	if entry, isFound := ns.tree.GetChild(parentKey, name); isFound && ns.changes[entry.FileID] == nil {
		return child{entry: entry}
	}
	return child{}
}

// findChild is getCachedChild that fails with missingListing if an absence is not known.
func (t *transaction) findChild(ns *namespace, parentKey api.FileID, name string) (child, error) {
	found, missing := ns.getCachedChild(parentKey, name), missingListing{ns, parentKey, name}
	if !found.exists() && !ns.isListed(parentKey) && !t.isKnownAbsent(missing) {
		if _, isHidden := ns.tree.GetChild(parentKey, name); !isHidden {
			return found, missing
		}
	}
	return found, nil
}

// listChildren returns the view of a directory, or missingListing.
func (ns *namespace) listChildren(parentKey api.FileID) (children []child, err error) {
	linked := ns.links[parentKey]
	for _, entry := range ns.tree.ListChildren(parentKey, -1) {
		if ns.changes[entry.FileID] == nil && (len(linked) == 0 || linked[api.FoldName(entry.Name)] == nil) {
			children = append(children, child{entry: entry})
		}
	}
	if !ns.isListed(parentKey) {
		return nil, missingListing{ns: ns, directoryID: parentKey}
	}
	for _, linkedChange := range linked {
		children = append(children, child{change: linkedChange})
	}
	return children, nil
}

// getChange returns the change of c, and starts one if it has none.
func (ns *namespace) getChange(c child) *change {
	if c.change != nil {
		return c.change
	}
	added := ns.addChange(c.entry, ns.getEntryNode(c.entry))
	added.place(c.entry.ParentID, c.entry.Name)
	return added
}

// findConflictName returns a conflict name for name that is not known to exist in the directory, even as a companion.
func (ns *namespace) findConflictName(parentKey api.FileID, name string) string {
	return conflict.FindCopyName(name, ns.filesystem.account.Identity, time.Now(), func(name string) bool {
		_, isCached := ns.tree.GetChild(parentKey, name)
		return isCached || ns.links[parentKey][api.FoldName(name)] != nil || ns.origins[newLocation(parentKey, name)] != nil
	})
}
