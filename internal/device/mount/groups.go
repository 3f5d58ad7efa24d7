package mount

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// group holds the pending changes of one document: a package, a file with its companions, or a single entry.
// They are one commit, and a conflict keeps two whole versions.
type group struct {
	// path is that of the package or of the primary file.
	path                string
	isPackage, isAtomic bool
	members             []*candidate
	dueTime             time.Time
	// marker stands for the group in a planner's states, and owns the operations of its guard.
	marker *change
	// guardRoot is the root if no member changes it, and is otherwise zero.
	guardRoot listings.Entry
	// readiness caches isReady: 1 or -1.
	readiness int
}

// getGroupPath returns the outermost package that contains entryPath, or else the path of its primary file.
func getGroupPath(entryPath string, kind api.Kind) (groupPath string, isPackage bool) {
	components := strings.Split(entryPath, "/")
	for index, name := range components {
		if (index < len(components)-1 || kind == api.KindDirectory) && names.IsPackage(name) {
			return strings.Join(components[:index+1], "/"), true
		}
	}
	if kind != api.KindFile {
		return entryPath, false
	}
	return path.Join(path.Dir(entryPath), companions.GetPrimaryName(path.Base(entryPath))), false
}

func addToGroup(groups map[string]*group, member *candidate) {
	groupPath, isPackage := getGroupPath(member.path, member.getKind())
	if groups[groupPath] == nil {
		groups[groupPath] = &group{path: groupPath}
	}
	g := groups[groupPath]
	g.members, g.isPackage, member.group = append(g.members, member), g.isPackage || isPackage, g
	if g.isAtomic = g.isAtomic || member.isInAtomicGroup(); g.isAtomic && g.marker == nil {
		g.marker = &change{guardedGroup: g}
	}
}

// isInAtomicGroup reports whether c is in a package, is a companion, or has one.
func (c *change) isInAtomicGroup() bool {
	entryPath := path.Join(c.DirectoryPath, c.Name)
	groupPath, isPackage := getGroupPath(entryPath, c.getKind())
	return isPackage || groupPath != entryPath || c.getKind() == api.KindFile && slices.ContainsFunc(companions.ListCompanionNames(c.Name), func(name string) bool {
		return c.ns.getCachedChild(c.ParentKey, name).exists() || c.ns.origins[newLocation(c.ParentKey, name)] != nil
	})
}

func (g *group) computeDueTime() {
	for _, member := range g.members {
		if dueTime := member.getDueTime(g.isAtomic); dueTime.After(g.dueTime) {
			g.dueTime = dueTime
		}
	}
}

func (g *group) isReady() bool {
	if g.readiness == 0 {
		if g.readiness = 1; g.isAtomic && slices.ContainsFunc(g.members, func(member *candidate) bool { return !member.isReady }) {
			g.readiness = -1
		}
	}
	return g.readiness > 0
}

// recordForeignChanges notes the documents that another device changed while changes here were pending.
func (ns *namespace) recordForeignChanges(entry api.JournalEntry) {
	if len(ns.queue) == 0 || entry.Device == ns.filesystem.account.Identity.Device {
		return
	}
	for _, change := range entry.Changes {
		if groupPath, isEdit := getEditedGroupPath(change); isEdit {
			ns.foreignSeqs[groupPath] = entry.Seq
		}
	}
}

// getEditedGroupPath returns the group of a journal's change, and whether that edits the group.
func getEditedGroupPath(change api.Change) (groupPath string, isEdit bool) {
	groupPath, isPackage := getGroupPath(change.Path, change.Kind)
	isEdit = change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate || change.Op == api.ChangeMkdir ||
		(change.Op == api.ChangeDelete || change.Op == api.ChangeMove) && (!isPackage || groupPath != change.Path)
	return groupPath, isEdit && !names.IsRepositoryCache(change.Path)
}

// checkGroupConflict turns a stale document into a conflict copy once its uploads have finished.
func (s *survey) checkGroupConflict(g *group) {
	ns := s.ns
	if !g.isAtomic {
		for _, c := range g.members {
			if c.IsStale && c.isReady && c.hasNewContent() && !c.isNew() && !c.hasContentOf(c.Remote) {
				c.becomeConflictCopy(c.Remote.FileID)
				c.isReady, s.wakeTime = false, s.now
			} else if c.isReady {
				c.IsStale = false
			}
		}
		return
	}
	isVerified, isStale, isOpen, isCacheOnly := g.applyVerification(), false, false, true
	for _, c := range g.members {
		if !c.IsStale && ns.foreignSeqs[g.path] > c.BaseSeq {
			c.IsStale = true
			c.markUnsaved()
		}
		isStale, isOpen = isStale || c.IsStale, isOpen || c.node != nil && c.node.writerCount > 0
		isCacheOnly = isCacheOnly && names.IsRepositoryCache(c.path)
	}
	if !isStale && isVerified {
		return
	}
	// An upload may show that a file has the server's bytes, as after a crash that lost an acknowledgement.
	isUploading := slices.ContainsFunc(g.members, func(c *candidate) bool { return !c.isReady && c.waitReason == reasonUploading })
	for _, c := range g.members {
		c.isReady = false
	}
	switch number := ns.filesystem.lastChangeNumber; {
	case isOpen && isStale || s.waitUntil(g.dueTime):
	case !isVerified:
		s.repair = func() error { return ns.verifyGroup(g) }
	case isUploading:
	case isCacheOnly:
		s.repair = func() error { return ns.dropCacheChanges(g, number) }
	default:
		s.repair = func() error { return ns.splitGroup(g, number) }
	}
}

// splitGroup makes a whole copy of a document: its changes, and its other entries as of their base.
// It does nothing if the document was modified after the operation number. The caller does not hold the mutex.
func (ns *namespace) splitGroup(g *group, number uint64) error {
	f := ns.filesystem
	f.mutex.Lock()
	id, historyNumber, baseSeq := ns.Info.ID, ns.historyNumber, ns.tree.Seq()
	for _, c := range g.members {
		baseSeq = min(baseSeq, c.BaseSeq)
	}
	rootKey := g.findRootKey()
	f.mutex.Unlock()
	base, root, err := f.listGroup(id, g, rootKey, baseSeq)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if historyNumber != ns.historyNumber || slices.ContainsFunc(g.members, func(c *candidate) bool { return c.isDropped || c.lastNumber > number }) {
		return nil
	}
	for c := range ns.queue {
		if c.lastNumber <= number {
			continue
		} else if groupPath, _ := getGroupPath(c.getPath(), c.getKind()); groupPath == g.path {
			return nil
		}
	}
	if ns.rewindGroupReads(g, max(baseSeq, firstSeq)); g.isPackage {
		ns.splitPackage(g, rootKey, root, base)
	} else {
		ns.splitCompanions(g, base[rootKey])
	}
	for _, c := range g.members {
		if c.IsStale, c.BaseSeq, c.GroupReadSeq = false, ns.tree.Seq(), 0; c.IsDeleted && !c.isDropped {
			c.drop()
		}
	}
	return nil
}

// findRootKey returns the key of the package, or of the directory of the companions. It is 0 if that is no longer known.
func (g *group) findRootKey() api.FileID {
	member := g.members[0]
	key := member.ParentKey
	if g.isPackage && member.path == g.path {
		return member.getKey()
	}
	for depth := strings.Count(member.path, "/") - strings.Count(g.path, "/"); g.isPackage && depth > 1; depth-- {
		key, _, _ = member.ns.getLocation(key)
	}
	return key
}

// listGroup returns the entries of a document at seq by their parent, and the directory of a package.
func (f *Filesystem) listGroup(id api.NamespaceID, g *group, rootKey api.FileID, seq api.Seq) (entries map[api.FileID][]listings.Entry, root api.FileInfo, err error) {
	entries = map[api.FileID][]listings.Entry{}
	query := client.Query{FileID: rootKey, Seq: seq}
	if rootKey == 0 {
		query.Path = g.path
	}
	if seq == 0 || isLocalKey(rootKey) {
		return entries, root, nil
	} else if root, err = f.statEntry(id, query); root.FileID == 0 {
		return entries, root, err
	}
	if primaryName := path.Base(g.path); !g.isPackage {
		for _, name := range append(companions.ListCompanionNames(primaryName), primaryName) {
			if file, err := f.statEntry(id, client.Query{Path: path.Join(root.Path, name), Seq: seq}); err != nil {
				return nil, root, err
			} else if file.Kind == api.KindFile {
				entries[rootKey] = append(entries[rootKey], listings.NewEntry(file))
			}
		}
		return entries, root, nil
	}
	for query := (client.Query{FileID: root.FileID, Seq: seq, Limit: api.MaxListLimit}); ; {
		page, err := f.config.Server.ListPage(f.ctx, id, client.Tree, query)
		for _, file := range page.Files {
			entries[file.ParentID] = append(entries[file.ParentID], listings.NewEntry(file))
		}
		if query.PageToken = page.NextPageToken; err != nil || query.PageToken == "" {
			return entries, root, err
		}
	}
}

// addCopy adds a new entry with the content of entry.
func (ns *namespace) addCopy(entry listings.Entry, parentKey api.FileID, name string) *change {
	added := ns.addChange(listings.Entry{}, ns.newEntryNode(entry))
	added.relocate(parentKey, name)
	return added
}

func (ns *namespace) splitCompanions(g *group, base []listings.Entry) {
	parentKey, oldName := g.members[0].ParentKey, path.Base(g.path)
	primaryName := ns.findConflictName(parentKey, oldName)
	getName := func(name string) (string, api.FileID) {
		if name != oldName {
			return companions.RenameCompanion(name, primaryName), 0
		}
		original, _ := ns.tree.GetChild(parentKey, name)
		return primaryName, original.FileID
	}
	if !slices.ContainsFunc(g.members, func(c *candidate) bool { return !c.IsDeleted }) {
		ns.addNotice(g.path, conflict.KeptRemoteNotice)
		return
	}
	for _, entry := range base {
		if other := ns.changes[entry.FileID]; (other == nil || !other.isPending()) && (ns.links[parentKey][api.FoldName(entry.Name)] == other || other != nil) {
			name, originalID := getName(entry.Name)
			ns.addCopy(entry, parentKey, name).ConflictOf = originalID
		}
	}
	for _, c := range g.members {
		if name, originalID := getName(c.Name); !c.IsDeleted && ns.links[parentKey][api.FoldName(name)] == nil {
			c.detachFromRemote()
			c.relocate(parentKey, name)
			c.ConflictOf = originalID
		}
	}
	ns.reportConflictCopy(path.Join(path.Dir(g.path), primaryName))
}

func (ns *namespace) splitPackage(g *group, rootKey api.FileID, root api.FileInfo, base map[api.FileID][]listings.Entry) {
	rootKey = cmp.Or(rootKey, root.FileID)
	parentKey, name, isKnown := ns.getLocation(rootKey)
	if !slices.ContainsFunc(g.members, func(c *candidate) bool { return !c.IsDeleted }) && (!isKnown || ns.changes[rootKey] != nil) {
		ns.addNotice(g.path, conflict.KeptRemoteNotice)
		return
	}
	if isLocalKey(rootKey) && isKnown {
		original, _ := ns.tree.GetChild(parentKey, name)
		ns.changes[rootKey].takeConflictName(original.FileID)
		// An entry that was moved into the package would be refused under any name.
		for _, c := range g.members {
			if _, exists := ns.tree.GetEntry(c.Remote.FileID); c.IsStale && !c.isNew() && !c.IsDeleted && (c.getKind() != api.KindDirectory || !exists) {
				c.detachFromRemote()
			}
		}
		return
	}
	if !isKnown {
		parentKey, name = cmp.Or(root.ParentID, api.RootID), path.Base(g.path)
	}
	directory := listings.Entry{Kind: api.KindDirectory, Attributes: api.Attributes{ModifiedTime: time.Now()}}
	copied := ns.addCopy(directory, parentKey, ns.findConflictName(parentKey, name))
	if copied.DirectoryPath = path.Dir(g.path); !isLocalKey(rootKey) {
		copied.ConflictOf = rootKey
	}
	ns.copyDirectory(rootKey, copied.getKey(), base)
	// Members whose directory is in neither version keep their names in the root of the copy.
	for _, c := range g.members {
		if !c.IsDeleted && !c.isDropped && c.getKey() != rootKey && !ns.isWithin(c.getKey(), copied.getKey()) {
			if c.getKind() != api.KindDirectory {
				c.detachFromRemote()
			}
			c.relocate(copied.getKey(), ns.findConflictName(copied.getKey(), c.Name))
		}
	}
	if _, exists := ns.tree.GetEntry(rootKey); !exists && ns.changes[rootKey] != nil {
		ns.changes[rootKey].drop() // The move of a package that the server has deleted.
	}
	ns.reportConflictCopy(copied.getPath())
}

// copyDirectory moves the changes beneath oldKey to newKey as new entries, and adds copies of the unchanged entries of base.
func (ns *namespace) copyDirectory(oldKey, newKey api.FileID, base map[api.FileID][]listings.Entry) {
	var linked []*change
	for _, c := range ns.links[oldKey] {
		linked = append(linked, c)
	}
	for _, entry := range base[oldKey] {
		if ns.changes[entry.FileID] == nil && ns.links[oldKey][api.FoldName(entry.Name)] == nil {
			if copied := ns.addCopy(entry, newKey, entry.Name); entry.Kind == api.KindDirectory {
				ns.copyDirectory(entry.FileID, copied.getKey(), base)
			}
		}
	}
	for _, c := range linked {
		_, isInBase := base[c.Remote.FileID]
		switch {
		case c.getKind() != api.KindDirectory:
			c.detachFromRemote()
			c.relocate(newKey, c.Name)
		case isInBase || !c.isNew() && !c.isMoved():
			remote, name := c.Remote, c.Name
			c.drop()
			ns.copyDirectory(remote.FileID, ns.addCopy(remote, newKey, name).getKey(), base)
		default:
			c.relocate(newKey, c.Name)
			ns.copyDirectory(c.getKey(), c.getKey(), base)
		}
		c.IsStale, c.BaseSeq = false, ns.tree.Seq()
	}
}
