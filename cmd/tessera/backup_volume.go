package main

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"

	"github.com/tessera-drive/tessera/internal/base/datadir"
)

func findBackupVolumeRecords() (datadir.VolumeRecords, error) {
	directory, err := os.UserConfigDir()
	if err != nil { // A system service has no HOME.
		account, err := user.Current()
		if err != nil {
			return "", err
		}
		directory = filepath.Join(account.HomeDir, ".config")
	}
	return datadir.VolumeRecords(filepath.Join(directory, "tessera", "backup-volumes")), nil
}

// checkBackupVolume records the volume of the directory at path, and fails if one that earlier backups found there is not mounted.
// With isEmpty it also fails without a record, because the absent repository may then be one on an unmounted volume.
func checkBackupVolume(path string, isEmpty bool) error {
	records, recordError := findBackupVolumeRecords()
	if recordError == nil {
		var configuredMountPoints []string
		if isEmpty { // This host may have no record yet.
			configuredMountPoints = datadir.ListConfiguredMountPoints(os.DirFS("/etc"))
		}
		if err := records.CheckMounted(path, configuredMountPoints...); err != nil {
			return err
		}
		recordError = records.AddVolume(path)
	}
	if recordError != nil && isEmpty {
		return fmt.Errorf("it holds no repository, and creating one requires a writable configuration directory, which records its volume: %w", recordError)
	}
	return nil
}
