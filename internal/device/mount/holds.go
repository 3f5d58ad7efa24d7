package mount

import (
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// isRewrite reports whether the change replaces or renames a file in the way that ransomware does.
func (c *candidate) isRewrite() bool {
	return !c.IsDeleted && (c.Name != c.Remote.Name || c.upload != nil && c.upload.isDone && (!c.upload.hasMediaSignature || c.ns.IsAlarmed()) && c.upload.contentID != c.Remote.ContentID)
}

// applyHolds keeps mass deletions and rewrites back until the user decides.
func (s *survey) applyHolds() {
	ns, record := s.ns, s.ns.namespaceRecord
	if ns.monitor.UpdateAlarm(&ns.Alarm, ns.isHolding(), s.now); ns.IsAlarmed() && !record.IsAlarmed() {
		ns.addNotice("", masschange.AlarmNotice)
	}
	for _, c := range s.ordered {
		if c.Remote.Kind != api.KindFile {
			continue
		}
		ns.recordChange(s.now)
		isCounted := !c.IsConfirmed && !names.IsRepositoryInternal(c.path)
		if isCounted && c.IsDeleted && !c.isUrgent {
			ns.deletions.AddPending(c.Remote.FileID, c.Remote.Size)
		} else {
			ns.deletions.RemovePending(c.Remote.FileID, false, s.now)
		}
		if isCounted && c.isRewrite() {
			ns.rewrites.AddPending(c.Remote.FileID, 0)
		} else {
			ns.rewrites.RemovePending(c.Remote.FileID, false, s.now)
		}
	}
	if ns.deletions.CountPending()+ns.rewrites.CountPending() == 0 {
		ns.fileCount = &fileCount{}
	}
	for _, guard := range [...]*masschange.Guard[api.FileID]{ns.deletions, ns.rewrites} {
		reason := reasonHeld
		if !s.checkFileCount(guard) {
			reason = reasonCounting
		} else if guard.CountHeld(s.now, func() masschange.Totals { return ns.fileCount.Totals }) == 0 {
			continue
		}
		for _, c := range s.ordered {
			if guard.IsPending(c.Remote.FileID) && c.waitReason != reasonHeld {
				c.isReady, c.waitReason = false, reason
			}
		}
	}
	commits := masschange.Commits{Namespace: ns.Info.ID, Device: ns.filesystem.account.Identity.Device, LastSeq: ns.acknowledgedSeq}
	if notice := ns.monitor.TakeNotice(commits, ns.isHolding() || ns.IsAlarmed(), s.now); notice != "" {
		ns.addNotice("", notice)
	}
	if record != ns.namespaceRecord {
		ns.filesystem.unsavedNamespaces[ns] = true
		ns.filesystem.checkpointSignal.notify()
	}
}

// DecideHolds commits the held changes of all namespaces, or else undoes them and keeps the rewritten files on this device.
func (f *Filesystem) DecideHolds(isConfirmed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, ns := range f.namespaces {
		if !ns.isHolding() && !ns.IsAlarmed() {
			continue
		}
		for c := range ns.queue {
			switch {
			case c.waitReason != reasonHeld || c.isInFlight:
			case isConfirmed:
				c.IsConfirmed, c.waitReason = true, ""
				c.markUnsaved()
			case c.hasNewContent():
				c.detachFromRemote()
				c.keepOnDevice("the rewrite was undone")
			default:
				c.drop()
			}
		}
		ns.monitor.Reset(&ns.Alarm)
		ns.deletions.Reset()
		ns.rewrites.Reset()
		f.unsavedNamespaces[ns] = true
		ns.wakeCommitter()
	}
}

// keepOnDevice moves a new entry to the ignored directory names.StateDirectory in the root of its namespace.
func (c *change) keepOnDevice(reason string) {
	ns, oldPath, name := c.ns, c.getPath(), c.Name
	directory := ns.links[api.RootID][names.StateDirectory]
	if directory == nil {
		directory = ns.addChange(listings.Entry{}, ns.newNode(api.KindDirectory, 0, api.Attributes{ModifiedTime: c.node.attributes.ModifiedTime}))
		directory.relocate(api.RootID, names.StateDirectory)
	}
	parentKey := directory.getKey()
	if directory.getKind() != api.KindDirectory {
		parentKey = api.RootID
	}
	if ns.getCachedChild(parentKey, name).exists() {
		name = ns.findConflictName(parentKey, name)
	}
	c.relocate(parentKey, name)
	ns.addNotice(oldPath, fmt.Sprintf("%s; this device's version is in %s", reason, c.getPath()))
}

// rescueIgnoredChildren keeps the ignored entries of a directory that another device has deleted.
// If it has other changes, their commit creates it again.
func (ns *namespace) rescueIgnoredChildren(directoryID api.FileID) {
	var ignored []*change
	for _, linked := range ns.links[directoryID] {
		if linked.isNew() && linked.isIgnored(linked.getPath()) {
			ignored = append(ignored, linked)
		} else if linked.isPending() {
			return
		}
	}
	for _, linked := range ignored {
		if names.IsSystemMetadata(linked.Name) && linked.getKind() == api.KindFile {
			linked.drop()
		} else {
			linked.keepOnDevice("another device deleted its directory")
		}
	}
}
