package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/service"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// addToService serves "mount --background". Repeating it changes only the flags that are given.
func (f *mountFlags) addToService(command *cobra.Command, mountpoint string) error {
	given, err := f.parseConfig(mountpoint)
	if err != nil {
		return err
	}
	login, err := loadLogin()
	if err != nil {
		return err
	}
	return addToService(command.Context(), login, func(config *service.Config) ([]string, error) {
		resolved, err := resolveServiceDrive(drive.Config(config.Drive), given)
		if err != nil {
			return nil, err
		}
		if !command.Flags().Changed("cache-size") {
			resolved.CacheSize = cmp.Or(config.Drive.CacheSize, resolved.CacheSize)
		}
		config.Drive = service.Drive(resolved)
		stateDirectory, err := resolved.GetStateDirectory()
		if err = cmp.Or(err, f.updateServiceLimits(command.Flags(), config), config.Validate()); err != nil {
			return nil, err
		}
		return []string{resolved.Mountpoint}, atomicfile.CreateDirectory(stateDirectory, 0o700)
	})
}

// resolveServiceDrive refuses to replace the directories of stored, because its cache directory may hold unsent changes.
func resolveServiceDrive(stored, given drive.Config) (drive.Config, error) {
	if stored.Mountpoint == "" {
		return drive.ResolveConfig(given)
	}
	cacheDirectory, err := syncer.ResolvePath(cmp.Or(given.CacheDirectory, stored.CacheDirectory))
	if err == nil && (cacheDirectory != stored.CacheDirectory || !slices.Contains(listEquivalentPaths(given.Mountpoint), stored.Mountpoint)) {
		err = fmt.Errorf("the background service has its drive at %s, with the cache directory %s; run \"tessera service remove\" on it first", stored.Mountpoint, stored.CacheDirectory)
	}
	stored.CacheSize = given.CacheSize
	return stored, err
}
