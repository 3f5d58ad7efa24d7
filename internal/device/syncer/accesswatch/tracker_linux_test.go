package accesswatch

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

func startTracker(t *testing.T) (root string, tracker Tracker) {
	root = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "f"), []byte("r1"), 0o644))
	tracker, err := Start(root)
	require.NoError(t, err)
	t.Cleanup(tracker.Close)
	tracker.WatchDirectory(".", 1)
	return root, tracker
}

// takeContentEvents returns the kinds of the reads and writes of "f".
func takeContentEvents(tracker Tracker) (kinds []readbase.EventKind) {
	for _, event := range tracker.TakeEvents() {
		if event.Name == "f" && (event.Kind == readbase.Read || event.Kind == readbase.Written) {
			kinds = append(kinds, event.Kind)
		}
	}
	return slices.Compact(kinds)
}

func TestReadsAndWritesAreReportedInOrder(t *testing.T) {
	root, tracker := startTracker(t)
	for script, expected := range map[string][]readbase.EventKind{
		"cat f":              {readbase.Read},
		": < f":              {readbase.Read},
		"stat f; ls -l":      nil,
		"echo x >> f":        {readbase.Written},
		"echo x > f; cat f":  {readbase.Written, readbase.Read},
		"cat f > t; mv t f":  {readbase.Read, readbase.Written},
		"rm f; echo new > f": {readbase.Written},
	} {
		command := exec.Command("sh", "-ec", script)
		command.Dir = root
		require.NoError(t, command.Run())
		require.Equal(t, expected, takeContentEvents(tracker), script)
	}
}

func TestOwnReadsAreHiddenWithoutHidingOthers(t *testing.T) {
	root, tracker := startTracker(t)
	opened, err := localfs.OpenRoot(root, false)
	require.NoError(t, err)
	defer opened.Close()
	filesystem := tracker.WrapFilesystem(opened)
	file, err := filesystem.Open("f")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.ReadAt(make([]byte, 2), 0)
	require.NoError(t, err)
	filesystem.IsOpen("f", localfs.OpenForWriting)
	require.Empty(t, tracker.TakeEvents())

	_, err = os.ReadFile(filepath.Join(root, "f"))
	require.NoError(t, err)
	require.Equal(t, []readbase.EventKind{readbase.Read}, takeContentEvents(tracker))
}
