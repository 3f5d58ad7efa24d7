//go:build linux || darwin

// Package fusefs connects a mount.Filesystem to the kernel through go-fuse.
//
// Requests ignore the kernel's interrupts, because few programs expect EINTR from a file. The SDK's timeouts bound them.
// File locks are left to the kernel, so they work between the processes of this device.
package fusefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/mount"
)

const (
	maxRequestSize = 1 << 20
	// maxBackgroundCount is the number of read-ahead requests in flight, which may each wait for the network.
	maxBackgroundCount = 128
)

// RemoveStaleMount unmounts mountPoint if the process that served it has ended.
func RemoveStaleMount(mountPoint string) error {
	// The kernel may answer stat from its cache, but never statfs.
	if err := unix.Statfs(mountPoint, &unix.Statfs_t{}); errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ENXIO) {
		return detachMount(mountPoint)
	}
	return nil
}

// Serve mounts filesystem, calls onMounted, and serves until ctx ends or mountPoint is unmounted.
// If isDetached is true, processes still have files open, so filesystem must not be closed.
func Serve(ctx context.Context, filesystem *mount.Filesystem, mountPoint string, logger *slog.Logger, onMounted func()) (isDetached bool, err error) {
	served := &adapter{RawFileSystem: fuse.NewDefaultRawFileSystem(), filesystem: filesystem, logger: logger, owner: fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}}
	server, err := fuse.NewServer(served, mountPoint, &fuse.MountOptions{
		FsName: "tessera", Name: "tessera", Options: []string{"default_permissions", "noatime"}, Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		MaxWrite: maxRequestSize, MaxBackground: maxBackgroundCount, ExplicitDataCacheControl: true, ExtraCapabilities: extraCapabilities,
	})
	if err != nil {
		return false, fmt.Errorf("mount %s, which needs FUSE (fuse3, or macFUSE): %w", mountPoint, err)
	}
	served.canStream = server.KernelSettings().Flags64()&streamingCapability != 0
	done := make(chan struct{})
	go func() {
		defer close(done)
		server.Serve()
	}()
	if err := server.WaitMount(); err != nil {
		return true, errors.Join(err, detachMount(mountPoint))
	}
	go forwardInvalidations(server, filesystem.Invalidations(), done)
	onMounted()
	select {
	case <-done:
		return false, nil
	case <-ctx.Done():
	}
	if server.Unmount() != nil {
		return true, detachMount(mountPoint)
	}
	<-done
	return false, nil
}

// forwardInvalidations has its own goroutine because the kernel holds a notification until the requests in its directory have ended.
func forwardInvalidations(server *fuse.Server, invalidations <-chan mount.Invalidation, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case next := <-invalidations:
			// An error means that the kernel has nothing to forget.
			if next.Name != "" {
				server.EntryNotify(uint64(next.Node), next.Name)
			} else if next.WrittenSize > 0 {
				server.InodeNotify(uint64(next.Node), next.WrittenOffset, next.WrittenSize)
			} else {
				server.InodeNotify(uint64(next.Node), -1, 0)
			}
		}
	}
}
