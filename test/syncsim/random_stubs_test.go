package syncsim

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
)

// selectOnDemandDevices gives at least one of the first two devices an on-demand directory. A content has about 12 bytes.
func (r *randomRun) selectOnDemandDevices() {
	requiredIndex := r.random.IntN(2)
	for index, current := range r.devices {
		current.isOnDemand = index == requiredIndex || r.drawChance(0.6)
		current.budget = pickElement(r, []*stub.Budget{nil, stub.NewBudget(0), stub.NewBudget(0), stub.NewBudget(40)})
	}
}

// changeStorage pins, unpins, reads or hydrates an entry. None of these is a change to commit.
func (r *randomRun) changeStorage(current *device) {
	entryPath := pickElement(r, append(slices.Sorted(maps.Keys(current.takeSnapshot("."))), "."))
	var err error
	kind := pickElement(r, []string{"pin", "unpin", "unpin", "hydrate", "hydrate", "hydrate"})
	current.traceEvent("USER %s %q", kind, entryPath)
	if kind == "hydrate" {
		err = current.hydrateFile(entryPath)
	} else {
		err = current.engine.SetPinned(entryPath, kind == "pin")
	}
	if current.traceEvent("  %v", err); current.hasCrashed.Load() {
		current.stopClient()
	}
}

// keepFirstDeviceComplete is for a test that expects a restore of the server to lose nothing. That needs a device with the bytes.
func (r *randomRun) keepFirstDeviceComplete() {
	if r.devices[0].isOnDemand {
		r.devices[0].isOnDemand, r.devices[1].isOnDemand = false, true
	}
}

func TestRandomServerRestoreKeepsEachContentThatADriveStores(t *testing.T) {
	runOnDemandSeeds(t, func(r *randomRun) {
		r.devices, r.server.hasNoForkRecords = r.devices[:2], r.drawChance(0.3)
		ana, ben := r.devices[0], r.devices[1]
		ana.isOnDemand, ben.isOnDemand = true, true
		r.startWithFiles(snapshot{"first": "r1", "p.fcpbundle/a": "member a", "p.fcpbundle/b": "member b"})
		r.runRounds(2, ana, ben)
		commitCount := len(r.server.commits)
		for range 4 {
			r.changeStorage(pickElement(r, r.devices))
			r.runRounds(1, ana, ben)
		}
		stored := []snapshot{ana.takeStoredSnapshot(), ben.takeStoredSnapshot()}
		r.traceEvent("RESTORE %d of %d commits: %v", commitCount, len(r.server.commits), stored)
		r.restoreServer(r.server, commitCount)
		actual := r.decideLostDeletions(r.drawChance(0.5))
		requireContents(r.t, actual, stored[0])
		requireContents(r.t, actual, stored[1])
	})
}

// damageCache stops a drive and changes its backing directory, in a way that leaves no bytes worth keeping.
// Without the state of a stub, its remains cannot be told from a user's file. So only removals follow an unfinished sync.
func (r *randomRun) damageCache(current *device) {
	kind, entryPaths := "remove", slices.Sorted(maps.Keys(current.takeSnapshot(".")))
	if current.engine != nil && current.engine.BuildReport().State == status.Synced {
		kind, entryPaths = pickElement(r, []string{"remove", "truncate", "zero", "flip"}), append(entryPaths, stub.Directory, stub.Directory+"/key")
	}
	current.stopClient()
	entryPath := pickElement(r, append(entryPaths, "absent"))
	info, _ := current.disk.Stat(entryPath)
	data, _ := current.disk.FS.ReadFile(entryPath)
	parent, _ := current.disk.Stat(path.Dir(entryPath))
	// The record of a recent hydration explains any change.
	if current.stubs.GetChange(info.Identity)|current.stubs.GetChange(stub.GetLocationKey(parent.Identity, path.Base(entryPath))) != 0 {
		return
	}
	current.traceEvent("DAMAGE %s %q", kind, entryPath)
	intruder := &device{}
	intruder.disk = applicationDisk{current.disk.FS, intruder}
	switch {
	case kind == "remove" || info.Placeholder == nil:
		intruder.removeEntry(entryPath)
	case kind == "truncate":
		require.NoError(r.t, current.disk.FS.WriteFile(entryPath, data[:r.random.IntN(len(data))]))
	case kind == "zero":
		require.NoError(r.t, current.disk.FS.WriteFile(entryPath, make([]byte, len(data))))
	default:
		data[r.random.IntN(len(data))] ^= 1
		require.NoError(r.t, current.disk.FS.WriteFile(entryPath, data))
	}
	require.NoError(r.t, current.disk.SyncDirectory("."))
	current.stubs = nil
}

func TestRandomDamageToACacheCausesNoCommit(t *testing.T) {
	runOnDemandSeeds(t, func(r *randomRun) {
		ana, ben := r.devices[0], r.devices[1]
		r.writers, ben.isOnDemand, ben.budget = r.devices[:1], true, stub.NewBudget(20)
		r.userOperation = func(*device) {
			if r.drawChance(0.3) {
				r.runFor(time.Duration(r.random.IntN(3)) * time.Second)
				r.damageCache(ben)
			}
			r.runUserOperation(ana)
		}
		r.isUserBetweenSteps = true
		r.runEvents()
		expected := ana.takeSnapshot(".")
		r.requireConvergence()
		require.Equal(r.t, expected, r.readServer())
		r.server.requireCommitsOnlyBy(r.t, ana)
	})
}

func TestRandomOperationsLeaveEachDriveWithinItsBudget(t *testing.T) {
	runOnDemandSeeds(t, func(r *randomRun) {
		r.writers = r.devices
		r.runEvents()
		files := r.requireConvergence()
		for _, current := range r.devices {
			if !current.isOnDemand || current.budget == nil {
				continue
			}
			require.NoError(r.t, current.engine.SetPinned(".", true))
			r.runUntilSynced()
			require.Equal(r.t, current.takeSnapshot("."), current.takeStoredSnapshot(), "a pinned file of %s is a stub", current.name)
			require.NoError(r.t, current.engine.SetPinned(".", false))
			r.runFor(6 * time.Second)
			var storedBytes int64
			for filePath := range files {
				if info, _ := current.disk.Stat(filePath); info.Kind == localfs.KindFile {
					storedBytes += info.GetStoredSize()
				}
			}
			require.LessOrEqual(r.t, storedBytes, current.budget.GetLimitBytes(), "disk of %s", current.name)
			require.Equal(r.t, storedBytes, current.budget.GetUsedBytes())
		}
		require.Equal(r.t, files, r.requireConvergence())
	})
}
