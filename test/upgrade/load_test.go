package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// saveInterval bounds the size of the states that the test compares.
const saveInterval = 50 * time.Millisecond

// startSaves saves one file in each shard continuously. The returned function stops that, and checks that no save
// has failed, that each was applied once, and that each revision has the bytes that were sent.
func (f *fixture) startSaves() (stopAndCheck func()) {
	generateContent := func(shard int, revision api.Seq) []byte {
		return testcluster.GenerateContent(int(revision)*shardCount+shard, 2*blockSize)
	}
	ctx := f.t.Context()
	saveContext, stop := context.WithCancel(ctx)
	var writers errgroup.Group
	f.t.Cleanup(func() { _ = writers.Wait() })
	namespaces, lastRevisions := f.createNamespaces("saves"), make([]api.Seq, shardCount)
	for shard, namespace := range namespaces {
		device := f.CreateDevice(ownerName, fmt.Sprint("writer-", shard))
		writers.Go(func() error {
			for wait.Sleep(saveContext, saveInterval) == nil {
				base := lastRevisions[shard]
				f.saveMutex.RLock()
				result, err := device.WriteFile(ctx, namespace, "file", base, generateContent(shard, base+1))
				f.saveMutex.RUnlock()
				if err != nil || result.Revision != base+1 {
					return fmt.Errorf("the save after revision %d in shard %d has revision %d and error %w", base, shard, result.Revision, err)
				}
				lastRevisions[shard]++
			}
			return nil
		})
	}
	return func() {
		stop()
		require.NoError(f.t, writers.Wait())
		var readers errgroup.Group
		for shard, namespace := range namespaces {
			head, err := f.owner.GetNamespace(ctx, namespace)
			require.NoError(f.t, err)
			require.NotZero(f.t, head.Seq)
			require.Equal(f.t, lastRevisions[shard], head.Seq)
			readers.Go(func() error {
				for revision := api.Seq(1); revision <= head.Seq; revision++ {
					if content, err := f.owner.ReadFile(ctx, namespace, "file", revision); err != nil || string(content) != string(generateContent(shard, revision)) {
						return fmt.Errorf("revision %d in shard %d has other bytes than were saved; the error is %w", revision, shard, err)
					}
				}
				return nil
			})
		}
		require.NoError(f.t, readers.Wait())
		f.t.Logf("acknowledged and read back, by shard: %v", lastRevisions)
	}
}

// newPreviousCommand returns a CLI command of the previous release.
func (f *fixture) newPreviousCommand(token string, arguments ...string) *exec.Cmd {
	command := localcluster.NewChildCommand(f.t.Context(), f.previousRelease, arguments...)
	command.Env = f.NewCommand(token).Env
	return command
}

// startPreviousClients starts a sync client of the previous release. The returned function
// passes a file through it and through that release's CLI, in both directions.
func (f *fixture) startPreviousClients() (exchangeFiles func()) {
	namespace, directory := f.CreateNamespace(f.owner.Client, "synced"), f.t.TempDir()
	syncCommand := f.newPreviousCommand(f.CreateDevice(ownerName, "desktop").Token, "sync", "synced", directory)
	require.NoError(f.t, syncCommand.Start())
	f.t.Cleanup(func() { _ = syncCommand.Wait() }) // The end of the test's context kills it.
	exchangeCount := 0
	return func() {
		exchangeCount++
		sentName, receivedName, sourcePath := fmt.Sprint("sent-", exchangeCount), fmt.Sprint("received-", exchangeCount), filepath.Join(f.t.TempDir(), "source")
		require.NoError(f.t, os.WriteFile(sourcePath, []byte(receivedName), 0o600))
		for _, arguments := range [][]string{{"put", sourcePath, "synced:" + receivedName}, {"ls", "synced"}, {"conflicts"}} {
			result := testcluster.RunCommand(f.t, f.newPreviousCommand(f.owner.Token, arguments...))
			require.Zero(f.t, result.ExitCode, "%v: %s", arguments, result.Stderr)
		}
		testcluster.WaitUntil(f.t, "the previous sync client has downloaded "+receivedName, func() bool {
			content, _ := os.ReadFile(filepath.Join(directory, receivedName))
			return string(content) == receivedName
		})
		require.NoError(f.t, os.WriteFile(filepath.Join(directory, sentName), []byte(sentName), 0o600))
		testcluster.WaitUntil(f.t, "the previous sync client has uploaded "+sentName, func() bool {
			content, _ := f.owner.ReadFile(f.t.Context(), namespace, sentName, 0)
			return string(content) == sentName
		})
		require.Equal(f.t, sentName, testcluster.RunCommand(f.t, f.newPreviousCommand(f.owner.Token, "get", "synced:"+sentName, "-")).Stdout)
		require.Zero(f.t, testcluster.RunCommand(f.t, f.newPreviousCommand(f.AdminToken, "cluster", "status")).ExitCode)
	}
}
