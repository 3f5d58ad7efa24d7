package drive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/drive/fusefs"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// idleTimeout is how long a synced engine runs after the last use of its namespace.
const idleTimeout = 10 * time.Minute

// namespace connects the volume of a namespace to its engine. It implements fusefs.Store.
type namespace struct {
	drive     *drive
	id        api.NamespaceID
	directory string
	volume    *fusefs.Volume
	handle    *syncer.Handle
	// isReadOnly is set for a viewer, and for a former member.
	isReadOnly atomic.Bool
	// isLost is set for a former namespace that a restore of the cluster has removed, and that has complete files here.
	isLost atomic.Bool
	// lastEngine is the running engine, or else the last one, which still knows the directories that are listed.
	lastEngine atomic.Pointer[engine.Engine]

	// root and stubs are opened for the first engine, which holds the lock of the directory, and outlast it.
	root         localfs.Root
	stubs        *stub.Filesystem
	tracker      *fusefs.Tracker
	linkResolver localfs.LinkResolver
	// isAdded is closed once handle is set.
	isAdded chan struct{}
}

func (d *drive) getBackingDirectory(id api.NamespaceID) string {
	return filepath.Join(d.stateDirectory, namespacesName, id.String())
}

// mapPath is the localfs.PathMapper of the mount.
func (d *drive) mapPath(path string) string {
	remainder, isBeneath := strings.CutPrefix(path+"/", d.mountpoint+"/")
	if !isBeneath {
		return path
	}
	name, remainder, _ := strings.Cut(remainder, "/")
	target := d.catalog.getNamespaces()[name]
	if target == nil { // The top directory, or an absent entry of it.
		return filepath.Join(d.stateDirectory, namespacesName, name)
	} else if d.links.getLastTarget(target.id) != "" {
		return filepath.Join(d.stateDirectory, linksName, target.id.String(), remainder)
	}
	return filepath.Join(target.directory, remainder)
}

// addNamespace starts no engine unless the backing directory may have unsent changes.
func (d *drive) addNamespace(info api.Namespace) *namespace {
	n := &namespace{drive: d, id: info.ID, directory: d.getBackingDirectory(info.ID), isAdded: make(chan struct{})}
	defer close(n.isAdded)
	n.volume = d.filesystem.AddVolume(n)
	n.handle = d.manager.Add(syncer.Directory{
		Path: n.directory, Binding: syncer.Binding{Namespace: info.ID, NamespaceName: info.Name}, IdleTimeout: idleTimeout,
		Frontend: &syncer.Frontend{Configure: n.configureEngine, OnStop: func() { n.tracker.Close() }},
	})[0]
	storedShare, _ := os.ReadFile(filepath.Join(n.directory, stub.SharePath)) // Without it, the files count once the engine runs.
	d.budget.AddDirectory(n.id, storedShare, func() { n.handle.RequestScan(".", false) }, time.Now())
	return n
}

func (n *namespace) configureEngine(config *engine.Config) (err error) {
	if <-n.isAdded; n.stubs == nil {
		if n.root, err = localfs.OpenRoot(n.directory, false); err != nil {
			return err
		}
		if n.stubs, err = stub.Open(stub.Config{Filesystem: n.root, Namespace: n.id, Server: n.drive.manager.GetClient(), ReadCache: n.drive.cache}); err != nil {
			return errors.Join(err, n.root.Close())
		}
	}
	n.tracker = n.volume.StartTracker(n.handle.RequestScan)
	config.Stubs, config.Budget, config.Accesses, config.ListsOnDemand = n.stubs, n.drive.budget, n.tracker, true
	config.BeginScan, config.PrepareHash = n.tracker.BeginScan, n.volume.PrepareHash
	config.InstallStaged = func(staged stub.Staged, path string) error { return n.volume.InstallStaged(n.stubs, staged, path) }
	config.ResolveLinks = func(ctx context.Context, linkPaths []string) ([]string, error) {
		return n.linkResolver.ResolveLinks(ctx, filepath.Join(n.drive.mountpoint, n.drive.catalog.getName(n)), linkPaths, n.drive.mapPath)
	}
	config.HasFormerFile = func(path string) bool { return syncer.HasFileInAny(n.drive.listFormerDirectories(n.id), path) }
	return nil
}

// listFormerDirectories returns the backing directories and the links of the other namespaces that have had a name of the namespace id.
func (d *drive) listFormerDirectories(id api.NamespaceID) (directories []string) {
	for _, rival := range d.catalog.nameHistory.listRivals(id) {
		directories = append(directories, d.getBackingDirectory(rival), filepath.Join(d.stateDirectory, linksName, rival.String()))
	}
	return directories
}

// stop ends the engine. Files that are still open keep their descriptors.
func (n *namespace) stop() error {
	n.handle.Remove()
	if n.drive.budget.RemoveDirectory(n.id); n.stubs == nil {
		return nil
	}
	return errors.Join(n.stubs.Close(), n.root.Close())
}

func (n *namespace) GetDirectory() string { return n.directory }

func (n *namespace) FindLinkTarget(ctx context.Context) string {
	return n.drive.links.findTarget(ctx, n.id)
}

func (n *namespace) IsReadOnly() bool { return n.isReadOnly.Load() }

// Acquire also succeeds while the engine is paused, as by a full disk, so that files can be read and deleted.
func (n *namespace) Acquire(ctx context.Context) (*stub.Filesystem, func(), error) {
	if n.lastEngine.Load() == nil { // The first engine creates the backing directory with its parents.
		if err := n.drive.checkStateDirectory(); err != nil {
			return nil, nil, err
		}
	}
	running, release, err := n.handle.Acquire(ctx)
	if err == nil {
		n.lastEngine.Store(running)
		return n.stubs, release, nil
	} else if n.lastEngine.Load() == nil || errors.Is(err, syncer.ErrStopped) || ctx.Err() != nil {
		return nil, nil, err
	}
	return n.stubs, func() {}, nil
}

func (n *namespace) IsListed(identity uint64) bool { return n.lastEngine.Load().IsListed(identity) }

func (n *namespace) GetStallError() error { return n.handle.GetStallError() }

func (n *namespace) RecordNewDirectory(identity uint64) {
	n.lastEngine.Load().RecordNewDirectory(identity)
}

func (n *namespace) WaitForSpace(ctx context.Context, size int64) error {
	return n.drive.throttle.waitForSpace(ctx, size)
}

// measureReclaimableSpace starts no engine. A stopped one has nothing to upload.
func (n *namespace) measureReclaimableSpace(ctx context.Context) (space engine.ReclaimableSpace, err error) {
	if !n.handle.IsOpen() {
		return engine.ReclaimableSpace{ByteCount: n.drive.budget.GetShareBytes(n.id)}, nil
	}
	n.volume.FlushScans()
	err = n.handle.Call(ctx, func(running *engine.Engine) (err error) {
		space, err = running.MeasureReclaimableSpace(n.volume.IsFileOpen)
		return err
	})
	return space, err
}

func (n *namespace) WaitForListing(ctx context.Context, request listings.Request) ([]listings.Entry, error) {
	running, release, err := n.handle.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	n.lastEngine.Store(running)
	return running.WaitForListing(ctx, request)
}
