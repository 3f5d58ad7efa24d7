package mount

import (
	"cmp"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// The root of a group is its package directory or its primary file. As in sync, every commit to a group requires
// the root's revision and advances it, so the server orders such commits and the root's history lists them.

const (
	rootHistoryPageLength = 200
	// firstSeq stands for a read of an empty journal, because 0 means no read.
	firstSeq api.Seq = 1
)

// groupKey identifies a group by the result of findRootKey and its path.
type groupKey struct {
	rootKey api.FileID
	path    string
}

// verification describes a group from baseSeq to the revision of root, whose file ID is 0 if it is absent.
type verification struct {
	root listings.Entry
	// editSeq is another device's first edit in that range, or 0.
	baseSeq, editSeq api.Seq
}

// groupReader identifies the reads of one group by one process.
type groupReader struct {
	entryKey
	historyNumber int
	process       uint64
}

func (ns *namespace) newGroupReader(parentKey api.FileID, name string, process Process) groupReader {
	directory, _ := ns.getPath(parentKey)
	groupPath, _ := getGroupPath(path.Join(directory, name), api.KindFile)
	return groupReader{entryKey{ns, hashPath(groupPath)}, ns.historyNumber, process.ID}
}

// recordGroupUse makes a read of one file count for its whole group. A write counts only if nothing has used the group.
func (ns *namespace) recordGroupUse(parentKey api.FileID, name string, process Process, isRead bool) {
	reader := ns.newGroupReader(parentKey, name, process)
	var readSeq api.Seq
	seq := max(ns.tree.Seq(), firstSeq)
	if ns.tree.GetAnnotation(annotationGroupRead, reader.key, &readSeq); readSeq != seq && (isRead || readSeq == 0) {
		ns.tree.SetAnnotation(annotationGroupRead, reader.key, seq)
		ns.filesystem.treeSignal.notify()
	}
	if isRead && process.ID != 0 {
		ns.filesystem.groupReadSeqs.Add(reader, seq)
	}
}

// recordGroupBase bases a write to c on the last read of its group by process.
// If process has not read the group, only the rewrite of an existing file has a base: this device's last read.
func (c *change) recordGroupBase(process Process, isRewrite bool) {
	reader := c.ns.newGroupReader(c.ParentKey, c.Name, process)
	readSeq, hasRead := c.ns.filesystem.groupReadSeqs.Get(reader)
	if !hasRead && isRewrite && !c.isNew() {
		c.ns.tree.GetAnnotation(annotationGroupRead, reader.key, &readSeq)
	}
	if readSeq != 0 {
		c.GroupReadSeq = min(readSeq, cmp.Or(c.GroupReadSeq, readSeq))
	}
	c.ns.recordGroupUse(c.ParentKey, c.Name, process, false)
}

// rewindGroupReads returns the reads of g to baseSeq when it is split, because they saw the version that becomes the copy.
func (ns *namespace) rewindGroupReads(g *group, baseSeq api.Seq) {
	key, readSeqs := entryKey{ns, hashPath(g.path)}, ns.filesystem.groupReadSeqs
	ns.tree.SetAnnotation(annotationGroupRead, key.key, baseSeq)
	for _, reader := range readSeqs.Keys() {
		if reader.entryKey == key {
			readSeq, _ := readSeqs.Peek(reader)
			readSeqs.Add(reader, min(readSeq, baseSeq))
		}
	}
}

func (g *group) getKey() groupKey { return groupKey{g.findRootKey(), g.path} }

func (g *group) getBaseSeq() api.Seq {
	baseSeq := g.members[0].BaseSeq
	for _, c := range g.members {
		baseSeq = min(baseSeq, c.BaseSeq, cmp.Or(c.GroupReadSeq, c.BaseSeq))
	}
	return baseSeq
}

// findRootMember returns the member whose own operation requires and advances the root's revision, or nil.
func (g *group) findRootMember() *candidate {
	if index := slices.IndexFunc(g.members, func(c *candidate) bool { return c.path == g.path }); index >= 0 {
		return g.members[index]
	}
	return nil
}

// findCachedRoot returns the server's entry of the root, which is zero if there is none.
func (g *group) findCachedRoot(key groupKey) (root listings.Entry, isKnown bool) {
	ns := g.members[0].ns
	if member := g.findRootMember(); member != nil {
		return member.Remote, true
	} else if g.isPackage {
		return ns.tree.GetEntry(key.rootKey)
	}
	root, isKnown = ns.tree.GetChild(key.rootKey, path.Base(g.path))
	return root, isKnown || ns.isListed(key.rootKey)
}

// applyVerification sets g.guardRoot, or marks g as stale. It reports false if verifyGroup must run first.
func (g *group) applyVerification() bool {
	member, key, baseSeq := g.findRootMember(), g.getKey(), g.getBaseSeq()
	if isLocalKey(key.rootKey) || member != nil && len(g.members) == 1 && !member.hasNewContent() {
		return true // A new group has no earlier edits, and the rename of a whole group conflicts with none.
	}
	root, isKnown := g.findCachedRoot(key)
	verified, isVerified := g.members[0].ns.verifications[key]
	switch isVerified = isVerified && verified.baseSeq <= baseSeq; {
	case isVerified && verified.editSeq > baseSeq:
		for _, c := range g.members {
			if !c.IsStale || c.BaseSeq >= verified.editSeq {
				c.IsStale, c.BaseSeq = true, min(c.BaseSeq, verified.editSeq-1)
				c.markUnsaved()
			}
		}
	case isVerified && verified.editSeq == 0 && verified.root.Revision >= root.Revision:
		root = verified.root
	case !isKnown || root.Revision > baseSeq:
		return false
	}
	// A root with a pending change in another group is leaving this one.
	if leaving := g.members[0].ns.changes[root.FileID]; member == nil && (leaving == nil || !leaving.isPending()) {
		g.guardRoot = root
	}
	return true
}

// verifyGroup reads from the root's history whether another device has edited g since its base.
// The caller does not hold the mutex.
func (ns *namespace) verifyGroup(g *group) error {
	f := ns.filesystem
	f.mutex.Lock()
	cursor, ownDevice, key, baseSeq := ns.getCursor(), f.account.Identity.Device, g.getKey(), g.getBaseSeq()
	cached, _ := g.findCachedRoot(key)
	f.mutex.Unlock()
	root, err := f.statGroupRoot(cursor.Namespace, g, key, cached.FileID)
	var editSeq api.Seq
	if err == nil && root.Revision > baseSeq {
		editSeq, err = f.findForeignEdit(cursor, root.FileID, baseSeq, ownDevice)
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if cursor.HistoryID == ns.Info.HistoryID {
		verified := verification{listings.NewEntry(root), baseSeq, editSeq}
		verified.root.Revision = max(root.Revision, cached.Revision) // The server may have deleted the cached root.
		ns.verifications[key] = verified
	}
	return nil
}

func (f *Filesystem) statGroupRoot(id api.NamespaceID, g *group, key groupKey, cachedID api.FileID) (api.FileInfo, error) {
	if g.isPackage || cachedID != 0 {
		query := client.Query{FileID: cmp.Or(cachedID, key.rootKey)}
		if query.FileID == 0 {
			query.Path = g.path
		}
		return f.statEntry(id, query)
	}
	directory, err := f.statEntry(id, client.Query{FileID: key.rootKey})
	if directory.FileID == 0 {
		return directory, err
	}
	return f.statEntry(id, client.Query{Path: path.Join(directory.Path, path.Base(g.path))})
}

// findForeignEdit returns the first commit after baseSeq by which a device other than ownDevice edited the group of rootID, or 0.
func (f *Filesystem) findForeignEdit(cursor api.Cursor, rootID api.FileID, baseSeq api.Seq, ownDevice string) (api.Seq, error) {
	var revisions []api.FileInfo
	for query := (client.Query{FileID: rootID, Limit: rootHistoryPageLength}); ; {
		page, err := f.config.Server.ListPage(f.ctx, cursor.Namespace, client.History, query)
		if err != nil {
			return 0, err
		}
		revisions = append(revisions, page.Files...)
		if query.PageToken = page.NextPageToken; query.PageToken == "" || len(revisions) > 0 && revisions[len(revisions)-1].Revision <= baseSeq {
			break
		}
	}
	for _, revision := range slices.Backward(revisions) {
		if revision.Revision <= baseSeq || revision.Device == ownDevice {
			continue
		}
		cursor.Seq = revision.Revision - 1
		page, err := f.config.Server.ReadJournal(f.ctx, cursor, 1)
		if err != nil {
			return 0, err
		}
		for _, entry := range page.Entries[:min(1, len(page.Entries))] {
			for _, change := range entry.Changes {
				groupPath, isEdit := getEditedGroupPath(change)
				if groupPath != revision.Path || change.Op == api.ChangeMove && (change.FileID == rootID || revision.Kind == api.KindFile) {
					continue // The rename of a whole group is no edit.
				}
				isRefresh := !isEdit
				if names.IsRepositoryCache(change.Path) {
					isRefresh, err = f.isRemoteCacheRefresh(cursor.Namespace, change.FileID, cursor.Seq, entry.Seq)
				}
				if err != nil || !isRefresh {
					return revision.Revision, err
				}
			}
		}
	}
	return 0, nil
}

// addGuard adds the operations by which a commit of g requires and advances the revision of its unchanged root.
func (p *planner) addGuard(g *group) {
	root, f := g.guardRoot, p.ns.filesystem
	if root.FileID == 0 {
		return
	}
	f.lastChangeNumber++ // If the temporary name is taken, the next attempt has another.
	for _, operation := range conflict.NewGuard(root.FileID, root.Revision, root.ParentID, root.Name, names.FormatTemporaryName(root.Name, int(f.lastChangeNumber))) {
		p.Operations, p.owners = append(p.Operations, operation), append(p.owners, g.marker)
	}
}
