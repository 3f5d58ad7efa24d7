package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/raft/wal"
)

// Replicas that a restore or a forced recovery displaces may hold the only copy of acknowledged
// commits. They are kept in a directory with the layout of a data directory, which only an operator deletes.
const (
	displacedPrefix = "displaced-"
	// partialCopyDirectory holds a copy until it is complete.
	partialCopyDirectory  = "displaced.partial"
	displacedListInterval = 2 * time.Second
)

var errSuperseded = errors.New("the cluster was restored from a backup after this node's data was written")

// GetLineage returns the Lineage of the node as of the last tick, or nil if it has none. The caller must not modify it.
func (h *Host) GetLineage() *uint64 { return h.lineage.Load() }

// mapLineage holds the arguments of FollowLineage.
type mapLineage struct {
	lineage    Lineage
	ancestors  []uint64
	isMapStale func() bool
}

func (m *mapLineage) replacesLineage(local uint64) bool {
	return m.lineage.Supersedes(Lineage(local)) || slices.Contains(m.ancestors, local)
}

// FollowLineage names the lineage of a cluster map that a leader has sent. A node without a lineage adopts it.
// A node whose lineage it supersedes, or is one of ancestors, moves its data aside, and rejoins as empty, unless isMapStale reports that
// the local replicas are newer than that map. isMapStale runs on the event loop, after the state machines have loaded.
func (h *Host) FollowLineage(lineage Lineage, isMapStale func() bool, ancestors ...uint64) {
	h.clusterLineage.Store(&mapLineage{lineage: lineage, ancestors: ancestors, isMapStale: isMapStale})
}

// checkLineage runs on the event loop.
func (d *driver) checkLineage() {
	received := d.host.clusterLineage.Load()
	if received != nil && !d.protocol.AdoptLineage(received.lineage) &&
		received.replacesLineage(*d.protocol.GetLineage()) && !received.isMapStale() {
		d.stop(errSuperseded)
	}
	d.host.lineage.Store(d.protocol.GetLineage())
}

// ListDisplacedDirectories returns the paths of the directories with displaced replicas. The caller must not modify it.
func (h *Host) ListDisplacedDirectories() []string { return *h.displacedDirectories.Load() }

// watchDisplacedDirectories keeps disk reads out of ListDisplacedDirectories, which must answer while the disk hangs.
func (d *driver) watchDisplacedDirectories() {
	filesystem, dataDirectory := d.host.runtime.FS, d.host.runtime.DataDirectory
	for {
		if names, err := filesystem.List(dataDirectory); err == nil {
			var paths []string
			for _, name := range slices.Sorted(slices.Values(names)) {
				if strings.HasPrefix(name, displacedPrefix) {
					paths = append(paths, filesystem.PathJoin(dataDirectory, name))
				}
			}
			d.host.displacedDirectories.Store(&paths)
		}
		if wait.Sleep(d.ctx, displacedListInterval) != nil {
			return
		}
	}
}

func (h *Host) newDisplacedPath() string {
	return h.runtime.FS.PathJoin(h.runtime.DataDirectory, displacedPrefix+time.Now().UTC().Format("20060102T150405.000000Z"))
}

// moveStorageAside requires closed storage. The database names the lineage, so it moves last, and a crash repeats the move.
func (h *Host) moveStorageAside() error {
	filesystem, dataDirectory, directory := h.runtime.FS, h.runtime.DataDirectory, h.newDisplacedPath()
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range append(wal.ListFileNames(), StateDirectory) {
		if err := filesystem.Rename(filesystem.PathJoin(dataDirectory, name), filesystem.PathJoin(directory, name)); err != nil {
			return err
		}
		if err := errors.Join(atomicfile.SyncDirectoryOn(filesystem, directory), atomicfile.SyncDirectoryOn(filesystem, dataDirectory)); err != nil {
			return err
		}
	}
	h.runtime.Logger.Warn("moved aside the replicas from before a restore", "directory", directory)
	return nil
}

// copyStorage implements core.Options.CopyStorage. It copies the log first, between two writes.
// The database follows, because a state may be newer than its log but not older than the log's start.
func (e *effects) copyStorage(done func()) {
	filesystem, dataDirectory := e.host.runtime.FS, e.host.runtime.DataDirectory
	partial, directory := filesystem.PathJoin(dataDirectory, partialCopyDirectory), e.host.newDisplacedPath()
	writeCopy := func() error {
		if err := errors.Join(filesystem.RemoveAll(partial), filesystem.MkdirAll(partial, 0o700), e.copyLog(partial)); err != nil {
			return err
		}
		if err := errors.Join(e.engine.WriteCheckpoint(filesystem.PathJoin(partial, StateDirectory)), atomicfile.SyncDirectoryOn(filesystem, partial)); err != nil {
			return err
		}
		return errors.Join(filesystem.Rename(partial, directory), atomicfile.SyncDirectoryOn(filesystem, dataDirectory))
	}
	e.workers.Go(func() {
		if err := writeCopy(); err != nil {
			e.stop(fmt.Errorf("copy the replicas that a forced recovery displaces: %w", errors.Join(err, filesystem.RemoveAll(partial))))
			return
		}
		e.host.runtime.Logger.Warn("kept a copy of the replicas that a forced recovery displaces", "directory", directory)
		e.post(done)
	})
}

func (e *effects) copyLog(directory string) error {
	filesystem := e.host.runtime.FS
	e.logMutex.Lock()
	defer e.logMutex.Unlock()
	for _, name := range wal.ListFileNames() {
		if err := vfs.Copy(filesystem, filesystem.PathJoin(e.host.runtime.DataDirectory, name), filesystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return nil
}
