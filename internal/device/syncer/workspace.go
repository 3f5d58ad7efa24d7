package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

const (
	lockRetryInterval = 20 * time.Millisecond
	// A status command waits this long for another that has the state open.
	statusLockTimeout = 10 * time.Second
)

// workspace is an engine with the open directory and database that it uses.
type workspace struct {
	engine     *engine.Engine
	filesystem localfs.Root
	// engineFilesystem is filesystem with the decorators of the engine.
	engineFilesystem localfs.Filesystem
	resources        []io.Closer
}

// closerFunc adapts a function to io.Closer.
type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

// Close releases the resources. No job of the engine may be running.
func (w *workspace) Close() (err error) {
	for _, resource := range slices.Backward(w.resources) {
		err = errors.Join(err, resource.Close())
	}
	return err
}

type workspaceOpener struct {
	directory       Directory
	stateFS         vfs.FS
	hasWindowsNames bool
	config          engine.Config
	inbox           *inbox.Inbox
}

// openWorkspace waits, until ctx ends, for any other process that has the database open.
func (o workspaceOpener) openWorkspace(ctx context.Context) (_ *workspace, err error) {
	lock := flock.New(o.directory.getStatePath(databaseLockName))
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return nil, fmt.Errorf("lock the state of %s: %w", o.directory.Path, err)
	}
	opened := &workspace{resources: []io.Closer{lock}}
	if opened.filesystem, err = localfs.OpenRoot(o.directory.Path, o.hasWindowsNames); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	opened.resources = append(opened.resources, opened.filesystem)
	config := o.config
	config.Namespace, config.ExcludedPaths, config.Filesystem, config.Now = o.directory.Namespace, o.directory.ExcludedPaths, opened.filesystem, time.Now
	config.RootID, config.FirstRootID, config.OnlyPaths = o.directory.RootID, o.directory.getFirstRootID(), o.directory.OnlyPaths
	openDatabase := statedb.Open
	if config.IsReadOnly {
		openDatabase = statedb.OpenReadOnly
	}
	if config.Database, err = openDatabase(o.stateFS, o.directory.getStatePath(databaseName), config.Logger); err == nil {
		opened.resources = append(opened.resources, config.Database)
		err = opened.startEngine(config, o.directory.Frontend, o.inbox)
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func (w *workspace) startEngine(config engine.Config, frontend *Frontend, events *inbox.Inbox) (err error) {
	if frontend != nil {
		if err := frontend.Configure(&config); err != nil {
			return err
		}
		if frontend.OnStop != nil {
			w.resources = append(w.resources, closerFunc(frontend.OnStop))
		}
	}
	if config.Stubs == nil {
		if err := openBackingDirectory(&config); err != nil {
			return err
		}
	}
	if w.engineFilesystem = config.Filesystem; config.Accesses != nil {
		w.engineFilesystem = config.Accesses.WrapFilesystem(config.Filesystem)
	}
	w.engine, err = engine.New(config, events)
	return err
}

var errBackingDirectory = errors.New("is in the cache of a drive, and most of its files are stubs; use the drive, or sync to another directory")

// openBackingDirectory lets status read the cache of a stopped drive. Any other engine would take its stubs for edits.
func openBackingDirectory(config *engine.Config) (err error) {
	if _, err = config.Filesystem.Stat(stub.Directory); localfs.IsAbsent(err) {
		return nil
	} else if err != nil || !config.IsReadOnly {
		return cmp.Or(err, errBackingDirectory)
	}
	config.Stubs, err = stub.Open(stub.Config{Filesystem: config.Filesystem, Namespace: config.Namespace, IsReadOnly: true})
	config.ListsOnDemand = true
	return err
}

// GetStatus asks the running client of directory, a result of FindRoot, for its
// status. If none runs, it compares the disk with the stored state. If ctx ends during a verification, the state is pending.
func GetStatus(ctx context.Context, directory string) (status.Report, error) {
	for deadline := time.Now().Add(statusLockTimeout); ; {
		report, err := ipc.Send(directory, ipc.GetStatus)
		for report.VerificationNumber != 0 && wait.Sleep(ctx, lockRetryInterval) == nil {
			report, err = ipc.Send(directory, ipc.GetStatus.WithPath(strconv.FormatUint(report.VerificationNumber, 10)))
		}
		if errors.Is(err, ipc.ErrNotRunning) {
			report, err = inspectStoppedClient(context.WithoutCancel(ctx), directory, (*engine.Engine).BuildOfflineReport)
		}
		// The lock may belong to a client that has just started.
		if !errors.Is(err, context.DeadlineExceeded) || time.Now().After(deadline) {
			return report, err
		}
	}
}

func inspectStoppedClient(ctx context.Context, directory string, buildReport func(*engine.Engine) (status.Report, error)) (status.Report, error) {
	binding, err := ReadOwnBinding(directory)
	if err != nil {
		return status.Report{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, healthCheckInterval)
	defer cancel()
	config := engine.Config{Options: engine.NewDefaultOptions(), Logger: slog.Default(), IsReadOnly: true}
	config.KeepsLocalNames = true // The last run may have had --once.
	opened, err := workspaceOpener{directory: Directory{Path: directory, Binding: binding}, stateFS: vfs.Default, config: config, inbox: inbox.New()}.openWorkspace(ctx)
	if err != nil {
		return status.Report{}, err
	}
	report, err := buildReport(opened.engine)
	report.Directory = directory
	binding.describeRemote(&report)
	return report, errors.Join(err, opened.Close())
}
