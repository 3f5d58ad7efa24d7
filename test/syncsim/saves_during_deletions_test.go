package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnrelatedDeletionsDoNotDelayASave(t *testing.T) {
	for savedPath, deletedPath := range map[string]string{"job/catalog": "job/catalog-wal", "job/talk.key/index": "job/talk.key/media"} {
		files := snapshot{"job/catalog": "r1", "job/catalog-wal": "log", "job/talk.key/index": "r1", "job/talk.key/media/image": "image"}
		for index := range 20 {
			files[fmt.Sprint("job/photos/", index)] = fmt.Sprint(index)
		}
		w, _ := newSimulatedWorld(t, 2)
		ana, _ := w.startWithFiles(files)
		ana.removeEntry(deletedPath)
		ana.editFile(savedPath, "r2")
		for index := range 3 {
			ana.removeEntry(fmt.Sprint("job/photos/", index))
			w.runFor(2 * time.Second)
		}
		require.Equal(t, "r2", w.readServer()[savedPath], savedPath)
		require.NotContains(t, w.readServer(), deletedPath)
		require.Contains(t, w.readServer(), "job/photos/0")
	}
}
