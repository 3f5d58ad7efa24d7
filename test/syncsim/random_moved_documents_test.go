package syncsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// isDocumentPath is false for the names that the client gives to conflict copies and to recovered files.
func isDocumentPath(filePath string) bool {
	return strings.HasSuffix(filePath, ".psd") && !strings.Contains(filePath, "(")
}

// movedDocumentRun models one document, which users rename while applications keep its former path.
type movedDocumentRun struct {
	*documentRun
	loads            map[*device]bufferKey
	renameCount      int
	uncommittedKinds map[*device]string
}

func (r *movedDocumentRun) runOperation(current *device) {
	if current.engine != nil && current.engine.BuildReport().State == status.Synced {
		delete(r.uncommittedKinds, current)
	}
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(current.takeSnapshot("."))), func(filePath string) bool { return !isDocumentPath(filePath) })
	key, isLoaded := r.loads[current]
	switch {
	case len(paths) == 0:
	case !isLoaded || key.engine != current.engine || current.engine == nil || current.hasCrashed.Load() || r.drawChance(0.2):
		key = bufferKey{current.engine, pickElement(r.randomRun, paths)}
		r.loads[current], r.buffers[key] = key, current.loadFile(key.path)
		current.traceEvent("USER load %s %s", key.path, r.buffers[key])
	case r.drawChance(0.3) && r.uncommittedKinds[current] != "save": // A save that its user renames at once is a new document.
		r.renameCount++
		oldPath := pickElement(r.randomRun, paths)
		directory, _, _ := strings.Cut(oldPath, "/")
		newPath := fmt.Sprintf("%s/%d.psd", directory, r.renameCount)
		if r.drawChance(0.3) {
			oldPath, newPath = directory, fmt.Sprint("d", r.renameCount)
		}
		current.traceEvent("USER rename %s %s", oldPath, newPath)
		current.moveEntry(oldPath, newPath)
		delete(r.loads, current) // A user who renames a document opens it again.
		r.uncommittedKinds[current] = "rename"
	case r.drawChance(0.3) && r.uncommittedKinds[current] != "rename": // So is a new inode under a name that no scan has seen.
		r.saveBuffer(current, key)
		r.uncommittedKinds[current] = "save"
	}
	require.NoError(r.t, current.disk.SyncDirectory("."))
}

func TestRandomSavesOfRenamedDocumentsFormNoSilentFork(t *testing.T) {
	runSeeds(t, func(random *randomRun) {
		r := &movedDocumentRun{documentRun: newDocumentRun(random), loads: map[*device]bufferKey{}, uncommittedKinds: map[*device]string{}}
		r.userOperation, r.isUserBetweenSteps = r.runOperation, true
		r.devices[0].writeFile("d/poster.psd", r.addToken(""))
		r.runEvents()
		r.requireAllTokens(r.requireConvergence())
		if slices.ContainsFunc(r.devices, func(current *device) bool { return current.crashCount > 0 }) {
			return // The client may have crashed before it recorded a read.
		}
		var unlinkedPaths []string
		for _, file := range r.listFiles(client.Tree, client.Query{}) {
			if isDocumentPath(file.Path) && file.ConflictOf == 0 {
				unlinkedPaths = append(unlinkedPaths, file.Path)
			}
		}
		require.LessOrEqual(r.t, len(unlinkedPaths), 1, "%q continue one document without a conflict", unlinkedPaths)
	})
}
