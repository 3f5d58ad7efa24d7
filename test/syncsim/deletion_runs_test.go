package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowRecursiveDeletionIsOneCommit(t *testing.T) {
	paths := []string{"job/a/1", "job/a/2", "job/talk.key/index", "job/catalog-wal", "job/b/1", "job/b/2", "job/catalog", "job/talk.key/image"}
	files := snapshot{"other/draft": "r1", "job/cut": "r1"}
	for _, path := range paths {
		files[path] = path
	}
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(files)
	ana.removeEntry("other/draft")
	for _, path := range paths {
		ana.removeEntry(path)
		ana.editFile("job/cut", path)
		w.runFor(2 * time.Second)
	}
	require.NotContains(t, w.readServer(), "other/draft")
	for _, path := range paths {
		require.Contains(t, w.readServer(), path)
	}
	seq := w.getSeq()
	ana.removeEntry("job")
	w.runFor(5 * time.Second)
	require.Equal(t, snapshot{"other": directoryMarker}, w.readServer())
	require.Equal(t, seq+1, w.getSeq())
}

func TestContinuousDeletionsAreCommitted(t *testing.T) {
	for name, test := range map[string]struct {
		hasCreations bool
		stepCount    int
	}{"rotation of files": {true, 4}, "deletions only": {false, 155}} {
		t.Run(name, func(t *testing.T) {
			files := snapshot{}
			for index := range 3 * test.stepCount {
				files[fmt.Sprint("cache/", index)] = fmt.Sprint(index)
			}
			w, _ := newSimulatedWorld(t, 2)
			ana, _ := w.startWithFiles(files)
			for index := range test.stepCount {
				if ana.removeEntry(fmt.Sprint("cache/", index)); test.hasCreations {
					ana.writeFile(fmt.Sprint("cache/new", index), "new")
				}
				w.runFor(2 * time.Second)
			}
			require.NotContains(t, w.readServer(), "cache/0")
		})
	}
}
