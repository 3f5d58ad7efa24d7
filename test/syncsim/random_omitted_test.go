package syncsim

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// forbiddenName cannot be synced by a device with Windows names.
const forbiddenName = "16:9"

// restrictDevices gives every device but the first exclusions, Windows names, or both.
func (r *randomRun) restrictDevices() {
	r.names = append(r.names, forbiddenName)
	for _, current := range r.devices[1:] {
		current.options.ExcludedPaths = pickElement(r, [][]string{nil, {"b"}, {"a/b"}, {"a/c.txt", "b/a"}})
		current.disk.VolumeTraits.HasWindowsNames = current.options.ExcludedPaths == nil || r.drawChance(0.3)
	}
}

func (r *randomRun) removeRestrictions() {
	for _, current := range r.devices {
		current.stopClient()
		current.options.ExcludedPaths, current.disk.VolumeTraits.HasWindowsNames = nil, false
		current.startClient()
	}
}

func TestRandomOperationsWithOmittedPathsLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices
		r.restrictDevices()
		r.runEvents()
		r.runFor(20 * time.Second)
		r.removeRestrictions()
		for _, data := range r.requireConvergence() {
			delete(r.retained, data)
		}
		r.excuseConflictCopyRevisions()
		require.Empty(r.t, r.retained, "contents are lost")
	})
}

func TestDevicesThatOmitPathsMirrorTheRestAndCommitNothing(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices[:1]
		r.restrictDevices()
		r.runEvents()
		r.runFor(30 * time.Second)
		expected := r.devices[0].takeSnapshot(".")
		require.Equal(r.t, expected, r.readServer())
		for _, current := range r.devices[1:] {
			rules := ignore.ParseRules(nil, current.options.ExcludedPaths)
			removeOmitted := func(files snapshot) snapshot {
				maps.DeleteFunc(files, func(entryPath, _ string) bool {
					return rules.IsIgnored(entryPath, false) || current.disk.VolumeTraits.HasWindowsNames && strings.Contains(entryPath, forbiddenName)
				})
				return files
			}
			require.Subset(r.t, current.takeSnapshot("."), removeOmitted(maps.Clone(expected)), "disk of %s: %+v", current.name, current.engine.BuildReport())
		}
		for _, commit := range r.server.commits {
			require.Equal(r.t, r.devices[0].name, commit.scope.User, "a device without a user made a commit")
		}
	})
}

func TestRandomMovesToOmittedPathsDeleteNothing(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		ana := r.devices[0]
		r.writers, ana.options.ExcludedPaths, ana.disk.VolumeTraits.HasWindowsNames = r.devices[:1], []string{"excluded"}, true
		r.runEvents()
		expected := r.requireConvergence()
		ana.intercept = func(operation, entryPath string) error { return r.injectFault(ana, operation, entryPath) }
		r.writers = nil
		hasMoved := false
		for range 100 {
			r.now = r.now.Add(time.Duration(r.random.IntN(500)) * time.Millisecond)
			switch existing := slices.Sorted(maps.Keys(ana.takeSnapshot("."))); {
			case len(existing) > 0 && r.drawChance(0.1):
				oldPath := pickElement(r, existing)
				newPath := pickElement(r, []string{oldPath + forbiddenName, "excluded/" + oldPath, path.Join(path.Dir(oldPath), "~$"+path.Base(oldPath))})
				if localfs.MakeDirectories(ana.disk, path.Dir(newPath)) == nil && ana.disk.Rename(oldPath, newPath) == nil {
					hasMoved = hasMoved || expected[oldPath] != ""
					ana.traceEvent("USER move old=%q new=%q", oldPath, newPath)
				}
			case ana.engine == nil:
				ana.startClient()
			default:
				ana.runStep()
			}
		}
		ana.intercept = nil
		ana.stopClient()
		ana.startClient()
		r.runFor(10 * time.Second)
		require.Subset(r.t, r.readServer(), expected)
		if hasMoved {
			require.Equal(r.t, status.Blocked, ana.engine.BuildReport().State)
		}
	})
}
