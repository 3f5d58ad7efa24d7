package syncsim

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/accesswatch"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

var errCrashed = errors.New("the client has crashed")

// directoryMarker is the value of a directory in a snapshot.
const directoryMarker = "<directory>"

// snapshot maps each path to its data or symlink target.
type snapshot map[string]string

// device is a disk with a sync client, which may be stopped.
type device struct {
	world    *world
	name     string
	server   serverAPI
	disk     applicationDisk
	stateFS  *vfs.MemFS
	options  engine.Options
	rootID   api.FileID
	siblings *siblings.Registry
	// intercept, if set, is called before each disk operation and request of the client.
	intercept func(operation, path string) error
	isOffline bool
	// maxPackageOperationCount is that of engine.Config.
	maxPackageOperationCount int
	// minStreamedSize is that of engine.Config.
	minStreamedSize int64
	// onUpload, if set, precedes each upload of blocks.
	onUpload func(ctx context.Context, blocks []block.Block)
	// unreadableData is a block that fails every download request that includes it.
	unreadableData string
	// listsOnDemand and maxNodeCount are those of engine.Config.
	listsOnDemand bool
	maxNodeCount  int
	// isPolling leaves the client without access events, as on macOS and Windows.
	isPolling bool
	// resolveLinks, if set before the start of the client, is engine.Config.ResolveLinks.
	resolveLinks func(ctx context.Context, linkPaths []string) ([]string, error)
	// findDestinations, if set before the start of the client, is engine.Config.FindDestinations.
	findDestinations holds.DestinationFinder
	// isOnDemand, if set before the first use of the disk, makes the directory an on-demand one. budget may be nil.
	isOnDemand bool
	budget     *stub.Budget
	// lastCommit is the latest commit request, whether or not it reached the server.
	lastCommit client.Commit

	engine     *engine.Engine
	database   *statedb.Database
	accesses   *accessSource
	jobs       []func()
	hasCrashed atomic.Bool
	crashCount int

	stubs                *stub.Filesystem
	applicationCallCount atomic.Int32
	holdsPathLock        bool
}

func (d *device) traceEvent(format string, arguments ...any) {
	d.world.traceEvent(d.name+": "+format, arguments...)
}

// traceDetail is traceEvent for what only a comparison of traces needs.
func (d *device) traceDetail(format string, arguments ...any) {
	if *traceDirectory != "" {
		d.traceEvent(format, arguments...)
	}
}

func (d *device) interceptOperation(operation, entryPath string) (err error) {
	if d.applicationCallCount.Load() > 0 {
		return nil
	}
	if !strings.HasSuffix(entryPath, ".partial") { // A job finishes its downloads concurrently.
		d.traceDetail("%s %s", operation, entryPath)
	}
	if d.intercept != nil && !d.hasCrashed.Load() {
		err = d.intercept(operation, entryPath)
	}
	if d.hasCrashed.Load() {
		return errCrashed
	}
	return err
}

func (d *device) interceptRequest(request string) error {
	if d.isOffline {
		return errUnreachable
	}
	return d.interceptOperation(request, "")
}

// omitTime drops the real time from a log record.
func omitTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

func (d *device) startClient() {
	d.traceEvent("start")
	logger := slog.New(slog.NewTextHandler(&d.world.trace, &slog.HandlerOptions{ReplaceAttr: omitTime})).With("device", d.name)
	var err error
	d.database, err = statedb.Open(d.stateFS, "", logger)
	require.NoError(d.world.t, err)
	events, stubs := inbox.New(), d.getStubs()
	d.accesses = &accessSource{disk: d.disk.FS, device: d}
	var accesses accesswatch.Tracker
	if !d.isPolling {
		accesses = d.accesses
	}
	d.disk.OnChange = func(entryPath string, isRecursive bool) {
		if !strings.HasPrefix(entryPath, names.StateDirectory) {
			events.RequestScan(entryPath, isRecursive)
			d.accesses.recordChange(entryPath)
		}
	}
	d.engine, err = engine.New(engine.Config{
		Options: d.options, Namespace: d.world.namespace, RootID: d.rootID, Database: d.database, Logger: logger, Now: d.world.getTime,
		Server:                   interceptedServer{d.server, d},
		Accesses:                 accesses,
		Siblings:                 d.siblings,
		Filesystem:               memfs.FS{Volume: d.disk.Volume, Intercept: d.interceptOperation},
		MaxPackageOperationCount: d.maxPackageOperationCount,
		MinStreamedSize:          d.minStreamedSize,
		StoreExclusions: func(excludedPaths []string) error {
			err := d.interceptOperation("store exclusions", "")
			if err == nil {
				d.options.ExcludedPaths = excludedPaths
			}
			return err
		},
		StoreOnlyPaths: func(onlyPaths []string) error {
			if d.hasCrashed.Load() {
				return errCrashed
			}
			d.options.OnlyPaths = onlyPaths
			return d.interceptOperation("stored only paths", "")
		},
		StoreRootID: func(rootID api.FileID) error {
			d.rootID = rootID
			return d.interceptOperation("stored root", "")
		},
		ResolveLinks: d.resolveLinks, FindDestinations: d.findDestinations,
		Stubs: stubs, Budget: d.budget, InstallStaged: d.installStaged,
		ListsOnDemand: d.listsOnDemand, MaxNodeCount: d.maxNodeCount,
		StartJob: func(job func()) { d.jobs = append(d.jobs, job) },
	}, events)
	require.NoError(d.world.t, err)
}

// crashClient may be called in the middle of a step. The unsynced state is lost, and all later operations of the client fail.
func (d *device) crashClient() {
	if d.database != nil && !d.hasCrashed.Swap(true) {
		d.traceEvent("crash")
		d.crashCount++
		d.stateFS = d.stateFS.CrashClone(vfs.CrashCloneCfg{})
	}
}

func (d *device) stopClient() {
	if d.engine != nil {
		if !d.hasCrashed.Load() {
			err := d.engine.Stop()
			require.True(d.world.t, err == nil || d.hasCrashed.Load(), "Stop returned %v", err)
		}
		require.NoError(d.world.t, d.database.Close())
		if d.hasCrashed.Load() {
			d.stubs = nil
		}
		d.engine, d.database, d.jobs, d.disk.OnChange = nil, nil, nil, nil
		d.hasCrashed.Store(false)
	}
}

// runStep pushes the new journal entries to the client and runs one step.
func (d *device) runStep() {
	if d.engine == nil {
		return
	}
	if cursor, isValid := d.engine.GetCursor(); isValid && !d.isOffline && cursor.Seq != d.world.committedSeq {
		page, err := d.world.observer.ReadJournal(d.world.t.Context(), cursor, 0)
		if d.engine.DeliverEntries(page.Entries); err != nil {
			d.engine.ReportReconnection()
		}
	}
	d.runStepWithoutPush()
}

func (d *device) runStepWithoutPush() {
	idleTime, err := d.engine.RunStep(d.world.t.Context())
	if d.traceDetail("idle for %s with %d jobs", idleTime, len(d.jobs)); d.hasCrashed.Load() {
		d.stopClient()
	} else {
		require.NoError(d.world.t, err)
	}
}

func (d *device) runJob(index int) {
	job := d.jobs[index]
	d.jobs = slices.Delete(d.jobs, index, index+1)
	job()
}

func (d *device) writeFile(filePath, data string) {
	require.NoError(d.world.t, localfs.MakeDirectories(d.disk, path.Dir(filePath)))
	require.NoError(d.world.t, d.disk.WriteFile(filePath, []byte(data)))
}

func (d *device) writeFiles(files snapshot) {
	for _, filePath := range slices.Sorted(maps.Keys(files)) {
		if data := files[filePath]; data != directoryMarker {
			d.writeFile(filePath, data)
		}
	}
}

func (d *device) readFile(filePath string) string { return d.takeSnapshot(filePath)[filePath] }

// runOnceBefore runs action before the client's next operation of that name on entryPath, which is "" for a request.
func (d *device) runOnceBefore(operation, entryPath string, action func()) {
	d.intercept = func(actualOperation, actualPath string) error {
		if actualOperation == operation && actualPath == entryPath {
			d.intercept = nil
			action()
		}
		return nil
	}
}

// moveEntry replaces any entry at newPath.
func (d *device) moveEntry(oldPath, newPath string) {
	if !strings.EqualFold(oldPath, newPath) {
		d.removeEntry(newPath)
	}
	require.NoError(d.world.t, d.disk.Rename(oldPath, newPath))
}

// removeEntry removes a subtree, if it exists.
func (d *device) removeEntry(entryPath string) {
	entries, _ := d.disk.ReadDirectory(entryPath)
	for _, entry := range entries {
		d.removeEntry(localfs.JoinPath(entryPath, entry.Name))
	}
	if entryPath == "." {
		return
	}
	_ = d.disk.RemoveFile(entryPath)
	_ = d.disk.RemoveDirectory(entryPath)
}

// takeSnapshot reads the subtree at rootPath, without the state directory.
func (d *device) takeSnapshot(rootPath string) snapshot {
	result := snapshot{}
	var visit func(entryPath string)
	visit = func(entryPath string) {
		if data, err := d.disk.ReadFile(entryPath); err == nil {
			result[entryPath] = string(data)
		} else if entries, err := d.disk.ReadDirectory(entryPath); err == nil && entryPath != names.StateDirectory {
			result[entryPath] = directoryMarker
			for _, entry := range entries {
				visit(localfs.JoinPath(entryPath, entry.Name))
			}
		}
	}
	visit(rootPath)
	delete(result, ".")
	return result
}
