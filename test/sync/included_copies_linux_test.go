package sync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestIncludedPathStaysIncludedWhenItsConflictCopyIsKept(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	for name, script := range map[string]string{"conflict name": "true", "renamed copy": "mv talk\\ *.key mine.key"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster)
			ana.syncScript("mkdir -p talk.key/media; echo r1 > talk.key/index; echo r1 > talk.key/media/clip")
			ben.syncOnce(0, "--exclude", "talk.key/media", "--exclude", "other/media")
			ana.syncScript("echo ana > talk.key/index")
			ben.runShell("echo ben > talk.key/index")
			ben.syncOnce(3)
			ben.syncScript(script)
			ben.runCLI(0, "select", ben.root, "--include", "talk.key/media")
			conflicts, err := ben.ListConflicts(t.Context(), ben.namespace)
			require.NoError(t, err)
			ben.runCLI(0, "resolve", ben.namespace.String()+":"+conflicts[0].Copy.Path, "--keep", "copy")
			ben.syncOnce(0)
			require.Equal(t, []string{"other/media"}, ben.getStatus().ExcludedPaths)
			ben.syncScript("echo r2 > talk.key/media/take")
			ana.syncOnce(0)
			require.Equal(t, "ben\nr1\nr2\n", ana.runShell("cat talk.key/index talk.key/media/clip talk.key/media/take"))
		})
	}
}
