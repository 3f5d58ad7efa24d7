package main

import (
	"context"
	"log/slog"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/bytesize"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

type mountFlags struct {
	cacheDirectory, cacheSize string
	isBackground              bool
	bandwidthFlags
}

func init() {
	var flags mountFlags
	command := &cobra.Command{
		Use:   "mount MOUNTPOINT",
		Short: "Show all namespaces as a drive whose files are downloaded when they are used",
		Long: "Show all your namespaces in the empty directory MOUNTPOINT, until interrupted. Only what is read is downloaded.\n" +
			"A save is stored in the cache directory and then synced, with the same conflict rules as \"tessera sync\".\n" +
			"\"tessera pin\" keeps files for offline work, and \"tessera status MOUNTPOINT --wait\" waits until all saves are acknowledged.",
		GroupID: groupSync,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if flags.isBackground {
				return flags.addToService(command, arguments[0])
			}
			return flags.runMount(command.Context(), arguments[0])
		},
	}
	set := command.Flags()
	set.StringVar(&flags.cacheDirectory, "cache-directory", "", "the local `directory` for downloaded content and unsent changes (default ~/.local/state)")
	set.StringVar(&flags.cacheSize, "cache-size", humanize.IBytes(drive.DefaultCacheSize), "the `size` of downloaded content to keep, apart from pinned files and unsent changes")
	set.BoolVar(&flags.isBackground, "background", false, "add the drive to the background service and exit; the limits then apply to the whole service")
	flags.addFlags(set)
	rootCommand.AddCommand(command)
}

func (f *mountFlags) parseConfig(mountpoint string) (drive.Config, error) {
	cacheSize, err := bytesize.Parse(f.cacheSize)
	if err != nil || cacheSize < drive.MinCacheSize || cacheSize > math.MaxInt64 {
		return drive.Config{}, newUsageError("--cache-size is %q, expected a size of at least %s, such as 50GB", f.cacheSize, humanize.IBytes(drive.MinCacheSize))
	} else if mountpoint == "" {
		return drive.Config{}, newUsageError("MOUNTPOINT must not be empty")
	}
	return drive.Config{Mountpoint: mountpoint, CacheDirectory: f.cacheDirectory, CacheSize: int64(cacheSize)}, nil
}

func (f *mountFlags) runMount(ctx context.Context, mountpoint string) error {
	driveConfig, err := f.parseConfig(mountpoint)
	if err != nil {
		return err
	}
	ctx, stop := notifyOnHangup(ctx)
	defer stop()
	config := syncer.Config{Options: engine.NewDefaultOptions(), Logger: slog.Default(), LoadLogin: loadLogin}
	if config.Client, err = f.newLimitedClient(&config.Login); err != nil {
		return err
	}
	defer config.Client.Close()
	if driveConfig, err = drive.ResolveConfig(driveConfig); err != nil {
		return err
	}
	syncer.RegisterForStatus(driveConfig.Mountpoint)
	go syncer.LimitMemory(ctx)
	manager := syncer.NewManager(context.WithoutCancel(ctx), config) // It sends the last saves after the signal.
	defer manager.Close()
	return drive.Run(ctx, manager, driveConfig)
}
