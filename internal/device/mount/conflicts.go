package mount

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// conflictCopy is a copy that the next losing save of the same process and base replaces, unless it was changed or opened.
type conflictCopy struct {
	fileID   api.FileID
	revision api.Seq
	saver    saver
}

// statEntry returns a zero result for an absent entry.
func (f *Filesystem) statEntry(id api.NamespaceID, query client.Query) (api.FileInfo, error) {
	info, err := f.config.Server.Stat(f.ctx, id, query)
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return api.FileInfo{}, nil
	}
	return info, err
}

// resolveConflict asks the server why it refused c, and changes c so that its next commit loses nothing.
// The caller does not hold the mutex.
func (c *change) resolveConflict() (err error) {
	ns, f := c.ns, c.ns.filesystem
	f.mutex.Lock()
	id, record, historyNumber := ns.Info.ID, c.changeRecord, ns.historyNumber
	f.mutex.Unlock()
	var current, parent, occupant api.FileInfo
	if record.Remote.FileID != 0 {
		current, err = f.statEntry(id, client.Query{FileID: record.Remote.FileID})
	}
	isBaseCurrent := current.Revision == record.Remote.Revision
	if err == nil && isBaseCurrent && !record.IsDeleted && !isLocalKey(record.ParentKey) {
		if parent, err = f.statEntry(id, client.Query{FileID: record.ParentKey}); parent.FileID != 0 {
			occupant, err = f.statEntry(id, client.Query{Path: path.Join(parent.Path, record.Name)})
		} else if err == nil {
			return ns.recreateDirectory(record.ParentKey)
		}
	}
	isRemoteRefresh := false
	if err == nil && !isBaseCurrent && names.IsRepositoryCache(current.Path) {
		isRemoteRefresh, err = f.isRemoteCacheRefresh(id, current.FileID, record.Remote.Revision, current.Revision)
	}
	if err = cmp.Or(err, ns.catchUp(f.ctx)); err == nil && occupant.FileID != 0 {
		err = ns.loadDirectory(record.ParentKey) // A conflict name must be free.
	}
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case c.isDropped || historyNumber != ns.historyNumber:
	case !isBaseCurrent:
		c.resolveRemoteChange(listings.NewEntry(current), isRemoteRefresh)
	case c.isLockFile() && c.isNew() && occupant.Kind == api.KindFile: // See isContendedLock.
	case c.IsDeleted || c.ParentKey != record.ParentKey || c.Name != record.Name:
		c.retryTime = time.Now().Add(f.config.SettleDelay)
	case occupant.FileID != 0 && occupant.FileID != c.Remote.FileID && occupant.ParentID == c.ParentKey:
		c.resolveOccupiedName(listings.NewEntry(occupant))
	case isLocalKey(c.ParentKey):
		c.awaitsParent = true // The new parent may merge with a directory that has this name.
	case c.isMoved() && c.Remote.Kind == api.KindDirectory && strings.HasPrefix(parent.Path+"/", current.Path+"/"):
		ns.addNotice(c.getPath(), "not moved, because another device moved its destination into it")
		c.returnToRemoteLocation()
	default:
		c.retryTime = time.Now().Add(f.config.RetryDelay)
	}
	return nil
}

func (c *change) returnToRemoteLocation() {
	name := c.Remote.Name
	if linked := c.ns.links[c.Remote.ParentID][api.FoldName(name)]; linked != nil && linked != c {
		name = c.ns.findConflictName(c.Remote.ParentID, name)
	}
	c.relocate(c.Remote.ParentID, name)
}

// detachFromRemote makes c a new entry, and shows the server's entry again.
func (c *change) detachFromRemote() {
	ns := c.ns
	ns.deletions.RemovePending(c.Remote.FileID, false, time.Time{})
	ns.rewrites.RemovePending(c.Remote.FileID, false, time.Time{})
	if current, isCached := ns.tree.GetEntry(c.Remote.FileID); isCached {
		ns.filesystem.invalidate(ns.nodes[current.ParentID], current.Name)
	}
	c.IsStale = false
	c.setRemote(listings.Entry{})
}

// describeChanges compares c with current, the server's entry, which is zero if it is deleted.
func (c *change) describeChanges(current listings.Entry, isRemoteRefresh bool) conflict.Changes {
	base := c.Remote
	return conflict.Changes{
		Local: conflict.Change{IsEdited: c.hasNewContent(), IsMoved: c.isMoved(), IsDeleted: c.IsDeleted},
		Remote: conflict.Change{
			IsEdited: !current.HasSameContent(base) && !isRemoteRefresh, IsMoved: current.ParentID != base.ParentID || current.Name != base.Name, IsDeleted: current.FileID == 0,
		},
		HasSameContent: c.hasContentOf(current), IsLockFile: c.isLockFile(),
	}
}

// resolveRemoteChange executes the policy of package conflict for one entry. The members of a group are left to checkGroupConflict.
func (c *change) resolveRemoteChange(current listings.Entry, isRemoteRefresh bool) {
	ns, base, changes := c.ns, c.Remote, c.describeChanges(current, isRemoteRefresh)
	resolution := conflict.Resolve(changes)
	isGroupEdited := resolution == conflict.KeepLocal || !changes.Remote.IsDeleted && changes.Remote.IsEdited && !changes.HasSameContent
	switch {
	case resolution == conflict.KeepSeparate || resolution == conflict.KeepLocal && changes.IsLockFile:
		c.resolveLockContention()
		return
	case isGroupEdited && c.isInAtomicGroup():
		c.IsStale = true
		return
	case resolution == conflict.Delete && changes.Remote.IsDeleted:
		c.drop()
		return
	case resolution == conflict.KeepLocal:
		ns.addNotice(c.getPath(), conflict.KeptLocalNotice)
		c.ConflictOf = base.FileID
		c.detachFromRemote()
		return
	case resolution == conflict.KeepRemote:
		ns.addNotice(c.getPath(), conflict.KeptRemoteNotice)
		c.undoDeletion()
		return
	case resolution == conflict.Copy:
		c.becomeConflictCopy(current.FileID)
		return
	case !c.IsDeleted && !changes.Local.IsEdited && !current.HasSameContent(base):
		superseded := c.node
		c.cancelUpload()
		c.setNode(ns.newEntryNode(current))
		superseded.entry, superseded.lastSeq = base, c.BaseSeq
		superseded.releaseIfUnused()
		c.invalidateName()
	case c.node != nil && !c.needsPut() && current.Kind != api.KindDirectory:
		c.node.attributes = current.Attributes
	}
	if c.setRemote(current); changes.Remote.IsMoved && !c.IsDeleted {
		c.returnToRemoteLocation()
	}
}

// hasContentOf reports whether c is known to have the bytes or the target of entry.
func (c *change) hasContentOf(entry listings.Entry) bool {
	if c.IsDeleted || c.getKind() != entry.Kind {
		return false
	} else if entry.Kind != api.KindFile {
		return entry.Kind == api.KindSymlink && c.node.attributes.Target == entry.Target
	}
	return c.upload != nil && c.upload.isDone && c.upload.contentID == entry.ContentID
}

func (c *change) resolveOccupiedName(occupant listings.Entry) {
	if c.isNew() && c.ns.changes[occupant.FileID] == nil && c.hasContentOf(occupant) {
		c.ConflictOf = 0
		c.setRemote(occupant)
		if c.relocate(occupant.ParentID, occupant.Name); c.node.file != nil && c.upload.isCurrent(c) {
			c.node.file.Rebase(c.upload.snapshot.Version, content.NewSource(c.ns.Info.ID, occupant))
			c.node.attributes = occupant.Attributes
		}
	} else if c.isNew() && c.isInAtomicGroup() && c.getKind() == api.KindFile {
		c.IsStale = true
	} else {
		c.recordLostName(occupant.FileID)
		c.takeConflictName(occupant.FileID)
	}
}

func (c *change) takeConflictName(originalID api.FileID) {
	c.ConflictOf = cmp.Or(c.ConflictOf, originalID)
	c.relocate(c.ParentKey, c.ns.findConflictName(c.ParentKey, c.Name))
	c.ns.reportConflictCopy(c.getPath())
}

// becomeConflictCopy leaves the file originalID as the server has it.
func (c *change) becomeConflictCopy(originalID api.FileID) {
	ns, last := c.ns, c.ns.lastCopies[originalID]
	c.detachFromRemote()
	c.copyOf = originalID
	entry, isCached := ns.tree.GetEntry(last.fileID)
	if isCached && entry.Revision == last.revision && last.saver == c.saver && c.saver != (saver{}) && ns.getCachedChild(entry.ParentID, entry.Name).entry.FileID == entry.FileID {
		c.setRemote(entry)
		c.relocate(entry.ParentID, entry.Name)
		return
	}
	c.takeConflictName(originalID)
}

func (ns *namespace) reportConflictCopy(copyPath string) {
	ns.reportConflict(copyPath, conflict.CopyNotice)
}

func (ns *namespace) reportConflict(copyPath, notice string) {
	ns.filesystem.conflictCopyCount++
	ns.addNotice(copyPath, notice)
}

// recreateDirectory moves the changes in a directory that the server lacks to one at its last known path.
// The caller does not hold the mutex.
func (ns *namespace) recreateDirectory(oldKey api.FileID) error {
	f := ns.filesystem
	f.mutex.Lock()
	id, historyID, directoryPath := ns.Info.ID, ns.Info.HistoryID, ""
	for _, orphan := range ns.links[oldKey] {
		directoryPath = cmp.Or(directoryPath, orphan.DirectoryPath)
	}
	f.mutex.Unlock()
	newID := api.RootID
	// If a file has taken the path, the changes go to its nearest directory.
	for ; directoryPath != "" && directoryPath != "."; directoryPath = path.Dir(directoryPath) {
		result, err := f.config.Server.Commit(f.ctx, id, client.Commit{HistoryID: historyID, Operations: []api.Operation{{Op: api.OpMkdir, Path: directoryPath}}})
		if err == nil {
			newID = result.Files[0].FileID
			break
		} else if code := api.GetCode(err); code != api.CodeConflict && code != api.CodeInvalidPath {
			return fmt.Errorf("create the directory %q again: %w", directoryPath, err)
		}
	}
	if err := ns.catchUp(f.ctx); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if historyID != ns.Info.HistoryID {
		return errors.New("the history ID has changed")
	}
	for _, orphan := range ns.links[oldKey] {
		if !orphan.isPending() || ns.isWithin(newID, orphan.getKey()) {
			orphan.drop()
		} else if orphan.isNew() && !isLocalKey(oldKey) {
			orphan.ConflictOf = cmp.Or(orphan.ConflictOf, oldKey)
		}
	}
	ns.moveChildren(oldKey, newID, false)
	for _, moved := range ns.links[newID] {
		moved.invalidateName()
	}
	return nil
}

// changeHistory keeps the unsent content, as new entries at its paths, after the cluster was restored or recovered by force.
func (ns *namespace) changeHistory(info api.Namespace) {
	f, root := ns.filesystem, ns.nodes[api.RootID]
	var all []*change
	for _, c := range ns.changes {
		c.getPath()
		all = append(all, c)
	}
	ns.historyNumber++
	ns.Info, ns.intent, ns.acknowledgedSeq = info, nil, 0
	ns.resetTree(info.Seq)
	orphanKeys := map[api.FileID]api.FileID{}
	for _, c := range all {
		if c.isInFlight = false; c.IsDeleted || !c.isNew() && !c.hasNewContent() {
			c.drop()
			continue
		}
		c.cancelUpload()
		c.detachFromRemote()
		c.ConflictOf, c.copyOf, c.BaseSeq, c.GroupReadSeq, c.AcknowledgedSeq, c.CreationSeq, ns.queue[c] = 0, 0, info.Seq, 0, 0, 0, true
		if c.ParentKey != api.RootID && !isLocalKey(c.ParentKey) {
			orphanKeys[c.ParentKey] = cmp.Or(orphanKeys[c.ParentKey], ns.newOrphanKey())
			c.place(orphanKeys[c.ParentKey], c.Name)
		}
	}
	for key, cached := range ns.nodes {
		if cached.change == nil && cached != root {
			f.invalidate(ns.nodes[cached.entry.ParentID], cached.entry.Name)
			defer delete(ns.nodes, key)
		}
	}
	if root != nil {
		root.historyNumber = ns.historyNumber
	}
	clear(ns.lastCopies)
	clear(ns.foreignSeqs)
	clear(ns.verifications)
	ns.fileCount = &fileCount{}
	f.processBases.Purge()
	f.forgetPinnedIDs(ns)
	ns.addNotice("", "the server was restored to an earlier state; unsent files are saved again at their paths")
	ns.wakeCommitter()
}
