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

// checkBackupVolume fails if the volume that earlier backups to the directory at path found is not mounted.
// creationError is set if the volume cannot be recorded. An absent repository may then be one on an unmounted volume.
func checkBackupVolume(path string) (creationError, err error) {
	records, creationError := findBackupVolumeRecords()
	if creationError == nil {
		if err := records.CheckMounted(path); err != nil {
			return nil, err
		}
		creationError = records.AddVolume(path)
	}
	if creationError != nil {
		creationError = fmt.Errorf("it holds no repository, and creating one requires a writable configuration directory, which records its volume: %w", creationError)
	}
	return creationError, nil
}
