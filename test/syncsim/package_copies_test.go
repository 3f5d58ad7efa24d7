package syncsim

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPackageIsReplacedWholeWithoutHardLinks(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"deck.key/index": "r1", "deck.key/slides": "r1", "deck.key/media/clip": "clip"})
	mixtureCount := 0
	ben.intercept = func(operation, _ string) error {
		if files := ben.takeSnapshot("."); files["deck.key/index"] != files["deck.key/slides"] {
			mixtureCount++
		}
		return map[string]error{"link": fs.ErrPermission}[operation]
	}
	for _, data := range []string{"r2", "r3"} {
		ana.writeFiles(snapshot{"deck.key/index": data, "deck.key/slides": data})
		require.Equal(t, snapshot{"deck.key/index": data, "deck.key/slides": data, "deck.key/media/clip": "clip"}, w.requireConvergence())
	}
	require.Zero(t, mixtureCount)
}

func TestCrashWhileAPackageIsCopiedCommitsNothing(t *testing.T) {
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex += 3 {
		w, _ := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{"deck.key/index": "r1", "deck.key/clip": "clip"})
		expectedSeq, operationCount := w.getSeq()+1, 0
		hasCrashed = false
		ben.intercept = func(operation, _ string) error {
			if operationCount++; operationCount == crashIndex+1 {
				hasCrashed = true
				ben.crashClient()
			}
			return map[string]error{"link": fs.ErrPermission}[operation]
		}
		ana.writeFile("deck.key/index", "r2")
		w.runFor(10 * time.Second)
		operationCount = crashIndex + 1
		ben.restartClient()
		require.Equal(t, snapshot{"deck.key/index": "r2", "deck.key/clip": "clip"}, w.requireConvergence(), "crashIndex %d", crashIndex)
		require.Equal(t, expectedSeq, w.getSeq(), "crashIndex %d", crashIndex)
	}
}
