package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// A commit blocks its step during an outage, so the journal that follows it is newer than the scan of that step.
func TestChangeDuringACommitKeepsAnIdenticalSaveOfAnotherDevice(t *testing.T) {
	type variant struct {
		filePath string
		change   func(ana *device, filePath string)
		expected []string
	}
	editFile := func(ana *device, filePath string) { ana.writeFile(filePath, "edited") }
	removeParent := func(ana *device, _ string) { ana.removeEntry("day") }
	runVariants(t, snapshot{"cut": "r1"}, map[string]variant{
		"new file, deletion":      {"clip", (*device).removeEntry, []string{"r1", "camera"}},
		"new file, edit":          {"clip", editFile, []string{"r1", "camera", "edited"}},
		"new directory, deletion": {"day/clip", removeParent, []string{"r1", "camera"}},
		"existing file, deletion": {"cut", (*device).removeEntry, []string{"camera"}},
		"existing file, edit":     {"cut", editFile, []string{"camera", "edited"}},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ana.intercept = func(operation, _ string) error {
			if operation == "commit" && slices.ContainsFunc(ana.lastCommit.Operations, func(step api.Operation) bool { return step.Op == api.OpPut }) {
				ana.isOffline = true
				return errUnreachable
			}
			return nil
		}
		ana.editFile(current.filePath, "camera")
		w.runFor(5 * time.Second)
		require.True(t, ana.isOffline, "the put is not pending")
		ben.editFile(current.filePath, "camera")
		w.runFor(5 * time.Second)
		ana.runOnceBefore("journal", "", func() {
			current.change(ana, current.filePath)
			w.now = w.now.Add(time.Second) // The retry delay of the refused put expires during the request.
		})
		ana.isOffline = false
		ana.engine.ReportReconnection()
		files := w.requireConvergence()
		require.Equal(t, "camera", files[current.filePath])
		require.ElementsMatch(t, current.expected, slices.Collect(maps.Values(files)))
	})
}
