package engine

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tessera-drive/tessera/internal/syncer/ignore"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/syncer/staging"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// localState is what the engine knows about the disk besides the local tree.
type localState struct {
	// pauseError is the reason why the local tree cannot be trusted. Nothing is planned while it is set.
	pauseError            error
	hasScanned            bool
	isConfirmationPending bool
	rulesFingerprint      localfs.Fingerprint
	mountPoints           map[*tree.Node]struct{}
	mayHaveLeftovers      bool
	saveError             error // Of saveScanProgress.
	fullScanTime          time.Time
	fullScanDuration      time.Duration
}

func newLocalState() localState {
	return localState{mountPoints: map[*tree.Node]struct{}{}, mayHaveLeftovers: true}
}

// rescanIdleFactor bounds the share of time spent on periodic full scans.
const rescanIdleFactor = 20

// IsRescanDue reports whether the last full scan is older than interval, and much older than it took.
func (e *Engine) IsRescanDue(interval time.Duration) bool {
	return e.config.Now().Sub(e.local.fullScanTime) > max(interval, rescanIdleFactor*e.local.fullScanDuration)
}

// ScanChanges updates the local tree from the inbox. RunStep calls it.
func (e *Engine) ScanChanges() error {
	changes := e.takeChanges()
	hasNewRules, err := e.loadRules()
	if e.local.pauseError = err; err != nil {
		return nil
	}
	if hasNewRules {
		changes.AddPath(".", true)
		e.queue.requeueSkipped()
	}
	for node := range e.local.mountPoints {
		changes.AddPath(node.GetPath(tree.Local), false) // Unmounting causes no event.
	}
	if changes.IsEmpty() {
		return nil
	}
	e.scanner.AcceptsMountChanges = e.local.isConfirmationPending
	startTime := e.config.Now()
	result, err := e.scanner.ScanChanges(&changes)
	if err = errors.Join(err, e.local.saveError); err != nil {
		return err
	}
	if changes.IsFullScan() {
		e.queue.hasProgress = true
		e.local.fullScanTime, e.local.fullScanDuration = startTime, e.config.Now().Sub(startTime)
	}
	if node := result.ChangedMountPoint; node != nil {
		e.local.mountPoints[node] = struct{}{}
		e.local.pauseError = fmt.Errorf("a volume was mounted or unmounted at %q; restore it, or accept the change with \"tessera resolve --confirm-deletes\"", node.GetPath(tree.Local))
	}
	if result.IsIncomplete {
		e.RequestScan(".", true)
	}
	if !e.local.hasScanned && e.state.IsAuditPending && result.KeptFileCount == 0 && result.ReplacedFileCount > 0 {
		e.state.AreAllFilesReplaced = true
	}
	if e.local.isConfirmationPending {
		e.removals.confirmDeletions()
	}
	e.local.hasScanned, e.local.isConfirmationPending = true, false
	e.config.Siblings.recordScan(e.config.Namespace)
	return nil
}

// maxUnsavedNodeCount bounds the memory of one database batch during a scan.
const maxUnsavedNodeCount = 8192

func (e *Engine) saveScanProgress(partial scanner.Result) {
	// Saving the new inodes of a restored directory would erase the evidence that auditRestore needs after a crash.
	if e.trees.CountUnsaved() >= maxUnsavedNodeCount && (!e.state.IsAuditPending || partial.KeptFileCount > 0 || partial.ReplacedFileCount == 0) {
		e.local.saveError = errors.Join(e.local.saveError, e.saveState())
	}
}

// loadRules reads the ignore file if it changed, and during a pause, which must end with a full scan.
func (e *Engine) loadRules() (hasChanged bool, err error) {
	var fingerprint localfs.Fingerprint
	info, err := e.config.Filesystem.Stat(ignore.FileName)
	exists := err == nil && info.Kind == localfs.KindFile
	if exists {
		fingerprint = info.Fingerprint()
	}
	if e.local.hasScanned && e.local.pauseError == nil && fingerprint == e.local.rulesFingerprint {
		return false, nil
	}
	var patterns []byte
	if exists {
		if patterns, err = e.readIgnoreFile(); err != nil {
			return false, err
		}
	}
	e.local.rulesFingerprint = fingerprint
	e.scanner.Rules, err = ignore.ParseRules(patterns, e.config.ExcludedPaths)
	return true, err
}

func (e *Engine) readIgnoreFile() ([]byte, error) {
	file, err := e.config.Filesystem.Open(ignore.FileName)
	if err != nil {
		return nil, err
	}
	patterns, err := io.ReadAll(io.NewSectionReader(file, 0, ignore.MaxFileBytes+1))
	if len(patterns) > ignore.MaxFileBytes {
		err = fmt.Errorf("%s exceeds %d bytes", ignore.FileName, ignore.MaxFileBytes)
	}
	return patterns, errors.Join(err, file.Close())
}

// getStagingArea returns the area on the volume of the local directory parent, or of its nearest local ancestor.
func (e *Engine) getStagingArea(parent *tree.Node) staging.Area {
	for parent.Local == nil {
		parent = parent.Remote.Parent
	}
	for parent.ID != tree.RootID && !parent.HasFlag(tree.MountPoint) {
		parent = parent.Local.Parent
	}
	return staging.Area{Filesystem: e.config.Filesystem, VolumePath: parent.GetPath(tree.Local)}
}

func (e *Engine) listStagingAreas() (areas []staging.Area) {
	for _, volume := range append(listSortedNodes(e.local.mountPoints), e.trees.Root()) {
		areas = append(areas, e.getStagingArea(volume))
	}
	return areas
}

func (e *Engine) recoverDisplacedEntries() {
	for _, area := range e.listStagingAreas() {
		recoveredNames, err := area.RecoverDisplaced()
		if err != nil {
			e.addNotice(area.VolumePath, fmt.Sprintf("files of an interrupted replacement remain in the staging directory: %v", err))
		}
		for _, name := range recoveredNames {
			e.addNotice(localfs.JoinPath(area.VolumePath, name), "was being replaced when the client stopped; your version has \"recovered\" in its name")
		}
	}
}

func (e *Engine) removeLeftoverDownloads() {
	e.local.mayHaveLeftovers = false
	clear(e.jobs.staged)
	for _, area := range e.listStagingAreas() {
		if err := area.RemoveDownloads(); err != nil {
			e.config.Logger.Warn("cannot remove temporary files", "error", err)
		}
	}
}
