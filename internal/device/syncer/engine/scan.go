package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// localObserver keeps the local tree up to date.
type localObserver struct {
	*syncedDirectory
	usage     *usageMonitor
	holds     *changeGuard
	selection *pathSelection
	rules     *ruleLoader

	// pauseError is the reason why the local tree cannot be trusted. Nothing is planned while it is set.
	pauseError error
	hasScanned bool
	// verificationCount is the number of calls of verifyLocalTree.
	verificationCount int
	fullScanTime      time.Time
	fullScanDuration  time.Duration
}

// rescanIdleFactor bounds the share of time spent on periodic full scans.
const rescanIdleFactor = 20

func (o *localObserver) isRescanDue(interval time.Duration) bool {
	return o.config.Now().Sub(o.fullScanTime) > max(interval, rescanIdleFactor*o.fullScanDuration)
}

func (o *localObserver) scanChanges() error {
	o.holds.census = nil
	o.usage.pollLinkedFiles()
	changes := o.takeChanges()
	hasNewRules, err := o.rules.loadRules(!o.hasScanned || o.pauseError != nil) // A pause must end with a full scan.
	if o.pauseError = err; err != nil {
		return nil
	}
	if hasNewRules {
		changes.AddPath(".", true)
		o.queue.requeueSkipped()
	}
	for node := range o.mountPoints {
		changes.AddPath(node.GetPath(tree.Local), false) // Unmounting causes no event.
	}
	if changes.IsEmpty() {
		return nil
	}
	o.scanner.AcceptsMountChanges = o.holds.isConfirmationPending
	o.scanner.HasUnknownMounts, o.scanner.AddExclusion = o.state.PresenceTime == 0, o.selection.addExclusion
	startTime := o.config.Now()
	result, err := o.scanner.ScanChanges(&changes)
	if err = errors.Join(err, o.saveError); err != nil {
		return err
	}
	o.finishPendingRename()
	o.usage.recordPotentialEditors(result.VacatedLocations)
	if changes.IsFullScan() {
		o.usage.checkVolumeContents()
		o.loadRetainedFiles()
		o.queue.hasProgress = true
		o.fullScanTime, o.fullScanDuration = startTime, o.config.Now().Sub(startTime)
		if len(o.holds.removals.startTimes) == 0 && result.ChangedMountPoint == nil {
			o.state.PresenceTime = startTime.Add(-MinSettleDelay).UnixNano()
		}
	}
	if node := result.ChangedMountPoint; node != nil {
		o.mountPoints[node] = struct{}{}
		o.pauseError = fmt.Errorf("a volume was mounted, unmounted or replaced at %q; restore it, or accept the change with \"tessera resolve --confirm-deletes\"", node.GetPath(tree.Local))
	}
	if o.pauseError == nil {
		o.verifyRemountedVolumes()
	}
	if result.IsIncomplete {
		o.RequestScan(".", true)
	}
	if !o.hasScanned && o.state.IsRestoreCheckPending && result.KeptFileCount == 0 && result.ReplacedFileCount > 0 {
		o.state.AreAllFilesReplaced = true
	}
	if o.holds.isConfirmationPending {
		o.holds.confirmLocalChanges()
	}
	o.hasScanned, o.holds.isConfirmationPending = true, false
	return nil
}

// maxUnsavedNodeCount bounds the memory of one database batch during a scan.
const maxUnsavedNodeCount = 8192

func (o *localObserver) saveScanProgress(partial scanner.Result) {
	// Saving the new inodes of a restored directory would erase the evidence that checkForRestore needs after a crash.
	if o.trees.CountUnsaved() >= maxUnsavedNodeCount && (!o.state.IsRestoreCheckPending || partial.KeptFileCount > 0 || partial.ReplacedFileCount == 0) {
		o.saveError = errors.Join(o.saveError, o.saveState())
	}
}

func (o *localObserver) recoverDisplacedEntries() {
	for _, area := range o.listStagingAreas() {
		area.FindVacatedPath = o.findVacatedPath
		recoveredNames, err := area.RecoverDisplaced()
		if err != nil {
			o.addNotice(area.VolumePath, fmt.Sprintf("files of an interrupted replacement remain in the staging directory: %v", err))
		}
		for _, name := range recoveredNames {
			o.addNotice(localfs.JoinPath(area.VolumePath, name), "was being replaced when the client stopped; your version has \"recovered\" in its name")
		}
	}
}

// findVacatedPath implements staging.Area.FindVacatedPath before the first scan.
func (o *localObserver) findVacatedPath(name string) (vacatedPath string) {
	for node := range o.trees.All() {
		if !node.IsDirectory() || node.Local == nil || node.Local.Name != name {
			continue
		}
		if _, err := o.config.Filesystem.Stat(node.GetPath(tree.Local)); localfs.IsAbsent(err) {
			if vacatedPath != "" {
				return ""
			}
			vacatedPath = node.GetPath(tree.Local)
		}
	}
	return vacatedPath
}

func (o *localObserver) updateLocalTree() error {
	o.accesses.applyEventsBeforeScan()
	o.usage.pollWriters()
	defer o.accesses.applyEventsAfterScan()
	defer o.usage.forgetClosedEditors()
	queries := o.config.Siblings.listQueries(o.config.Namespace, o.config.Now())
	if len(queries) > 0 && (o.config.IsWatched == nil || !o.config.IsWatched()) {
		o.RequestScan(".", true)
	}
	defer o.config.Siblings.answerQueries(o.config.Namespace, queries, o.scanner.FindOmittedPaths)
	return o.scanChanges()
}

func (o *localObserver) verifyLocalTree() error {
	o.verificationCount++
	o.usage.contentCheckTime = time.Time{}
	o.RequestScan(".", true)
	return o.updateLocalTree()
}

func (o *localObserver) watchDirectory(path string, identity uint64) {
	if o.accesses.watchDirectory(path, identity); o.config.WatchDirectory != nil {
		o.config.WatchDirectory(path, identity)
	}
}
