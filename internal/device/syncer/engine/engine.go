// Package engine syncs one directory: it feeds scans and journal entries into
// the trees, asks the planner for actions, and executes them.
//
// The engine has no goroutine or timer. Its owner calls RunStep repeatedly and
// supplies the filesystem, server, clock and job runner, so that a test can
// replay any interleaving from a seed.
//
// Durability order:
//
//  1. A remote change is in the state, fsynced, before the disk is changed for it.
//  2. A downloaded or saved file, and then its directory, is fsynced before the state records it.
//  3. A commit is in the state, fsynced, before it is sent. After a crash it is
//     sent again under the same idempotency key before anything else happens.
package engine

import (
	"context"
	"log/slog"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/syncer/accesswatch"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Server is the part of *client.Client that the engine uses.
type Server interface {
	transfer.Server
	GetIdentity(ctx context.Context) (api.Identity, error)
	ListPage(ctx context.Context, namespace api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error)
	ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (api.JournalPage, error)
	Stat(ctx context.Context, namespace api.NamespaceID, query client.Query) (api.FileInfo, error)
	GetNamespace(ctx context.Context, namespace api.NamespaceID) (api.Namespace, error)
	ListForks(ctx context.Context, namespace api.NamespaceID) (api.ForkList, error)
	FindSeq(ctx context.Context, namespace api.NamespaceID, instant time.Time) (api.Seq, error)
	ListConflictsAndMarks(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error)
	ListLocks(ctx context.Context, namespace api.NamespaceID) ([]api.Lock, error)
	Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error)
}

// Options are the settings that a user may change.
type Options struct {
	saves.Delays
	// MaxDeletionCount is the largest number of files that is deleted on the server without confirmation.
	MaxDeletionCount int
	// IsConfirmed accepts the mass changes and reverts that the first scan finds.
	IsConfirmed bool
	// KeepsLocalNames gives an entry whose name collides with another local one a new name on the server only.
	KeepsLocalNames bool
	// AllowsUnsafeRenames lets remote changes reach a volume without an exclusive rename, such as exFAT through FUSE. It is off because
	// a file that is saved during such a rename is destroyed. It suits a volume on which nobody saves; see journal/bugs/S76-*.
	AllowsUnsafeRenames bool
	// ExcludedPaths are neither uploaded nor downloaded.
	ExcludedPaths []string
	// OnlyPaths, if there are any, exclude everything but themselves, their descendants and their ancestors.
	OnlyPaths []string
}

// MinSettleDelay covers the granularity of the kernel's file timestamps, within which a write can go unnoticed.
const MinSettleDelay = 20 * time.Millisecond

// NewDefaultOptions returns the default settings.
func NewDefaultOptions() Options {
	return Options{Delays: saves.NewDefaultDelays(100 * time.Millisecond), MaxDeletionCount: masschange.DefaultMaxCount}
}

// Config holds the dependencies of an Engine.
type Config struct {
	Options
	Namespace api.NamespaceID
	// RootID is the directory of the namespace that is synced, or 0 for all of it.
	RootID     api.FileID
	Server     Server
	Filesystem localfs.Filesystem
	Database   *statedb.Database
	Logger     *slog.Logger
	// Now returns the current time.
	Now func() time.Time
	// StartJob runs job later or concurrently. The owner waits for all jobs before it closes Database.
	StartJob func(job func())
	// MaxConcurrentFsyncs bounds the goroutines that a step or job starts for fsyncs, and waits for. With 0 the engine is deterministic.
	MaxConcurrentFsyncs int
	// MaxPackageOperationCount, if not 0, lowers the size from which a package is staged on the server, so that a simulation reaches it.
	MaxPackageOperationCount int
	// WatchDirectory, if set, is called before a directory is listed.
	WatchDirectory func(path string, identity uint64)
	// IsWatched, if set, reports whether the owner requests a scan of each change.
	IsWatched func() bool
	// Accesses, if set, reports what applications read. Without it, only their bytes show that saves are stale.
	Accesses accesswatch.Tracker
	// IsReadOnly is for BuildOfflineReport. The engine then changes neither the state nor the directory.
	IsReadOnly bool
	// StoreExclusions durably replaces the ExcludedPaths of the next start, when an excluded entry moves.
	StoreExclusions func(excludedPaths []string) error
	// StoreOnlyPaths does the same for OnlyPaths.
	StoreOnlyPaths func(onlyPaths []string) error
	// StoreRootID does the same for RootID, when a restored server lacks that directory.
	StoreRootID func(rootID api.FileID) error
	// Siblings is shared by the engines of one process, or nil if there is one engine.
	Siblings *Siblings
	// FindDestinations, if set, runs in a job. It searches the directories that other processes sync with the
	// history historyID, and returns the uncommitted entries by the identity of their departure. It fails only when ctx ends.
	FindDestinations func(ctx context.Context, historyID string, departures []scanner.Departure) (map[uint64]Destination, error)
	// ResolveLinks, if set, runs in a job. It is localfs.LinkResolver.ResolveLinks for the synced directory.
	ResolveLinks func(ctx context.Context, linkPaths []string) (targetPaths []string, err error)
}

// Engine syncs one directory by running its components in turn. Except for those of Inbox, its methods belong to one goroutine.
type Engine struct {
	*syncedDirectory
	usage        *usageMonitor
	holds        *changeGuard
	destinations *destinationTracker
	permissions  *permissionKeeper
	selection    *pathSelection
	jobs         *jobScheduler
	restoration  *restoreDetector
	copies       *copyRegistry
	aliases      *aliasTable
	saves        *saveChecker
	disk         *diskWriter
	commits      *committer
	journal      *journalFollower
	downloads    *packageDownloader
	conflicts    *conflictResolver
	uploads      *uploader
	rules        *ruleLoader
	executor     *executor
	local        *localObserver
	reporter     *reporter
	scrubber     *scrubber

	// formerListTime is when deleteFormerLists last ran.
	formerListTime time.Time
}

// New loads the state and returns an engine whose first step scans the whole directory.
func New(config Config, inbox *Inbox) (*Engine, error) {
	state, err := config.Database.Load()
	if err != nil {
		return nil, err
	}
	if config.RootID != 0 {
		state.Trees.SetRootFileID(config.RootID)
	}
	if config.Accesses != nil {
		config.Filesystem = config.Accesses.WrapFilesystem(config.Filesystem)
	}
	var aliases *localfs.AliasedFilesystem
	if config.KeepsLocalNames {
		aliases = localfs.NewAliasedFilesystem(config.Filesystem)
		config.Filesystem = aliases
	}
	e := &Engine{syncedDirectory: &syncedDirectory{
		Inbox: inbox, config: config, trackingStartTime: config.Now(), state: state, trees: state.Trees,
		lostChanges: fork.NewTracker(state.Trees, &state.LostChanges, config.Database),
		scanner:     scanner.New(config.Filesystem, state.Trees),
		transfers: &transfer.Manager{
			Server: config.Server, Namespace: config.Namespace, Filesystem: config.Filesystem,
			Database: config.Database, LookupPath: state.Trees.LookupLocalPath,
		},
		queue: newWorkQueue(), accesses: newAccessLog(config, state.Trees), remote: remoteState{needsJournalRead: true},
		mountPoints: tree.Set{}, unsyncedDirectories: tree.Set{}, editedDirectories: tree.Set{},
	}}
	e.retained, e.capabilities, e.scrubber = newRetentionStore(config, inbox, state), capabilityCache{}, newScrubber(e.syncedDirectory)
	e.addComponents(aliases)
	state.IsRestoreCheckPending = state.HasRemoteTree && !config.IsConfirmed
	config.Siblings.startEngine(config.Namespace)
	e.scheduleVerifications()
	e.trees.OnChange = e.handleNodeChange
	for node := range e.trees.All() {
		e.handleNodeChange(node)
	}
	e.aliases.restoreAliases()
	e.accesses.restoreBases()
	e.usage.dropClosedEditors()
	if !config.IsReadOnly {
		e.local.recoverDisplacedEntries()
		e.conflicts.finishGroupRename()
		e.disk.removeTemporaryLinks()
		e.disk.removeDownloadedLocks()
	}
	e.RequestScan(".", true)
	return e, nil
}

// handleNodeChange keeps the engine's indexes in step with the trees.
func (e *Engine) handleNodeChange(node *tree.Node) {
	e.queue.hasProgress = true
	if !node.IsInSync() || node.Local == nil || node.HasFlag(tree.UnsentConflict|tree.OverwrittenByMove) {
		e.queue.pushNode(node)
	} else if node.IsVerificationDue() {
		e.queue.addVerification(node)
	}
	e.lostChanges.TrackNode(node)
	e.restoration.trackDirectory(node)
	e.trackLocalChange(node)
	e.holds.trackRemoval(node)
	e.copies.trackConflict(node)
	e.jobs.trackGrowth(node)
	e.usage.writers.trackNode(node)
	e.executor.conditions.renamedFiles.trackNode(node)
	e.accesses.trackNode(node)
	e.predecessors.trackNode(node)
	e.classifier.trackNode(node)
	e.mountPoints.SetMembership(node, node.Local != nil && node.HasFlag(tree.MountPoint))
	e.config.Siblings.trackNode(e.config.Namespace, node, e.config.Now, e.scanner.DescribeDeparture)
	e.destinations.trackNode(node)
}

// maxIdleTime is the longest time between steps.
const maxIdleTime = time.Second

// RunStep does a bounded amount of work. The owner calls it again after the returned
// time, or when Wakeups delivers. An error means that the state cannot be saved;
// the engine must then be discarded. Network failures are not errors.
func (e *Engine) RunStep(ctx context.Context) (idleTime time.Duration, err error) {
	for _, complete := range e.takeCompletions() {
		complete()
	}
	e.holds.updateAlarm()
	if err := e.local.updateLocalTree(); err != nil {
		return 0, err
	}
	if e.local.pauseError != nil || !e.journal.updateRemoteTree(ctx) {
		return maxIdleTime, e.saveState()
	}
	if e.state.Cursor != e.durableCursor {
		if err := e.saveState(); err != nil {
			return 0, err
		}
	}
	e.selection.dropReplacedExclusions() // After a crash they would hide what is about to be downloaded.
	e.executor.planActions(ctx)
	e.uploads.deleteAbandonedPackages()
	e.holds.reportMassChange()
	if err := e.permissions.updateLockedPermissions(); err != nil {
		return 0, err
	}
	e.permissions.applyPendingModes()
	e.jobs.launchBatchedJobs(ctx)
	e.destinations.launchSearch(ctx)
	e.classifier.renamedSaves.launchSearches(ctx)
	e.classifier.links.launchResolution(ctx)
	e.scrubber.runStep(ctx)
	idleTime = e.examineRetainedFiles(ctx, maxIdleTime)
	if e.state.Commit = e.commits.takeCommit(); e.state.Commit != nil {
		return 0, e.saveState() // The next step sends it.
	}
	e.releaseIdleResources()
	if e.hasChanges() || e.remote.needsJournalRead && !e.state.IsRestoreCheckPending || len(e.queue.stack) > 0 && e.jobs.hasCapacity() {
		return 0, e.saveState()
	}
	return min(idleTime, e.queue.getWakeTime().Sub(e.config.Now())), e.saveState()
}

// releaseIdleResources cleans up once everything is in sync.
func (e *Engine) releaseIdleResources() {
	if len(e.holds.removals.startTimes) == 0 {
		e.scanner.ForgetVanished()
	}
	if e.jobs.mayHaveLeftovers && e.IsSettled() && len(e.queue.delays) == 0 && len(e.queue.deferred) == 0 {
		e.jobs.removeLeftoverDownloads()
	}
	if len(e.jobs.running) == 0 {
		e.deleteFormerLists()
	}
}

// IsSettled reports whether no work remains that will complete without an outside event.
func (e *Engine) IsSettled() bool {
	if len(e.jobs.running) > 0 || e.destinations.isRunning || e.classifier.renamedSaves.isRunning || e.classifier.links.isRunning ||
		e.hasChanges() || e.config.Siblings.mayNeedAnswer(e.config.Namespace) {
		return false
	}
	if e.local.pauseError != nil || e.remote.offlineError != nil {
		return true
	}
	return !e.state.IsRestoreCheckPending && e.state.Commit == nil && len(e.uploads.uploads) == 0 && !e.remote.needsJournalRead &&
		e.queue.isSettled() && len(e.queue.verifications) == 0 && e.queue.holdEndTime.Equal(never) && !e.rules.hasUnloadedRules() && e.retained.IsSettled()
}
