package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenderInAnotherDirectoryDoesNotSplitARecursiveDeletion(t *testing.T) {
	files := snapshot{"projects/other/0": "frame"}
	for index := range 6 {
		files[fmt.Sprint("projects/job/", index)] = fmt.Sprint("clip ", index)
	}
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(files)
	for index := range 6 {
		ana.removeEntry(fmt.Sprint("projects/job/", index))
		ana.removeEntry(fmt.Sprint("projects/other/", index))
		ana.writeFile(fmt.Sprint("projects/other/", index+1), fmt.Sprint("frame ", index))
		w.runFor(2 * time.Second)
	}
	require.Contains(t, w.readServer(), "projects/job/0")
	require.NotContains(t, w.readServer(), "projects/other/0")
}
