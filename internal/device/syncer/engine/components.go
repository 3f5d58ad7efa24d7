package engine

import (
	"context"
	"maps"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// addComponents creates the components in the order of their dependencies, which have no cycle.
func (e *Engine) addComponents(aliasedFilesystem *localfs.AliasedFilesystem) {
	directory := e.syncedDirectory
	e.predecessors, e.marks = newPredecessorLog(e.config, e.state), markTable{&e.config, e.state}
	e.classifier = newSaveClassifier(&e.config, e.trees, &e.remote, e.predecessors, directory.lostChanges)
	e.classifier.renamedSaves, e.classifier.links = newRenamedSaves(directory), &externalLinks{syncedDirectory: directory, checks: map[*tree.Node]*linkCheck{}}
	e.usage = &usageMonitor{syncedDirectory: directory, writers: newWriterState(), lastUses: map[*tree.Node]usage{}}
	e.holds = newChangeGuard(directory)
	e.destinations = &destinationTracker{syncedDirectory: directory, holds: e.holds, searches: map[*tree.Node]*destinationSearch{}, retryTime: never}
	e.permissions = &permissionKeeper{syncedDirectory: directory, readOnlyIdentities: map[*tree.Node]uint64{}}
	e.selection = &pathSelection{syncedDirectory: directory}
	e.jobs = newJobScheduler(directory, e.usage, e.holds)
	e.restoration = &restoreDetector{
		syncedDirectory: directory, holds: e.holds, jobs: e.jobs, watchedEdits: findWatchedEdits(directory.state),
		watchEndTime: max(directory.state.PresenceTime, directory.state.StopTime),
	}
	e.copies = newCopyRegistry(directory, e.usage)
	e.aliases = &aliasTable{syncedDirectory: directory, copies: e.copies, filesystem: aliasedFilesystem}
	e.commits = &committer{syncedDirectory: directory, destinations: e.destinations, jobs: e.jobs}
	e.saves = &saveChecker{
		commits:         e.commits,
		syncedDirectory: directory, usage: e.usage, permissions: e.permissions, copies: e.copies, stagedChanges: map[*tree.Node]map[bool]stagedChange{},
	}
	e.saves.deleteExpiredSteps()
	e.disk = &diskWriter{commits: e.commits, syncedDirectory: directory, usage: e.usage, jobs: e.jobs, copies: e.copies, saves: e.saves}
	e.journal = &journalFollower{syncedDirectory: directory, permissions: e.permissions, selection: e.selection, commits: e.commits, restoration: e.restoration}
	e.downloads = &packageDownloader{
		syncedDirectory: directory, usage: e.usage, permissions: e.permissions, jobs: e.jobs, copies: e.copies,
		disk: e.disk, versions: map[*tree.Node]packageVersion{},
	}
	e.conflicts = &conflictResolver{
		syncedDirectory: directory, usage: e.usage, permissions: e.permissions, jobs: e.jobs, restoration: e.restoration,
		copies: e.copies, disk: e.disk, downloads: e.downloads, waitCounts: map[*tree.Node]int{},
	}
	e.uploads = newUploader(directory, e.holds, e.jobs, e.saves, e.commits)
	e.rules = &ruleLoader{syncedDirectory: directory, holds: e.holds, copies: e.copies}
	e.executor = &executor{
		syncedDirectory: directory, usage: e.usage, holds: e.holds, jobs: e.jobs, restoration: e.restoration,
		aliases: e.aliases, saves: e.saves, disk: e.disk, commits: e.commits, downloads: e.downloads, conflicts: e.conflicts,
		uploads: e.uploads, rules: e.rules, copies: e.copies,
	}
	e.executor.conditions = &conditions{directory, e.usage, e.holds, e.jobs, e.restoration, e.saves, e.commits, e.uploads, newRenamedFiles()}
	e.local = &localObserver{syncedDirectory: directory, usage: e.usage, holds: e.holds, selection: e.selection, rules: e.rules}
	e.reporter = &reporter{
		syncedDirectory: directory, usage: e.usage, holds: e.holds, permissions: e.permissions, jobs: e.jobs,
		copies: e.copies, uploads: e.uploads, local: e.local,
	}

	directory.isBusy = e.executor.conditions.IsBusy
	e.classifier.startJob = func(ctx context.Context, node *tree.Node, classification *transfer.Classification) error {
		if e.jobs.isRunning(node) {
			return errPostponed
		}
		file := e.jobs.describeFile(classifyJob, node)
		file.Classification = classification
		return e.jobs.startFileJob(ctx, classifyJob, node, file)
	}
	e.accesses.onDescriptorEvent = e.usage.handleDescriptorEvent
	e.accesses.onUnpin = func(document *tree.Node) {
		e.copies.releaseOwnCopy(document)
		e.saves.releaseFormerPaths(document)
	}
	maps.Copy(e.scanner.Deselections, e.state.Deselections)
	e.state.Deselections = e.scanner.Deselections
	e.scanner.GetPresenceTime = func() int64 { return e.state.PresenceTime }
	e.scanner.OnDirectory, e.scanner.OnProgress = e.local.watchDirectory, e.local.saveScanProgress
}

// UpdateLocalTree applies the accesses and changes that applications have made. RunStep calls it.
func (e *Engine) UpdateLocalTree() error { return e.local.updateLocalTree() }

// SetSelection replaces ExcludedPaths and OnlyPaths. The caller stores them.
func (e *Engine) SetSelection(excludedPaths, onlyPaths []string) {
	e.selection.setSelection(excludedPaths, onlyPaths)
}

// VerifyLocalTree finds every change made before the call, without relying on notifications.
func (e *Engine) VerifyLocalTree() error { return e.local.verifyLocalTree() }

// RejectHeldChanges undoes the uncommitted deletions and the held rewrites and renames.
// A rewritten file moves into the state directory, because it may be a real edit.
func (e *Engine) RejectHeldChanges() error { return e.holds.rejectHeldChanges() }

// ConfirmDeletions lets the held changes, and the deletions caused by a mount change, proceed.
func (e *Engine) ConfirmDeletions() {
	e.holds.confirmDeletions()
	e.destinations.confirmSearches()
}

// RestoreDeletions cancels all uncommitted local deletions, so the entries are downloaded again.
func (e *Engine) RestoreDeletions() { e.holds.restoreDeletions() }

// BuildOfflineReport returns the status of a stopped client, without contacting the server or saving. The engine is then discarded.
func (e *Engine) BuildOfflineReport() (status.Report, error) { return e.reporter.buildOfflineReport() }

// BuildReport returns the current status. Its cost is linear in the number of entries.
func (e *Engine) BuildReport() status.Report { return e.reporter.buildReport() }

// IsRescanDue reports whether the last full scan is older than interval, and much older than it took.
func (e *Engine) IsRescanDue(interval time.Duration) bool { return e.local.isRescanDue(interval) }

// ScanChanges updates the local tree from the inbox. RunStep calls it.
func (e *Engine) ScanChanges() error { return e.local.scanChanges() }
