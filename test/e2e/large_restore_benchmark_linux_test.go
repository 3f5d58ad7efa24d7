package e2e

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var (
	restoredFileCount = flag.Int("restored-files", 3_000_000, "files of the tree that BenchmarkLargeRestore restores")
	restoreExecutable = flag.String("restore-executable", "", "tessera binary that runs the restores of BenchmarkLargeRestore (default: built from this checkout)")
)

// BenchmarkLargeRestore prints the time to the first commit, the total time and the peak memory of `tessera restore`.
func BenchmarkLargeRestore(b *testing.B) {
	tree := newLargeTree(b, localcluster.Options{Executable: testcluster.BuildReleaseCommand(b, "tessera"), StorageNodeCount: 3}, *restoredFileCount)
	if *restoreExecutable != "" {
		tree.Executable = *restoreExecutable
	}
	for _, flags := range [][]string{nil, {"--revision", fmt.Sprint(tree.pastSeq)}} {
		tree.deleteEntry("job")
		command := tree.NewCommand(tree.AdminToken, append([]string{"restore", "films:job"}, flags...)...)
		startTime := time.Now()
		require.NoError(b, command.Start())
		testcluster.WaitUntil(b, "the first commit", func() bool {
			_, err := tree.Admin.Stat(b.Context(), tree.namespace, client.Query{Path: "job"})
			return err == nil
		})
		firstCommitDelay := time.Since(startTime)
		require.NoError(b, command.Wait())
		fmt.Printf("restore %v: first commit after %.1f s, all after %.1f s, %d MiB\n", flags, firstCommitDelay.Seconds(), time.Since(startTime).Seconds(),
			command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	}
}
