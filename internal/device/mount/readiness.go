package mount

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/saves"
)

// Reasons in the status of a change.
const (
	reasonOpen        = "open for writing"
	reasonUploading   = "uploading"
	reasonCounting    = "waiting for the server to tell whether this is a mass change"
	reasonIgnoredMove = "moved to an ignored path; the server keeps it at its old path"
	reasonHeld        = "held as part of a mass change; run \"tessera resolve --confirm-deletes\" or \"--restore-deletes\" on the mount"
)

// candidate is a pending change as the planner sees it.
type candidate struct {
	*change
	path  string
	group *group
	// isReady means that only its delay, its group or another change can hold it back.
	isReady bool
}

// survey is the state of a namespace's queue at one time.
type survey struct {
	ns  *namespace
	now time.Time
	// ordered holds the candidates by the time of their last operation.
	ordered    []*candidate
	candidates map[*change]*candidate
	// wakeTime is the earliest end of a delay.
	wakeTime time.Time
	// repair is a step that needs requests before its change can be planned.
	repair func() error
}

func (s *survey) waitUntil(instant time.Time) bool {
	isFuture := instant.After(s.now)
	if isFuture && instant.Before(s.wakeTime) {
		s.wakeTime = instant
	}
	return isFuture
}

// isIgnored reports whether the server must not receive c at entryPath.
func (c *change) isIgnored(entryPath string) bool {
	return !c.IsDeleted && (c.isNew() || c.isMoved()) && c.ns.rules.IsIgnored(entryPath, c.getKind() == api.KindDirectory)
}

// surveyQueue retires finished changes, starts the uploads that are due, and finds what can be committed.
func (ns *namespace) surveyQueue(now time.Time) *survey {
	s := &survey{ns: ns, now: now, candidates: map[*change]*candidate{}, wakeTime: now.Add(time.Hour)}
	if len(ns.queue) == 0 {
		clear(ns.foreignSeqs)
		clear(ns.verifications)
	}
	groups, directoryPaths := map[string]*group{}, map[api.FileID]string{}
	for _, c := range slices.SortedFunc(maps.Keys(ns.queue), func(a, b *change) int { return cmp.Compare(a.lastNumber, b.lastNumber) }) {
		if c.isDropped || !c.retireIfFinished() {
			continue
		}
		if _, isKnown := directoryPaths[c.ParentKey]; !isKnown {
			c.getPath()
			directoryPaths[c.ParentKey] = c.DirectoryPath
		}
		c.DirectoryPath = directoryPaths[c.ParentKey]
		current := &candidate{change: c, path: path.Join(c.DirectoryPath, c.Name)}
		if c.clearWaitReason(now); c.isIgnored(current.path) && c.isNew() {
			c.cancelUpload()
			delete(ns.queue, c)
			continue
		} else if c.isIgnored(current.path) {
			c.waitReason = reasonIgnoredMove
			continue
		}
		if c.IsStale && c.isLockFile() {
			c.resolveLockContention()
		}
		if c.isContendedLock() {
			continue
		}
		s.ordered, s.candidates[c] = append(s.ordered, current), current
		addToGroup(groups, current)
	}
	for _, g := range groups {
		g.computeDueTime()
	}
	for _, current := range s.ordered {
		current.isReady = s.prepareChange(current)
	}
	s.applyHolds()
	for _, g := range groups {
		s.checkGroupConflict(g)
	}
	return s
}

// retireIfFinished reports whether c is still pending.
func (c *change) retireIfFinished() bool {
	ns := c.ns
	if u := c.upload; u != nil && u.isDone && u.node == c.node && !c.isNew() && u.contentID == c.Remote.ContentID && u.isCurrent(c) {
		// The bytes are those of the server, so at most the attributes need a commit.
		c.node.file.Rebase(u.snapshot.Version, content.NewSource(ns.Info.ID, c.Remote))
	}
	if c.IsStale && !c.isPending() && (c.node == nil || c.node.writerCount == 0) {
		c.IsStale = false
	}
	if c.IsDeleted && !c.IsRemoved && c.Remote.Kind == api.KindDirectory && ns.hasVisibleChild(c.Remote.FileID) {
		ns.addNotice(c.getPath(), conflict.KeptRemoteNotice)
		c.undoDeletion()
		return false
	}
	if c.isPending() {
		return true
	}
	if c.firstNumber, c.blockedErr = 0, nil; c.AcknowledgedSeq <= ns.tree.Seq() && !c.IsStale {
		c.drop()
	}
	return false
}

// hasVisibleChild reports whether the view of a directory is known not to be empty,
// or another device has moved an entry into it that a change shows elsewhere.
func (ns *namespace) hasVisibleChild(directoryID api.FileID) bool {
	for _, entry := range ns.tree.ListChildren(directoryID, -1) {
		if hiding := ns.changes[entry.FileID]; hiding == nil || hiding.Remote.ParentID != directoryID && hiding.Remote.Revision < entry.Revision {
			return true
		}
	}
	return len(ns.links[directoryID]) > 0
}

// undoDeletion shows a deleted entry again. If its name has been reused, the new entry's commit becomes a conflict.
func (c *change) undoDeletion() {
	c.drop()
	c.ns.wakeCommitter() // Its parent may be deleted too.
}

func (c *change) getDueTime(isGrouped bool) time.Time {
	options := &c.ns.filesystem.config.Options
	switch {
	case c.node != nil && c.node.writerCount > 0 && c.hasNewContent():
		hasLockFile := slices.ContainsFunc(names.ListLockNames(c.Name), func(name string) bool { return c.ns.links[c.ParentKey][api.FoldName(name)] != nil })
		isReadWrite := func() bool { return c.node.editorCount > 0 }
		return c.modifiedTime.Add(options.GetOpenDelay(saves.OpenFile{HasLockFile: hasLockFile, IsEstablished: isGrouped || !c.isNew(), IsReadWrite: isReadWrite}))
	case c.lastNumber <= c.ns.flushNumber:
		return time.Time{}
	case isGrouped || (c.IsDeleted || c.isMoved()) && !c.isUrgent:
		return c.modifiedTime.Add(options.RemovalDelay)
	}
	return c.modifiedTime.Add(options.SettleDelay)
}

// prepareChange reports whether the change is ready.
func (s *survey) prepareChange(c *candidate) bool {
	ns := s.ns
	if s.waitUntil(c.retryTime) {
		return false
	}
	if isLocalKey(c.ParentKey) && ns.changes[c.ParentKey] == nil && !c.IsDeleted {
		parentKey := c.ParentKey
		s.repair = func() error { return ns.recreateDirectory(parentKey) }
		return false
	}
	if c.IsDeleted && c.Remote.Kind == api.KindDirectory {
		if !ns.isListed(c.Remote.FileID) {
			directoryID := c.Remote.FileID
			s.repair = func() error { return c.listDeletedDirectory(directoryID) }
			return false
		}
		return ns.tree.Seq() >= ns.acknowledgedSeq // Its base is the tree's seq, which must follow this device's commits.
	}
	if c.getKind() != api.KindFile || !c.needsPut() {
		return true
	}
	// A finished upload is committed even if a newer version follows, unless it must match other files.
	if u := c.upload; u != nil && u.isDone && !u.isCurrent(c.change) && (c.group.isAtomic || c.IsStale) {
		c.cancelUpload()
	}
	if c.waitReason = reasonUploading; c.upload == nil && !s.waitUntil(c.group.dueTime) {
		c.startUpload()
	} else if c.upload == nil && c.node.writerCount > 0 {
		c.waitReason = reasonOpen
	}
	return c.upload != nil && c.upload.isDone
}

// listDeletedDirectory loads the listing that shows whether the deletion of c would remove something unseen.
func (c *change) listDeletedDirectory(directoryID api.FileID) error {
	f := c.ns.filesystem
	if err := c.ns.loadDirectory(directoryID); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !c.isDropped {
		c.drop()
	}
	return nil
}

// clearWaitReason keeps the error of a failed attempt until the next.
func (c *change) clearWaitReason(now time.Time) {
	if !c.retryTime.After(now) {
		c.waitReason = ""
	}
}
