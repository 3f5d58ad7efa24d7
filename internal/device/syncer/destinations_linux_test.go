package syncer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// newUnsentDirectory returns a stopped directory of another namespace, of whose files the server has none.
func newUnsentDirectory(t *testing.T) *otherDirectory {
	rootPath, isFalse := t.TempDir(), func() bool { return false }
	root, err := localfs.OpenRootForReading(rootPath)
	require.NoError(t, err)
	t.Cleanup(func() { root.Close() })
	return &otherDirectory{
		Binding: Binding{Namespace: 2}, path: rootPath, root: root, filesystem: root, isRunning: isFalse, isSynced: isFalse,
		loadRules: func() ignore.Rules { return ignore.Rules{} }, listings: map[string]map[string]api.FileState{}, listingError: os.ErrDeadlineExceeded,
	}
}

// describeDepartures returns count deleted files of 5 bytes called name, which were present at presenceTime.
func describeDepartures(name string, count int, presenceTime int64) (departures []scanner.Departure) {
	trees := tree.New()
	source := scanner.New(nil, trees)
	source.GetPresenceTime = func() int64 { return presenceTime }
	for index := range count {
		node := trees.AddNode(localfs.KindFile)
		node.Fingerprint.Identity = uint64(index + 1)
		entry := &tree.Entry{Location: tree.Location{Parent: trees.Root(), Name: fmt.Sprint(index)}, Content: tree.Content{Size: 5}}
		trees.SetEntries(node, nil, entry, entry)
		departure := source.DescribeDeparture(node)
		departure.Name, departure.IsUserData = name, true
		departures = append(departures, departure)
	}
	return departures
}

func searchForDepartures(t *testing.T, other *otherDirectory, departures []scanner.Departure) map[uint64]holds.Destination {
	search := &destinationSearch{destinations: map[uint64]holds.Destination{}, arrivals: map[uint64]arrival{}}
	search.indexDepartures(t.Context(), nil, other.path, departures)
	search.searchDirectory(t.Context(), other)
	return search.destinations
}

// It is the regression test of X584.
func TestFileThatWasEditedInPlaceIsNoDestination(t *testing.T) {
	other := newUnsentDirectory(t)
	filePath := filepath.Join(other.path, "notes")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	created, err := other.filesystem.Stat("notes")
	require.NoError(t, err)
	if created.HasWeakIdentity {
		t.Skip("the volume of the temporary directory has no precise birth time")
	}
	presenceTime := created.ChangeTime + 1
	countDestinations := func(content string, presenceTime int64) int {
		require.Eventually(t, func() bool {
			writeErr := os.WriteFile(filePath, []byte(content), 0o600)
			info, err := other.filesystem.Stat("notes")
			return writeErr == nil && err == nil && info.ChangeTime > presenceTime
		}, time.Minute, time.Millisecond)
		return len(searchForDepartures(t, other, describeDepartures("notes", 1, presenceTime)))
	}
	require.Zero(t, countDestinations("an edit", presenceTime))
	require.Equal(t, 1, countDestinations("12345", presenceTime), "a copy in place has the size of its source")
	require.Equal(t, 1, countDestinations("an edit", presenceTime-int64(time.Minute)), "a new inode may be a save after a move")
}

// It is the regression test of X588.
func TestSearchForFilesWithOneNameIsLinear(t *testing.T) {
	countAllocations := func(fileCount int) float64 {
		other, departures := newUnsentDirectory(t), describeDepartures("index.js", fileCount, 0)
		for index := range fileCount {
			directory := filepath.Join(other.path, fmt.Sprint(index))
			require.NoError(t, os.Mkdir(directory, 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "index.js"), nil, 0o600))
		}
		return testing.AllocsPerRun(1, func() { require.Len(t, searchForDepartures(t, other, departures), fileCount) })
	}
	require.Less(t, countAllocations(200), 20*countAllocations(20))
}
