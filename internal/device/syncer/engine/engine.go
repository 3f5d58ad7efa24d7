// Package engine syncs one directory: it feeds scans and journal entries into
// the trees, asks the planner for actions, and executes them. Each package beneath
// it is a component that owns its state; docs/contributors/sync-engine.md describes them.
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
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/accesswatch"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/predecessors"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Server is the part of *client.Client that the engine uses. Each component gets only its own part.
type Server interface {
	transfer.Server
	remote.Server
	commits.Server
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

// NewDefaultOptions returns the default settings.
func NewDefaultOptions() Options {
	return Options{Delays: saves.NewDefaultDelays(100 * time.Millisecond), MaxDeletionCount: masschange.DefaultMaxCount}
}

// Config holds the dependencies of an Engine.
type Config struct {
	Options
	Namespace api.NamespaceID
	// RootID is the directory of the namespace that is synced, or 0 for all of it.
	RootID api.FileID
	// FirstRootID identifies the binding together with Namespace. A state that has others is corrupt.
	FirstRootID api.FileID
	// CheckBinding, if set, must succeed before anything is exchanged with the server.
	CheckBinding func(ctx context.Context) error
	Server       Server
	Filesystem   localfs.Filesystem
	Database     *statedb.Database
	Logger       *slog.Logger
	// Now returns the current time.
	Now func() time.Time
	// StartJob runs job later or concurrently. The owner waits for all jobs before it closes Database.
	StartJob func(job func())
	// MaxConcurrentFsyncs bounds the goroutines that a step or job starts for fsyncs, and waits for. With 0 the engine is deterministic.
	MaxConcurrentFsyncs int
	// MaxPackageOperationCount, if not 0, lowers the size from which a package is staged on the server, so that a simulation reaches it.
	MaxPackageOperationCount int
	// MinStreamedSize, if not 0, is the size from which files are uploaded and prefetched before their commit; see package streaming.
	MinStreamedSize int64
	// WatchDirectory, if set, is called before a directory is listed.
	WatchDirectory func(path string, identity uint64)
	// AdmitVerification, if set, throttles the reads after a crash or reboot. A file that is about to be replaced or deleted does not wait for it.
	AdmitVerification func(byteCount int64) bool
	// IsWatched, if set, reports whether the owner requests a scan of each change.
	IsWatched func() bool
	// BeginScan, if set, precedes each scan. The owner may keep the directory from changing until endScan.
	BeginScan func() (endScan func())
	// Accesses, if set, reports what applications read. Without it, only their bytes show that saves are stale.
	Accesses accesswatch.Tracker
	// Stubs, if set, makes the directory an on-demand one, and replaces Filesystem. Files are then installed as stubs unless they are pinned.
	Stubs *stub.Filesystem
	// Budget bounds the complete files of on-demand directories that are in sync and not pinned. With nil, none is evicted.
	Budget *stub.Budget
	// InstallStaged is required with Stubs. It calls Stubs.InstallStaged, and moves the open descriptors of that stub to the content. Jobs call it too.
	InstallStaged func(staged stub.Staged, stubPath string) error
	// PrepareHash is that of transfer.Manager. Jobs call it.
	PrepareHash func(info localfs.Info) error
	// ListsOnDemand leaves each directory empty on disk until it is pinned, or WaitForListing is called for it.
	ListsOnDemand bool
	// MaxNodeCount, if not 0, replaces listings.DefaultMaxNodeCount, so that a simulation reaches it.
	MaxNodeCount int
	// IsReadOnly is for BuildOfflineReport. The engine then changes neither the state nor the directory.
	IsReadOnly bool
	// StoreExclusions durably replaces the ExcludedPaths of the next start, when an excluded entry moves.
	StoreExclusions func(excludedPaths []string) error
	// StoreOnlyPaths does the same for OnlyPaths.
	StoreOnlyPaths func(onlyPaths []string) error
	// StoreRootID does the same for RootID, when a restored server lacks that directory.
	StoreRootID func(rootID api.FileID) error
	// Siblings is shared by the engines of one process, or nil if there is one engine.
	Siblings *siblings.Registry
	// FindDestinations, if set, runs in a job.
	FindDestinations holds.DestinationFinder
	// MovedVersions, if set, is shared with the other synced directories of this computer.
	MovedVersions predecessors.MovedVersions
	// HasFormerFile, if set, reports whether applications may have loaded a file of another namespace by the local path filePath.
	HasFormerFile func(filePath string) bool
	// ResolveLinks, if set, runs in a job. It is localfs.LinkResolver.ResolveLinks for the synced directory.
	ResolveLinks func(ctx context.Context, linkPaths []string) (targetPaths []string, err error)
}

// Engine syncs one directory by running its components in turn. Except for those of Inbox, its methods belong to one goroutine.
type Engine struct {
	*inbox.Inbox
	components
	config Config

	deselection deselectionSearch
}

// New loads the state and returns an engine whose first step scans the whole directory.
func New(config Config, inbox *inbox.Inbox) (*Engine, error) {
	state, err := config.Database.Load()
	if err == nil {
		err = state.Claim(config.Namespace, config.FirstRootID)
	}
	if err != nil {
		return nil, err
	}
	if config.RootID != 0 {
		state.Trees.SetRootFileID(config.RootID)
	}
	if config.Stubs != nil {
		config.Filesystem = config.Stubs
		config.Stubs.SetScanRequester(inbox.RequestScan)
	}
	if config.Accesses != nil {
		config.Filesystem = config.Accesses.WrapFilesystem(config.Filesystem)
	}
	var aliases *localfs.AliasedFilesystem
	if config.KeepsLocalNames {
		aliases = localfs.NewAliasedFilesystem(config.Filesystem)
		config.Filesystem = aliases
	}
	e := &Engine{Inbox: inbox, config: config}
	e.addComponents(state, aliases)
	e.predecessors.MigrateState()
	e.accesses.DeleteExpiredSteps()
	e.restoration.ScheduleCheck(state.HasRemoteTree && !config.IsConfirmed)
	config.Siblings.StartEngine(config.Namespace)
	e.local.StartRun()
	e.trees.OnChange = e.handleNodeChange
	for node := range e.trees.All() {
		e.handleNodeChange(node)
	}
	e.aliases.RestoreAliases()
	e.accesses.RestoreBases()
	e.usage.DropClosedEditors()
	if !config.IsReadOnly {
		e.recovery.RecoverDisplacedEntries()
		e.conflicts.FinishGroupRename()
		e.disk.RemoveTemporaryLinks()
		e.disk.RemoveDownloadedLocks()
	}
	e.gate.PublishDirectories()
	e.RequestScan(".", true)
	return e, nil
}

// handleNodeChange keeps the engine's indexes in step with the trees.
func (e *Engine) handleNodeChange(node *tree.Node) {
	e.queue.ReportProgress()
	if !node.IsInSync() || node.Local == nil || node.HasFlag(tree.UnsentConflict|tree.OverwrittenByMove) {
		e.queue.PushNode(node)
	} else if node.IsVerificationDue() {
		e.queue.AddVerification(node)
	}
	e.listings.TrackNode(node)
	e.gate.TrackDirectory(node)
	e.lostChanges.TrackNode(node)
	e.restoration.TrackDirectory(node)
	e.store.TrackLocalChange(node)
	e.holds.TrackRemoval(node)
	e.lastCopies.TrackNode(node)
	e.copies.TrackNode(node)
	e.resolutions.TrackConflict(node)
	e.jobs.TrackGrowth(node)
	e.sender.TrackNode(node)
	e.writers.TrackNode(node)
	e.storage.TrackNode(node)
	e.usage.TrackNode(node)
	e.renamedFiles.trackNode(node)
	e.accesses.TrackNode(node)
	e.predecessors.TrackNode(node)
	e.predecessors.TrackDeletion(node)
	e.classifier.TrackNode(node)
	e.volumes.TrackMountPoint(node)
	e.config.Siblings.TrackNode(e.config.Namespace, node, e.config.Now, e.scanner.DescribeDeparture)
	e.destinations.TrackNode(node)
}

// RunStep does a bounded amount of work. The owner calls it again after the returned
// time, or when Wakeups delivers. An error means that the state cannot be saved;
// the engine must then be discarded. Network failures are not errors.
func (e *Engine) RunStep(ctx context.Context) (idleTime time.Duration, err error) {
	e.gate.AcceptRequests()
	if idleTime, err = e.runComponents(ctx); err != nil {
		e.gate.Stop()
		return 0, err
	}
	idleTime = e.runStreaming(ctx, idleTime)
	e.config.Siblings.SetBlocked(e.config.Namespace, e.hasOnlyBlockedWork())
	obstacle := cmp.Or(e.local.GetPauseError(), e.session.GetOfflineError())
	if e.gate.AnswerRequests(obstacle); obstacle == nil && e.listings.HasQueries() {
		return 0, nil
	}
	return idleTime, nil
}

func (e *Engine) runComponents(ctx context.Context) (idleTime time.Duration, err error) {
	for _, complete := range e.TakeCompletions() {
		complete()
	}
	e.holds.UpdateAlarm()
	if err := e.local.UpdateLocalTree(); err != nil {
		return 0, err
	}
	e.gate.DemandListings()
	if e.local.GetPauseError() != nil || !e.journal.UpdateRemoteTree(ctx) {
		e.storage.WithdrawCandidates()
		return workqueue.MaxIdleTime, e.store.SaveState()
	}
	if !e.store.IsCursorDurable() {
		if err := e.store.SaveState(); err != nil {
			return 0, err
		}
	}
	e.selection.DropReplacedPaths() // After a crash they would hide what is about to be downloaded.
	e.lastCopies.ClearConfirmedFlags()
	e.gate.PrioritizeRequests()
	e.planActions(ctx)
	e.storage.UpdateStorage()
	e.storage.HydrateOmittedStubs(ctx)
	e.uploads.DeleteAbandonedPackages()
	e.holds.ReportMassChange()
	if err := e.permissions.UpdateLockedPermissions(); err != nil {
		return 0, err
	}
	e.permissions.ApplyPendingModes()
	e.jobs.LaunchBatchedJobs(ctx)
	e.destinations.LaunchSearch(ctx)
	e.lastCopies.LaunchQueries(ctx)
	e.renames.LaunchSearches(ctx)
	e.links.LaunchResolution(ctx)
	e.scrubber.RunStep(ctx)
	idleTime = e.recovery.ExamineRetainedFiles(ctx, workqueue.MaxIdleTime)
	if e.commits.SealBatch() {
		return 0, e.store.SaveState() // The next step sends it.
	}
	e.releaseIdleResources()
	if err := e.unloader.UnloadDirectories(); err != nil {
		return 0, err
	}
	if e.HasChanges() || e.session.NeedsJournalRead() && !e.state.IsRestoreCheckPending && !e.listings.IsRescuing() || e.queue.HasReadyNodes() && e.jobs.HasCapacity() {
		return 0, e.store.SaveState()
	}
	return min(idleTime, e.queue.GetWakeTime().Sub(e.config.Now())), e.store.SaveState()
}

// releaseIdleResources cleans up once everything is in sync.
func (e *Engine) releaseIdleResources() {
	if e.holds.CountRemovals() == 0 {
		e.scanner.ForgetVanished()
	}
	if e.jobs.MayHaveLeftoverDownloads() && e.IsSettled() && !e.queue.HasWaitingNodes() {
		e.jobs.RemoveLeftoverDownloads()
	}
	if e.jobs.IsIdle() {
		e.recovery.DeleteFormerLists()
	}
}

// IsSettled reports whether no work remains that will complete without an outside event.
func (e *Engine) IsSettled() bool {
	if !e.jobs.IsIdle() || e.destinations.IsSearching() || e.renames.IsSearching() || e.links.IsResolving() || e.storage.IsHydrating() ||
		e.lastCopies.IsQuerying() || e.HasChanges() || e.config.Siblings.MayNeedAnswer(e.config.Namespace) {
		return false
	}
	if e.local.GetPauseError() != nil || e.session.GetOfflineError() != nil {
		return true
	}
	return !e.state.IsRestoreCheckPending && e.state.Commit == nil && !e.uploads.HasUploads() && !e.session.NeedsJournalRead() &&
		!e.listings.HasQueries() && e.queue.IsSettled() && !e.queue.HasVerifications() && !e.queue.HasDeadline() && !e.rules.HasUnloadedRules() && e.retained.IsSettled()
}

// hasOnlyBlockedWork reports whether an entry is blocked, and nothing else is in progress.
func (e *Engine) hasOnlyBlockedWork() bool {
	return e.queue.HasOnlyBlockedNodes() && e.jobs.IsIdle() && e.state.Commit == nil && !e.uploads.HasUploads() && !e.HasChanges()
}

// GetCursor returns the journal position of the remote tree, if it has been listed and the user is still a member.
func (e *Engine) GetCursor() (cursor api.Cursor, isValid bool) { return e.session.GetCursor() }

// GetUser returns the name of the user, or "" until the server has answered.
func (e *Engine) GetUser() string { return e.session.GetIdentity().User }

// Stop records a clean shutdown. No step may follow it.
func (e *Engine) Stop() error {
	e.gate.Stop()
	e.prefetcher.Stop()
	e.local.EndRun()
	e.storage.StoreShare()
	return e.store.SaveStateDurably()
}

// UpdateLocalTree applies the accesses and changes that applications have made. RunStep calls it.
func (e *Engine) UpdateLocalTree() error { return e.local.UpdateLocalTree() }

// SetPinned pins or unpins the entry at the local path entryPath of an on-demand directory, durably.
func (e *Engine) SetPinned(entryPath string, isPinned bool) error {
	if err := e.local.UpdateLocalTree(); err != nil {
		return err
	}
	return e.storage.SetPinned(entryPath, isPinned)
}

// VerifyLocalTree finds every change made before the call, without relying on notifications.
func (e *Engine) VerifyLocalTree() error { return e.local.VerifyLocalTree() }

// RejectHeldChanges undoes the uncommitted deletions and the held rewrites and renames.
// A rewritten file moves into the state directory, because it may be a real edit.
func (e *Engine) RejectHeldChanges() error { return e.holds.RejectHeldChanges() }

// ConfirmDeletions lets the held changes, and the deletions caused by a mount change, proceed.
func (e *Engine) ConfirmDeletions() {
	e.holds.ConfirmDeletions()
	e.destinations.ConfirmSearches()
}

// RestoreDeletions cancels all uncommitted local deletions, so the entries are downloaded again.
func (e *Engine) RestoreDeletions() { e.holds.RestoreDeletions() }

// IsRescanDue reports whether the last full scan is older than interval, and much older than it took.
func (e *Engine) IsRescanDue(interval time.Duration) bool { return e.local.IsRescanDue(interval) }

// ScanChanges updates the local tree from the inbox. RunStep calls it.
func (e *Engine) ScanChanges() error { return e.local.ScanChanges() }
