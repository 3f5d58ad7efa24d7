package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/copies"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/follower"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/ignorefile"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/install"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/marks"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/observer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/permissions"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/predecessors"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/recovery"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/restorecheck"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/scrub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/selection"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/sequences"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/stale"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/storage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/streaming"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/uploads"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// components lists the parts of an Engine. Each depends only on earlier ones.
type components struct {
	state        *statedb.State
	trees        *tree.Tree
	scanner      *scanner.Scanner
	transfers    *transfer.Manager
	lostChanges  *fork.Tracker
	retained     *retention.Store
	queue        *workqueue.Queue
	store        *checkpoint.Store
	session      *remote.Session
	selection    *selection.Selection
	copies       *copies.Registry
	writers      *access.WriterPoller
	accesses     *access.Log
	storage      *storage.Policy
	volumes      *volumes.Table
	usage        *usage.Monitor
	predecessors *predecessors.Log
	lastCopies   *holds.LastCopyGuard
	holds        *holds.Guard
	destinations *holds.DestinationTracker
	rules        *ignorefile.Loader
	sequences    *sequences.Sizer
	sender       *streaming.Sender
	prefetcher   *streaming.Prefetcher
	jobs         *jobs.Scheduler
	renames      *classifier.RenameMatcher
	links        *classifier.LinkChecker
	classifier   *classifier.Classifier
	marks        *marks.Table
	commits      *commits.Queue
	listings     *listings.Tracker
	gate         *listings.Gate
	permissions  *permissions.Keeper
	saves        *stale.Checker
	resolutions  *stale.ResolutionTracker
	uploads      *uploads.Uploader
	restoration  *restorecheck.Detector
	renamedFiles *renamedFiles
	conditions   *conditions
	disk         *install.Writer
	downloads    *install.PackageDownloader
	conflicts    *install.ConflictResolver
	aliases      *install.AliasTable
	recovery     *recovery.Recoverer
	journal      *follower.Follower
	unloader     *listings.Unloader
	scrubber     *scrub.Scrubber
	local        *observer.Observer
}

// addComponents gives each component what it uses, and nothing else. aliasedFilesystem is nil without Options.KeepsLocalNames.
func (e *Engine) addComponents(state *statedb.State, aliasedFilesystem *localfs.AliasedFilesystem) {
	config, runJob := e.config, e.NewJobRunner(e.config.StartJob)
	e.state, e.trees, e.scanner = state, state.Trees, scanner.New(config.Filesystem, state.Trees)
	e.transfers = &transfer.Manager{
		Server: config.Server, Namespace: config.Namespace, Filesystem: config.Filesystem, Database: config.Database, LookupPath: e.trees.LookupLocalPath,
		ReadCache: config.Stubs.GetReadCache(), FindHydratedList: config.Stubs.FindHydratedList, PrepareHash: config.PrepareHash,
		ReservesSpace: config.Stubs != nil,
	}
	e.lostChanges = fork.NewTracker(e.trees, &state.LostChanges, config.Database)
	e.retained = retention.NewStore(retention.Config{
		Filesystem: config.Filesystem, Now: config.Now, FindBlockList: config.Database.FindListByContentKey, HashedFiles: &state.RetainedFiles, StartJob: runJob,
	})
	e.queue = workqueue.New(workqueue.Config{Inbox: e.Inbox, Logger: config.Logger, Now: config.Now, AdmitVerification: config.AdmitVerification})
	e.store = checkpoint.NewStore(checkpoint.Config{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Inbox: e.Inbox, Database: config.Database, Filesystem: config.Filesystem, Logger: config.Logger,
		Now: config.Now, MaxConcurrentFsyncs: config.MaxConcurrentFsyncs, IsReadOnly: config.IsReadOnly, Stubs: config.Stubs,
	})
	e.session = &remote.Session{State: e.state, Server: config.Server, Now: config.Now, Namespace: config.Namespace, CheckBinding: config.CheckBinding}
	e.selection = &selection.Selection{
		Trees: e.trees, Scanner: e.scanner, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Filesystem: config.Filesystem,
		StoreExclusions: config.StoreExclusions, StoreOnlyPaths: config.StoreOnlyPaths, ExcludedPaths: config.ExcludedPaths, OnlyPaths: config.OnlyPaths,
	}
	e.selection.SetPatterns(e.scanner.Rules)
	e.selection.SetProjectPatterns(state.ProjectPatterns, state.RootPath)
	e.copies = copies.NewRegistry(copies.Config{
		Trees: e.trees, State: e.state, Queue: e.queue, Store: e.store, Session: e.session, Logger: config.Logger, Now: config.Now,
	})
	e.writers = access.NewWriterPoller(access.WriterPollerConfig{Trees: e.trees, Inbox: e.Inbox, Filesystem: config.Filesystem, Now: config.Now})
	e.accesses = access.NewLog(access.Config{
		Trees: e.trees, State: e.state, Copies: e.copies, Writers: e.writers, Database: config.Database, Filesystem: config.Filesystem,
		Tracker: config.Accesses, Now: config.Now, IsWatched: config.IsWatched,
	})
	e.storage = storage.NewPolicy(storage.Config{
		Trees: e.trees, State: e.state, Queue: e.queue, Store: e.store, Accesses: e.accesses, Stubs: config.Stubs, Budget: config.Budget,
		Filesystem: config.Filesystem, Now: config.Now, Wake: e.Wake, Namespace: config.Namespace, Scanner: e.scanner, RunJob: runJob, InstallStaged: config.InstallStaged,
	})
	e.scanner.Stubs, e.accesses.OnUse = config.Stubs, e.storage.RecordUse
	e.volumes = volumes.NewTable(volumes.Config{
		Trees: e.trees, Scanner: e.scanner, Retained: e.retained, Accesses: e.accesses, Filesystem: config.Filesystem,
		AllowsUnsafeRenames: config.AllowsUnsafeRenames,
	})
	e.usage = usage.NewMonitor(usage.Config{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Transfers: e.transfers, Retained: e.retained, Inbox: e.Inbox, Queue: e.queue, Accesses: e.accesses,
		Volumes: e.volumes, Filesystem: config.Filesystem, Now: config.Now, Delays: config.Delays, RemovalDelay: config.RemovalDelay,
	})
	e.predecessors = predecessors.NewLog(predecessors.Config{
		Trees: e.trees, State: e.state, Database: config.Database, MovedVersions: config.MovedVersions, HasFormerFile: config.HasFormerFile,
	})
	e.scanner.OnOmission, e.scanner.GetHistoryID = e.predecessors.RecordOmission, func() string { return state.HistoryID }
	e.scanner.Bases = &state.OmittedBases
	e.lastCopies = holds.NewLastCopyGuard(holds.LastCopyGuardConfig{Trees: e.trees, Queue: e.queue, RunJob: runJob, Session: e.session})
	e.holds = holds.NewGuard(holds.Config{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Transfers: e.transfers, LostChanges: e.lostChanges, Inbox: e.Inbox, Queue: e.queue, Store: e.store,
		Session: e.session, Copies: e.copies, Accesses: e.accesses, Volumes: e.volumes, Predecessors: e.predecessors, Database: config.Database,
		Siblings: config.Siblings, Now: config.Now, Namespace: config.Namespace, RemovalDelay: config.RemovalDelay, MaxDeletionCount: config.MaxDeletionCount,
		IsStartConfirmed: config.IsConfirmed,
	})
	e.destinations = holds.NewDestinationTracker(holds.DestinationTrackerConfig{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Queue: e.queue, Holds: e.holds, Now: config.Now, RunJob: runJob,
		FindDestinations: config.FindDestinations, IsStartConfirmed: config.IsConfirmed,
	})
	e.rules = &ignorefile.Loader{
		Trees: e.trees, Scanner: e.scanner, Transfers: e.transfers, Queue: e.queue, Selection: e.selection, Copies: e.copies, Holds: e.holds,
		Filesystem: config.Filesystem, Now: config.Now, RemovalDelay: config.RemovalDelay,
	}
	e.addStreaming(runJob)
	e.jobs = jobs.NewScheduler(jobs.Config{
		Trees: e.trees, State: e.state, Transfers: e.transfers, Retained: e.retained, Queue: e.queue, Store: e.store, Copies: e.copies, Accesses: e.accesses,
		Volumes: e.volumes, Usage: e.usage, Holds: e.holds, Logger: config.Logger, Now: config.Now, RunJob: runJob, SettleDelay: config.SettleDelay,
		OpenFileTimeout: config.OpenFileTimeout, Storage: e.storage, Streams: e.sender, Prefetches: e.prefetcher, Sequences: e.sequences, LostChanges: e.lostChanges,
	})
	comparer := &classifier.Comparer{Jobs: e.jobs, Logger: config.Logger}
	e.renames = classifier.NewRenameMatcher(classifier.RenameMatcherConfig{
		Trees: e.trees, State: e.state, Transfers: e.transfers, Queue: e.queue, Session: e.session, Predecessors: e.predecessors, Comparer: comparer,
		Database: config.Database, RunJob: runJob,
	})
	e.links = classifier.NewLinkChecker(classifier.LinkCheckerConfig{
		Trees: e.trees, State: e.state, Queue: e.queue, Predecessors: e.predecessors, Logger: config.Logger, RunJob: runJob, ResolveLinks: config.ResolveLinks,
	})
	e.classifier = classifier.NewClassifier(classifier.Config{
		Trees: e.trees, State: e.state, LostChanges: e.lostChanges, Session: e.session, Predecessors: e.predecessors,
		Comparer: comparer, Renames: e.renames, Links: e.links,
	})
	e.marks = &marks.Table{Trees: e.trees, State: e.state, Session: e.session, IsSubdirectory: config.RootID != 0}
	e.commits = &commits.Queue{
		Trees: e.trees, State: e.state, Transfers: e.transfers, LostChanges: e.lostChanges, Inbox: e.Inbox, Queue: e.queue, Store: e.store,
		Session: e.session, Selection: e.selection, Jobs: e.jobs, Classifier: e.classifier,
		Database: config.Database, Server: config.Server, RunJob: runJob, Namespace: config.Namespace,
	}
	e.listings = listings.NewTracker(listings.Config{
		Trees: e.trees, State: e.state, Queue: e.queue, Selection: e.selection, Now: config.Now, IsOnDemand: config.ListsOnDemand,
	})
	e.gate = listings.NewGate(listings.GateConfig{Tracker: e.listings, Scanner: e.scanner, Inbox: e.Inbox, Filesystem: config.Filesystem})
	e.permissions = permissions.NewKeeper(permissions.Config{
		Trees: e.trees, State: e.state, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Session: e.session, Accesses: e.accesses, Volumes: e.volumes,
		Filesystem: config.Filesystem,
	})
	e.saves = stale.NewChecker(stale.Config{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Transfers: e.transfers, LostChanges: e.lostChanges, Queue: e.queue, Store: e.store,
		Session: e.session, Selection: e.selection, Copies: e.copies, Accesses: e.accesses, Volumes: e.volumes, Usage: e.usage, Predecessors: e.predecessors,
		Classifier: e.classifier, Marks: e.marks, Commits: e.commits, Permissions: e.permissions,
	})
	e.resolutions = stale.NewResolutionTracker(stale.ResolutionTrackerConfig{
		Trees: e.trees, State: e.state, Copies: e.copies, Accesses: e.accesses, Usage: e.usage, Predecessors: e.predecessors,
	})
	e.uploads = uploads.NewUploader(uploads.Config{
		Trees: e.trees, State: e.state, LostChanges: e.lostChanges, Queue: e.queue, Session: e.session, Selection: e.selection, Copies: e.copies,
		Accesses: e.accesses, Volumes: e.volumes, Predecessors: e.predecessors, Holds: e.holds, Destinations: e.destinations, Jobs: e.jobs,
		Classifier: e.classifier, Commits: e.commits, Saves: e.saves, Renames: e.renames, Filesystem: config.Filesystem, Now: config.Now,
		RemovalDelay: config.RemovalDelay, MaxPackageOperationCount: config.MaxPackageOperationCount, Storage: e.storage,
	})
	e.restoration = restorecheck.NewDetector(restorecheck.Config{
		Trees: e.trees, State: e.state, LostChanges: e.lostChanges, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Session: e.session, Selection: e.selection,
		Copies: e.copies, Volumes: e.volumes, Predecessors: e.predecessors, Holds: e.holds, Jobs: e.jobs, Filesystem: config.Filesystem, Now: config.Now,
		Stubs: config.Stubs,
	})
	e.renamedFiles = newRenamedFiles()
	e.conditions = &conditions{
		State: e.state, Scanner: e.scanner, LostChanges: e.lostChanges, Queue: e.queue, Selection: e.selection, Accesses: e.accesses, Volumes: e.volumes,
		Usage: e.usage, Holds: e.holds, Jobs: e.jobs, Commits: e.commits, Saves: e.saves, Uploads: e.uploads, Restoration: e.restoration,
		RenamedFiles: e.renamedFiles, HasAliases: config.KeepsLocalNames, Storage: e.storage,
	}
	e.disk = &install.Writer{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Selection: e.selection, Copies: e.copies,
		Accesses: e.accesses, Volumes: e.volumes, Usage: e.usage, Predecessors: e.predecessors, Jobs: e.jobs, Commits: e.commits, Saves: e.saves,
		Filesystem: config.Filesystem, Storage: e.storage,
	}
	e.downloads = install.NewPackageDownloader(install.PackageDownloaderConfig{
		Trees: e.trees, Scanner: e.scanner, Retained: e.retained, Inbox: e.Inbox, Store: e.store, Selection: e.selection, Accesses: e.accesses,
		Volumes: e.volumes, Usage: e.usage, Jobs: e.jobs, Permissions: e.permissions, Disk: e.disk, Filesystem: config.Filesystem, IsBusy: e.conditions.IsBusy,
	})
	e.conflicts = install.NewConflictResolver(install.ConflictResolverConfig{
		Trees: e.trees, State: e.state, Transfers: e.transfers, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Selection: e.selection, Copies: e.copies,
		Accesses: e.accesses, Volumes: e.volumes, Usage: e.usage, Predecessors: e.predecessors, Jobs: e.jobs, Permissions: e.permissions,
		Restoration: e.restoration, Disk: e.disk, Downloads: e.downloads, Database: config.Database, Filesystem: config.Filesystem,
		IsBusy: e.conditions.IsBusy,
	})
	e.aliases = &install.AliasTable{
		Trees: e.trees, Inbox: e.Inbox, Copies: e.copies, Filesystem: config.Filesystem, AliasedFilesystem: aliasedFilesystem,
	}
	e.recovery = &recovery.Recoverer{
		Trees: e.trees, State: e.state, Scanner: e.scanner, Transfers: e.transfers, Retained: e.retained, Inbox: e.Inbox, Store: e.store, Copies: e.copies,
		Volumes: e.volumes, Disk: e.disk, Database: config.Database, Filesystem: config.Filesystem, Now: config.Now,
	}
	e.journal = &follower.Follower{
		Trees: e.trees, State: e.state, Transfers: e.transfers, LostChanges: e.lostChanges, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Session: e.session,
		Selection: e.selection, Copies: e.copies, Predecessors: e.predecessors, Marks: e.marks, Commits: e.commits, Permissions: e.permissions,
		Resolutions: e.resolutions, Restoration: e.restoration, Database: config.Database, StoreRootID: config.StoreRootID, RootID: config.RootID,
		Listings: e.listings, Disk: e.disk, IsConcurrent: config.MaxConcurrentFsyncs > 0,
	}
	e.unloader = &listings.Unloader{
		Gate: e.gate, Store: e.store, Disk: e.disk, Stubs: config.Stubs, IsBusy: e.conditions.IsBusy, MaxNodeCount: config.MaxNodeCount,
	}
	e.scrubber = &scrub.Scrubber{
		Trees: e.trees, Volumes: e.volumes, Database: config.Database, Filesystem: config.Filesystem, Now: config.Now, RunJob: runJob,
	}
	e.local = &observer.Observer{
		Restoration: e.restoration, Storage: e.storage, BeginScan: config.BeginScan,
		Trees: e.trees, State: e.state, Scanner: e.scanner, Inbox: e.Inbox, Queue: e.queue, Store: e.store, Selection: e.selection, Writers: e.writers,
		Accesses: e.accesses, Volumes: e.volumes, Usage: e.usage, Holds: e.holds, Rules: e.rules, Disk: e.disk, Recovery: e.recovery,
		Siblings: config.Siblings, Now: config.Now, IsWatched: config.IsWatched, WatchDirectory: config.WatchDirectory, Namespace: config.Namespace,
	}
}
