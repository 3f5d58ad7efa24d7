package server

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// selectIndexDirectory returns segment.Options.IndexDirectory. The index is derived data, so a
// failure of its disk only moves it to the data directory.
func selectIndexDirectory(runtime *node.Runtime, controlClient *agent.Client) string {
	if runtime.IndexDirectory == "" {
		return ""
	}
	directory := runtime.FS.PathJoin(runtime.IndexDirectory, runtime.ClusterID+"-"+runtime.NodeID)
	err := probeDirectory(runtime.FS, directory)
	if err == nil {
		return directory
	}
	message := fmt.Sprintf("--index-directory is not writable, so the block index is in the data directory until the next start: %v", err)
	runtime.Logger.Error(message)
	controlClient.AddStatsSource(func(stats *control.NodeStats) { stats.Alarms = append(stats.Alarms, message) })
	return ""
}

func probeDirectory(filesystem vfs.FS, directory string) error {
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := filesystem.PathJoin(directory, "probe.tmp")
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.SyncData(), file.Close(), filesystem.Remove(path))
}

// reportIndexFailures covers a separate index disk, which the watchdog does not probe.
func reportIndexFailures(controlClient *agent.Client, store *segment.Store) {
	controlClient.AddStatsSource(func(stats *control.NodeStats) {
		if err := store.GetFlushError(); err != nil {
			stats.Alarms = append(stats.Alarms, fmt.Sprintf("writing the block index failed; check the disk of --index-directory: %v", err))
		}
	})
}
