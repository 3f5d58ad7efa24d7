package fusefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/device/readcache"
)

const (
	maxRequestSize = 1 << 20
	// maxBackgroundCount is the number of read-ahead requests in flight, which may each wait for the network.
	maxBackgroundCount = 128
)

// Catalog is the content of the top directory.
type Catalog interface {
	// ListVolumes returns the volumes by name.
	ListVolumes(ctx context.Context) map[string]*Volume
	// FindVolume returns nil if no volume has name.
	FindVolume(ctx context.Context, name string) *Volume
}

// Filesystem answers the kernel's requests for one mount.
type Filesystem struct {
	fuse.RawFileSystem
	catalog        Catalog
	cache          *readcache.Cache
	cacheDirectory string
	logger         *slog.Logger
	errorLogLimit  rate.Sometimes
	owner          fuse.Owner
	startTime      time.Time
	table          *nodeTable
	invalidations  *invalidationQueue
	// ctx ends the requests that wait for the server when the drive stops.
	ctx context.Context
	// canMapDirectFiles means that the kernel, from Linux 6.6 on, maps files that bypass its page cache.
	canMapDirectFiles bool
	// isDetached is set when Serve unmounts, after it has written the dirty pages.
	isDetached atomic.Bool
	// server is set by Serve. Engines may run before that.
	server atomic.Pointer[fuse.Server]

	lastDirectoryHandleID atomic.Uint64
	directoryHandles      sync.Map
}

// New returns the filesystem of catalog, whose backing directories are on the volume of cacheDirectory.
func New(catalog Catalog, cache *readcache.Cache, cacheDirectory string, logger *slog.Logger) *Filesystem {
	return &Filesystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), catalog: catalog, cache: cache, cacheDirectory: cacheDirectory, logger: logger,
		errorLogLimit: rate.Sometimes{Interval: time.Second}, owner: fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())},
		startTime: time.Now(), table: newNodeTable(), invalidations: newInvalidationQueue(),
	}
}

// Serve mounts f, calls onMounted, and returns once ctx has ended or mountpoint was unmounted. Every accepted write is then in a backing directory.
func (f *Filesystem) Serve(ctx context.Context, mountpoint string, onMounted func()) error {
	f.ctx = ctx
	server, err := fuse.NewServer(f, mountpoint, &fuse.MountOptions{
		FsName: mountName, Name: mountName, Logger: slog.NewLogLogger(f.logger.Handler(), slog.LevelWarn), DisableXAttrs: true, DisableSplice: true,
		MaxWrite: maxRequestSize, MaxBackground: maxBackgroundCount, ExplicitDataCacheControl: true,
		// With CAP_HANDLE_KILLPRIV_V2 the kernel asks for no attributes before a write. No file here is setuid.
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
	})
	if err != nil {
		return fmt.Errorf("mount %s, which needs /dev/fuse and the package fuse3: %w", mountpoint, err)
	}
	f.server.Store(server)
	f.canMapDirectFiles = server.KernelSettings().Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
	servingContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer stopServing()
		server.Serve()
		f.releaseAllHandles()
	}()
	go f.invalidations.sendInvalidations(servingContext, server)
	if err := server.WaitMount(); err != nil {
		return errors.Join(err, detachMount(mountpoint))
	}
	onMounted()
	select {
	case <-servingContext.Done():
		return nil
	case <-ctx.Done():
	}
	// The mount is detached even while files are open. A service outlasts it, and no engine would learn of later writes, so those fail.
	defer f.isDetached.Store(true)
	err = detachMount(mountpoint)
	f.FlushMappings()
	return err
}

// releaseAllHandles follows the end of the connection, at which the kernel drops the releases of the last open files.
// In a service, their descriptors would otherwise make them count as open for writing on the next mount.
func (f *Filesystem) releaseAllHandles() {
	f.table.mutex.RLock()
	ids := slices.Collect(maps.Keys(f.table.handles))
	f.table.mutex.RUnlock()
	for _, id := range ids {
		f.Release(nil, &fuse.ReleaseIn{Fh: id})
	}
}
