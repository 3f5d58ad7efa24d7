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
//  2. A downloaded file, and then its directory, is fsynced before the state records it.
//  3. A commit is in the state, fsynced, before it is sent. After a crash it is
//     sent again under the same idempotency key before anything else happens.
package engine

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/syncer/transfer"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// Server is the part of *client.Client that the engine uses.
type Server interface {
	transfer.Server
	GetIdentity(ctx context.Context) (api.Identity, error)
	ListPage(ctx context.Context, namespace api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error)
	ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (api.JournalPage, error)
	Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error)
}

// Options are the settings that a user may change.
type Options struct {
	// SettleDelay is how long a file must be unchanged before it is read.
	SettleDelay time.Duration
	// RemovalDelay is how long a deletion or the move of a file waits, in case it is one step of a save.
	RemovalDelay time.Duration
	// OpenFileTimeout is how long a file that is open for writing must be unchanged before it syncs anyway.
	OpenFileTimeout time.Duration
	// MaxDeletionCount is the largest number of files that is deleted on the server without confirmation.
	MaxDeletionCount int
	// IsConfirmed accepts the deletions and reverts that the first scan finds.
	IsConfirmed bool
	// ExcludedPaths are neither uploaded nor downloaded.
	ExcludedPaths []string
}

// MinSettleDelay covers the granularity of the kernel's file timestamps, within which a write can go unnoticed.
const MinSettleDelay = 20 * time.Millisecond

// NewDefaultOptions returns the default settings.
func NewDefaultOptions() Options {
	return Options{SettleDelay: 100 * time.Millisecond, RemovalDelay: 3 * time.Second, OpenFileTimeout: 10 * time.Minute, MaxDeletionCount: 500}
}

// Config holds the dependencies of an Engine.
type Config struct {
	Options
	Namespace  api.NamespaceID
	Server     Server
	Filesystem localfs.Filesystem
	Database   *statedb.Database
	Logger     *slog.Logger
	// Now returns the current time.
	Now func() time.Time
	// StartJob runs job later or concurrently. The owner waits for all jobs before it closes Database.
	StartJob func(job func())
	// WatchDirectory, if set, is called before a directory is listed.
	WatchDirectory func(path string, identity uint64)
	// Siblings is shared by the engines of one process, or nil if there is one engine.
	Siblings *Siblings
}

// Engine syncs one directory. Except for those of Inbox, its methods belong to one goroutine.
type Engine struct {
	*Inbox
	config    Config
	state     *statedb.State
	trees     *tree.Tree
	scanner   *scanner.Scanner
	transfers *transfer.Manager

	local     localState
	remote    remoteState
	queue     workQueue
	jobs      jobState
	batch     commitBatch
	removals  removalState
	conflicts conflictState

	// trackingStartTime is when the engine started, or last discarded the synced tree.
	trackingStartTime time.Time
	// watchedEdits holds the uncommitted edits that the previous run saw happen, until auditRestore has run.
	watchedEdits      map[*tree.Node]localfs.Fingerprint
	auditAttemptCount int
	durableCursor     api.Seq
	// unsyncedDirectories have entries that the engine changed and has not fsynced.
	unsyncedDirectories map[*tree.Node]struct{}
}

// New loads the state and returns an engine whose first step scans the whole directory.
func New(config Config, inbox *Inbox) (*Engine, error) {
	state, err := config.Database.Load()
	if err != nil {
		return nil, err
	}
	e := &Engine{
		Inbox: inbox, config: config, trackingStartTime: config.Now(), state: state, trees: state.Trees,
		scanner: scanner.New(config.Filesystem, state.Trees),
		transfers: &transfer.Manager{
			Server: config.Server, Namespace: config.Namespace, Filesystem: config.Filesystem,
			Database: config.Database, LookupPath: state.Trees.LookupLocalPath,
		},
		local: newLocalState(), remote: remoteState{needsJournalRead: true}, queue: newWorkQueue(), jobs: newJobState(),
		removals: newRemovalState(), conflicts: newConflictState(),
		watchedEdits:        findWatchedEdits(state),
		unsyncedDirectories: map[*tree.Node]struct{}{},
	}
	state.IsAuditPending = state.HasRemoteTree && !config.IsConfirmed
	e.scanner.OnDirectory, e.scanner.OnProgress = config.WatchDirectory, e.saveScanProgress
	e.local.isConfirmationPending = config.IsConfirmed
	config.Siblings.startEngine(config.Namespace)
	e.trees.OnChange = e.handleNodeChange
	for node := range e.trees.All() {
		e.handleNodeChange(node)
	}
	e.recoverDisplacedEntries()
	e.RequestScan(".", true)
	return e, nil
}

// handleNodeChange keeps the engine's indexes in step with the trees.
func (e *Engine) handleNodeChange(node *tree.Node) {
	e.queue.hasProgress = true
	if !node.IsInSync() || node.Local == nil || node.HasFlag(tree.UnsentConflict|tree.OverwrittenByMove) {
		e.queue.pushNode(node)
	}
	e.trackRemoval(node)
	e.conflicts.trackNode(node)
	setMembership(e.local.mountPoints, node, node.Local != nil && node.HasFlag(tree.MountPoint))
	e.config.Siblings.trackNode(e.config.Namespace, node)
}

func setMembership(set map[*tree.Node]struct{}, node *tree.Node, isMember bool) {
	if isMember {
		set[node] = struct{}{}
	} else {
		delete(set, node)
	}
}

// listSortedNodes returns the keys of set in ID order.
func listSortedNodes[Value any](set map[*tree.Node]Value) []*tree.Node {
	nodes := slices.Collect(maps.Keys(set))
	tree.SortNodes(nodes)
	return nodes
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
	if err := e.ScanChanges(); err != nil {
		return 0, err
	}
	if e.local.pauseError != nil || !e.updateRemoteTree(ctx) {
		return maxIdleTime, e.saveState()
	}
	if e.state.Cursor != e.durableCursor {
		if err := e.saveState(); err != nil {
			return 0, err
		}
	}
	e.planActions(ctx)
	e.launchBatchedJobs(ctx)
	if e.state.Commit = e.batch.takeCommit(); e.state.Commit != nil {
		return 0, e.saveState() // The next step sends it.
	}
	e.releaseIdleResources()
	if e.hasChanges() || e.remote.needsJournalRead && !e.state.IsAuditPending || len(e.queue.stack) > 0 && e.jobs.hasCapacity() {
		return 0, e.saveState()
	}
	return min(maxIdleTime, e.queue.getWakeTime().Sub(e.config.Now())), e.saveState()
}

// saveState makes the engine's changes to directories durable, and then records them.
func (e *Engine) saveState() error {
	isDurable := len(e.unsyncedDirectories) > 0 || e.state.Commit != nil || e.state.Cursor != e.durableCursor
	for _, directory := range listSortedNodes(e.unsyncedDirectories) {
		var err error
		if directory.Local != nil {
			err = e.config.Filesystem.SyncDirectory(directory.GetPath(tree.Local))
		}
		switch {
		case localfs.IsAbsent(err) && e.state.Commit == nil:
			// The directory has just moved. Nothing is saved until a scan has found it.
			e.RequestScan(directory.GetPath(tree.Local), false)
			return nil
		case localfs.IsAbsent(err), errors.Is(err, fs.ErrPermission), errors.Is(err, errors.ErrUnsupported), errors.Is(err, syscall.EINVAL):
			// A directory that cannot be fsynced must not stop the others from syncing.
		case err != nil:
			return err
		}
		delete(e.unsyncedDirectories, directory)
	}
	e.durableCursor = e.state.Cursor
	return e.config.Database.Save(e.state, isDurable)
}

// releaseIdleResources cleans up once everything is in sync.
func (e *Engine) releaseIdleResources() {
	if len(e.removals.startTimes) == 0 {
		e.scanner.ForgetVanished()
	}
	if e.local.mayHaveLeftovers && e.IsSettled() && len(e.queue.delays) == 0 && len(e.queue.deferred) == 0 {
		e.removeLeftoverDownloads()
	}
}

// IsSettled reports whether no work remains that will complete without an outside event.
func (e *Engine) IsSettled() bool {
	if len(e.jobs.running) > 0 || e.hasChanges() {
		return false
	}
	if e.local.pauseError != nil || e.remote.offlineError != nil {
		return true
	}
	return !e.state.IsAuditPending && e.state.Commit == nil && !e.remote.needsJournalRead && e.queue.isSettled() && e.queue.holdEndTime.Equal(never)
}

// GetCursor returns the journal position of the remote tree, if it has been listed and the user is still a member.
func (e *Engine) GetCursor() (cursor api.Cursor, isValid bool) {
	isValid = e.state.HasRemoteTree && api.GetCode(e.remote.offlineError) != api.CodeNamespaceNotFound
	return api.Cursor{Namespace: e.config.Namespace, Seq: e.state.Cursor, HistoryID: e.state.HistoryID}, isValid
}
