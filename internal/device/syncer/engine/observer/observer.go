// Package observer keeps the local tree equal to the disk, by running the scanner on the paths in the inbox.
// It pauses the engine while an absence may not be a deletion, as after an unmount.
package observer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Observer keeps the local tree up to date.
type Observer struct {
	Trees    *tree.Tree
	State    *statedb.State
	Scanner  *scanner.Scanner
	Queue    *workqueue.Queue
	Store    interface{ SaveState() error }
	Writers  interface{ PollWriters() }
	Accesses *access.Log
	Volumes  *volumes.Table
	Usage    *usage.Monitor
	Storage  interface {
		BeginScan() (finish func(isComplete bool) error)
	}
	Holds       *holds.Guard
	Restoration interface{ RecordReplacedFiles() }
	Disk        interface {
		IsPendingRename(info localfs.Info) bool
		FinishPendingRename()
		RepairStubs()
	}
	Recovery       interface{ LoadRetainedFiles() }
	Siblings       *siblings.Registry
	Now            func() time.Time
	IsWatched      func() bool
	BeginScan      func() (endScan func())
	WatchDirectory func(path string, identity uint64)
	Namespace      api.NamespaceID
	Inbox          interface {
		RequestScan(path string, isRecursive bool)
		TakeChanges() scanner.Changes
	}
	Selection interface {
		AddExclusion(excludedPath string)
		GetStoreError() error
	}
	Rules interface {
		LoadRules(isForced bool) (hasChanged bool, err error)
	}

	pauseError        error
	saveError         error // Of saveScanProgress.
	hasScanned        bool
	verificationCount int
	fullScanTime      time.Time
	fullScanDuration  time.Duration
}

// rescanIdleFactor bounds the share of time spent on periodic full scans.
const rescanIdleFactor = 20

// IsRescanDue reports whether the last full scan is older than interval, and much older than it took.
func (o *Observer) IsRescanDue(interval time.Duration) bool {
	return o.Now().Sub(o.fullScanTime) > max(interval, rescanIdleFactor*o.fullScanDuration)
}

// GetPauseError returns the reason why the local tree cannot be trusted, or nil. Nothing is planned while there is one.
func (o *Observer) GetPauseError() error { return o.pauseError }

// CountVerifications returns the number of calls of VerifyLocalTree.
func (o *Observer) CountVerifications() int { return o.verificationCount }

// StartRun precedes the first scan.
func (o *Observer) StartRun() {
	o.scheduleVerifications()
	maps.Copy(o.Scanner.Deselections, o.State.Deselections)
	o.State.Deselections = o.Scanner.Deselections
	o.Scanner.GetPresenceTime = func() int64 { return o.State.PresenceTime }
	o.Scanner.IsPendingRename = o.Disk.IsPendingRename
	o.Scanner.OnDirectory, o.Scanner.OnProgress, o.Scanner.AddExclusion = o.watchDirectory, o.saveScanProgress, o.Selection.AddExclusion
}

// EndRun records a clean shutdown in the state.
func (o *Observer) EndRun() {
	if !o.State.IsRestoreCheckPending {
		o.State.StopTime = o.Now().UnixNano()
	}
	o.State.NeedsVerification = false
	for node := range o.Trees.All() {
		o.State.NeedsVerification = o.State.NeedsVerification || node.IsVerificationDue()
	}
}

// ScanChanges updates the local tree from the inbox.
func (o *Observer) ScanChanges() error {
	if o.BeginScan != nil {
		defer o.BeginScan()()
	}
	o.Holds.DiscardCensus()
	o.Usage.PollLinkedFiles()
	finishScan := o.Storage.BeginScan()
	changes := o.Inbox.TakeChanges()
	hasNewRules, err := o.Rules.LoadRules(!o.hasScanned || o.pauseError != nil) // A pause must end with a full scan.
	if o.pauseError = err; err != nil {
		return nil
	}
	if hasNewRules {
		changes.AddPath(".", true)
		o.Queue.RequeueSkipped()
	}
	for _, node := range o.Volumes.ListMountPoints() {
		changes.AddPath(node.GetPath(tree.Local), false) // Unmounting causes no event.
	}
	if changes.IsEmpty() {
		return finishScan(true)
	}
	o.Scanner.AcceptsMountChanges = o.Holds.IsConfirming()
	o.Scanner.HasUnknownMounts = o.State.PresenceTime == 0
	startTime := o.Now()
	result, err := o.Scanner.ScanChanges(&changes)
	if err = errors.Join(err, o.saveError, o.Selection.GetStoreError()); err != nil {
		return err
	}
	o.Disk.FinishPendingRename()
	o.Disk.RepairStubs()
	o.Usage.RecordPotentialEditors(result.VacatedLocations)
	if changes.IsFullScan() {
		o.Usage.CheckVolumeContents()
		o.Recovery.LoadRetainedFiles()
		o.Queue.ReportProgress()
		o.fullScanTime, o.fullScanDuration = startTime, o.Now().Sub(startTime)
		if o.Holds.CountRemovals() == 0 && result.ChangedMountPoint == nil {
			o.State.PresenceTime = startTime.Add(-saves.MinSettleDelay).UnixNano()
		}
	}
	if node := result.ChangedMountPoint; node != nil {
		o.Volumes.AddMountPoint(node)
		o.pauseError = fmt.Errorf("a volume was mounted, unmounted or replaced at %q; restore it, or accept the change with \"tessera resolve --confirm-deletes\"", node.GetPath(tree.Local))
	}
	if o.pauseError == nil {
		o.verifyRemountedVolumes()
	}
	if result.IsIncomplete {
		o.Inbox.RequestScan(".", true)
	}
	if !o.hasScanned && result.KeptFileCount == 0 && result.ReplacedFileCount > 0 {
		o.Restoration.RecordReplacedFiles()
	}
	o.Holds.ConfirmLocalChanges()
	o.hasScanned = true
	return finishScan(!result.IsIncomplete && result.ChangedMountPoint == nil)
}

// maxUnsavedNodeCount bounds the memory of one database batch during a scan.
const maxUnsavedNodeCount = 8192

func (o *Observer) saveScanProgress(partial scanner.Result) {
	// Saving the new inodes of a restored directory would erase the evidence that CheckForRestore needs after a crash.
	if o.Trees.CountUnsaved() >= maxUnsavedNodeCount && (!o.State.IsRestoreCheckPending || partial.KeptFileCount > 0 || partial.ReplacedFileCount == 0) {
		o.saveError = errors.Join(o.saveError, o.Store.SaveState())
	}
}

// UpdateLocalTree applies the accesses and changes that applications have made.
func (o *Observer) UpdateLocalTree() error {
	o.Accesses.ApplyEventsBeforeScan()
	o.Writers.PollWriters()
	defer o.Accesses.ApplyEventsAfterScan()
	defer o.Usage.ForgetClosedEditors()
	queries := o.Siblings.ListQueries(o.Namespace, o.Now())
	if len(queries) > 0 && (o.IsWatched == nil || !o.IsWatched()) {
		o.Inbox.RequestScan(".", true)
	}
	defer o.Siblings.AnswerQueries(o.Namespace, queries, o.Scanner.FindOmittedPaths)
	return o.ScanChanges()
}

// VerifyLocalTree finds every change made before the call, without relying on notifications.
func (o *Observer) VerifyLocalTree() error {
	o.verificationCount++
	o.Usage.RequestContentCheck()
	o.Inbox.RequestScan(".", true)
	return o.UpdateLocalTree()
}

func (o *Observer) watchDirectory(path string, identity uint64) {
	if o.Accesses.WatchDirectory(path, identity); o.WatchDirectory != nil {
		o.WatchDirectory(path, identity)
	}
}

// A power loss can keep the bytes of a write and lose its timestamps, and a disk can damage bytes. A fingerprint
// from an earlier run therefore proves nothing. The two cannot be told apart, so such bytes become a conflict copy.

// scheduleVerifications runs at start-up. After a run that did not reach EndRun, every file is read.
func (o *Observer) scheduleVerifications() {
	verification := tree.Unverified
	if o.State.NeedsVerification {
		verification = tree.VerificationDue
	}
	for node := range o.Trees.All() {
		if node.Kind == localfs.KindFile && node.Fingerprint.Stamp != 0 {
			node.Verification = verification
		}
	}
	o.State.NeedsVerification = true
}

// verifyRemountedVolumes follows a scan. A volume that was mounted again may have lost power meanwhile, so its files are read.
func (o *Observer) verifyRemountedVolumes() {
	var mountIDs []uint64
	for _, volume := range o.Volumes.ListVolumes() {
		mountID := o.Scanner.GetMountID(volume)
		if mountID == 0 {
			continue
		}
		if mountIDs = append(mountIDs, mountID); slices.Contains(o.State.MountIDs, mountID) {
			continue
		}
		for _, node := range o.Trees.ListSubtree(tree.Local, volume) {
			if node.Kind == localfs.KindFile && !node.IsStub() {
				node.Verification = tree.VerificationDue
				o.Queue.AddVerification(node)
			}
		}
	}
	o.State.MountIDs = mountIDs
}
