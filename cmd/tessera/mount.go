package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/mount"
	"github.com/tessera-drive/tessera/internal/device/mount/fusefs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

const (
	// mountStateName is the only entry that a mount creates in --cache-directory.
	mountStateName = "tessera-mount"
	// mountDrainTimeout is how long a mount that is stopping sends its pending changes.
	mountDrainTimeout = 3 * time.Second
)

type mountFlags struct {
	bandwidthFlags
	options                   mount.Options
	cacheDirectory, cacheSize string
}

func init() {
	flags := mountFlags{options: mount.NewDefaultOptions()}
	command := &cobra.Command{
		Use:   "mount MOUNTPOINT",
		Short: "Show all namespaces as a drive whose content is fetched when it is read",
		Long: "Show all namespaces in the empty directory MOUNTPOINT until interrupted. Content is fetched when it is read,\n" +
			"and a file is committed after its last close. An edit that conflicts with another becomes a conflict copy.\n" +
			"MOUNTPOINT/NAMESPACE@2027-01-08T15:00 is a read-only view of a namespace at that time.",
		GroupID: groupSync,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runMount(command.Context(), arguments[0])
		},
	}
	set := command.Flags()
	set.StringVar(&flags.cacheDirectory, "cache-directory", "", "the `directory` for cached content and unsent changes (default: in ~/.local/state/tessera)")
	set.StringVar(&flags.cacheSize, "cache-size", humanize.IBytes(uint64(flags.options.CacheSize)), "the `size` limit of cached content, apart from pins and unsent changes")
	set.IntVar(&flags.options.MaxDeletionCount, "max-deletes", flags.options.MaxDeletionCount, "ask before deleting more than this `number` of files on the server")
	set.DurationVar(&flags.options.RemovalDelay, "delete-delay", flags.options.RemovalDelay, "how long a deletion or rename waits in case it is part of a save")
	flags.addFlags(set)
	rootCommand.AddCommand(command)
}

// prepareMountPoint returns the resolved path of an empty directory.
func prepareMountPoint(path string) (string, error) {
	if err := fusefs.RemoveStaleMount(path); err != nil {
		return "", err
	}
	mountPoint, err := syncer.ResolvePath(path)
	if err != nil {
		return "", err
	}
	if other, _, isMounted := findMount(mountPoint); isMounted {
		return "", fmt.Errorf("%s is already mounted", other)
	} else if root := syncer.FindOverlappingRoot(mountPoint); root != "" {
		return "", newUsageError("%s overlaps the synced directory %s", mountPoint, root)
	} else if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(mountPoint)
	if len(entries) > 0 {
		err = fmt.Errorf("%s is not empty, and a mount would hide %q", mountPoint, entries[0].Name())
	}
	return mountPoint, err
}

// getCacheDirectory avoids the user's cache directory by default, because cleaners would delete unsent changes.
func (f *mountFlags) getCacheDirectory(mountPoint string) (string, error) {
	directory := f.cacheDirectory
	if directory == "" {
		home, err := os.UserHomeDir()
		if err != nil && os.Getenv("XDG_STATE_HOME") == "" {
			return "", newUsageError("--cache-directory is required: %v", err)
		}
		digest := sha256.Sum256([]byte(mountPoint))
		directory = filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), "tessera", fmt.Sprintf("%x", digest[:8]))
	}
	directory, err := syncer.ResolvePath(filepath.Join(directory, mountStateName))
	if err == nil && (containsPath(mountPoint, directory) || containsPath(directory, mountPoint)) {
		err = newUsageError("the cache directory %s overlaps the mount point %s", directory, mountPoint)
	}
	return directory, err
}

func (f *mountFlags) runMount(ctx context.Context, path string) error {
	cacheSize, err := humanize.ParseBytes(f.cacheSize)
	if f.options.CacheSize = int64(cacheSize); err != nil || f.options.CacheSize <= 0 {
		return newUsageError("--cache-size is %q, expected a size such as 50GB", f.cacheSize)
	} else if path == "" || f.options.MaxDeletionCount < 0 || f.options.RemovalDelay < 0 {
		return newUsageError("MOUNTPOINT must not be empty, and --max-deletes and --delete-delay must not be negative")
	}
	sdk, err := f.newLimitedClient()
	if err != nil {
		return err
	}
	defer sdk.Close()
	mountPoint, err := prepareMountPoint(path)
	if err != nil {
		return err
	}
	directory, err := f.getCacheDirectory(mountPoint)
	if err != nil {
		return err
	}
	filesystem, err := mount.Open(ctx, mount.Config{Options: f.options, Server: sdk, Disk: vfs.Default, Directory: directory, Logger: slog.Default()})
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	ctx, cancel := context.WithCancel(ctx)
	go syncer.LimitMemory(ctx)
	tasks.Go(func() error {
		return ipc.Serve(ctx, getMountSocketKey(mountPoint), func(request ipc.Request) status.Report { return answerMountRequest(filesystem, mountPoint, request) })
	})
	isDetached, err := fusefs.Serve(ctx, filesystem, mountPoint, slog.Default(), func() { slog.Info("mounted", "mount_point", mountPoint, "cache_directory", directory) })
	cancel()
	err = errors.Join(err, tasks.Wait())
	filesystem.Flush()
	report := filesystem.GetProgress()
	for deadline := time.Now().Add(mountDrainTimeout); report.PendingCount > 0 && report.State != status.Offline && time.Now().Before(deadline); report = filesystem.GetProgress() {
		time.Sleep(waitInterval)
	}
	if report.PendingCount+report.BlockedCount > 0 {
		slog.Warn("unsent changes are kept for the next mount", "count", report.PendingCount+report.BlockedCount, "cache_directory", directory)
	}
	if isDetached {
		return errors.Join(err, filesystem.Sync())
	}
	return errors.Join(err, filesystem.Close())
}

func answerMountRequest(filesystem *mount.Filesystem, mountPoint string, request ipc.Request) status.Report {
	var err error
	getReport := filesystem.GetProgress
	switch command, path := request.SplitPath(); command {
	case ipc.GetStatus:
		getReport = filesystem.GetStatus
	case ipc.Flush:
		filesystem.Flush()
	case ipc.ConfirmDeletions, ipc.RestoreDeletions:
		filesystem.DecideHolds(command == ipc.ConfirmDeletions)
	case ipc.Pin, ipc.Unpin:
		err = filesystem.SetPinned(path, command == ipc.Pin)
	}
	report := getReport()
	if report.Directory = mountPoint; err != nil {
		report.Mount.RequestError = err.Error()
	}
	return report
}
