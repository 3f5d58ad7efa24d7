// Package resharding_test splits and balances the shards of a multi-process cluster.
package resharding_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func generateContent(namespace api.NamespaceID, revision api.Seq) []byte {
	return fmt.Append(nil, namespace, " ", revision)
}

func repeatUntilDone(ctx context.Context, tasks *errgroup.Group, step func() error) {
	tasks.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = step()
		}
		return err
	})
}

func TestSplitsUnderLoadLoseNoSaveDeliveryOrBlock(t *testing.T) {
	const namespaceCount = 4
	c, ctx := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, GatewayCount: 2, PartitionCount: 8, Settings: map[string]string{
		"gc.grace_period": "0s", "gc.trash_period": "0s",
	}}), t.Context()
	alice, bob := c.CreateDevice("alice", "laptop"), c.CreateDevice("bob", "laptop")
	var namespaces []api.NamespaceID
	var cursors []api.Cursor
	for index := range namespaceCount {
		namespaces = append(namespaces, c.CreateNamespace(alice.Client, fmt.Sprint("project-", index), "bob"))
		cursors = append(cursors, api.Cursor{Namespace: namespaces[index]})
	}
	var savedSeqs, deliveredSeqs [namespaceCount]atomic.Uint64
	var watcher, load errgroup.Group
	watchContext, stopWatch := context.WithCancel(ctx)
	defer stopWatch()
	watcher.Go(func() error {
		return bob.Watch(watchContext, cursors, client.WatchHandler{OnEntries: func(event api.WatchEvent) error {
			last := event.Entries[len(event.Entries)-1]
			deliveredSeqs[slices.Index(namespaces, event.Namespace)].Store(uint64(last.Seq))
			return nil
		}})
	})
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	for index, namespace := range namespaces {
		repeatUntilDone(loadContext, &load, func() error {
			base := api.Seq(savedSeqs[index].Load())
			result, err := alice.WriteFile(ctx, namespace, "file", base, generateContent(namespace, base+1))
			savedSeqs[index].Store(uint64(result.Revision))
			return err
		})
	}
	repeatUntilDone(loadContext, &load, func() error {
		_, err := c.Admin.RunGC(ctx, api.GCRequest{})
		return err
	})
	repeatUntilDone(loadContext, &load, func() error {
		listed, err := bob.ListNamespaces(ctx)
		if err == nil && len(listed) != namespaceCount+1 {
			return fmt.Errorf("the list has %d namespaces, expected %d", len(listed), namespaceCount+1)
		}
		return err
	})

	for index, namespace := range namespaces[:namespaceCount-1] {
		for range 2 { // The repetition changes nothing.
			var result api.SplitResult
			output := c.RunCLI(c.AdminToken, "cluster", "split", namespace.String(), "--json")
			require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result), output.Stderr)
			require.Equal(t, api.SplitResult{Namespace: namespace, Group: 2 + index, ParentGroup: 1}, result)
		}
		savedSeq := savedSeqs[index].Load()
		testcluster.WaitUntil(t, "a save in the child is delivered", func() bool { return deliveredSeqs[index].Load() > savedSeq+1 })
	}
	stopLoad()
	require.NoError(t, load.Wait())
	report, err := c.Admin.RunFsck(ctx, api.FsckRequest{})
	require.NoError(t, err)
	require.False(t, report.Damaged)
	revisionCount := uint64(0)
	for index, namespace := range namespaces {
		testcluster.WaitUntil(t, "every save is delivered", func() bool { return deliveredSeqs[index].Load() == savedSeqs[index].Load() })
		content, err := bob.ReadFile(ctx, namespace, "file", 1)
		require.NoError(t, err)
		require.Equal(t, generateContent(namespace, 1), content)
		revisionCount += savedSeqs[index].Load()
	}
	require.Equal(t, revisionCount, report.CheckedBlocks)

	require.NoError(t, alice.RemoveMember(ctx, namespaces[0], "bob"))
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(watcher.Wait()), "the child's feed reports removals")
	require.Contains(t, c.RunCLI(c.AdminToken, "cluster", "status").Stdout, fmt.Sprint(namespaces[0], " from group 1"))
}

func TestInvalidSplitRequestsCreateNoGroup(t *testing.T) {
	c := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3})
	alice := c.CreateDevice("alice", "laptop")
	namespace := c.CreateNamespace(alice.Client, "project")
	require.Contains(t, c.RunCLI(alice.Token, "cluster", "split", "project").Stderr, "not an administrator")
	require.Equal(t, 1, c.RunCLI(c.AdminToken, "cluster", "split", "absent").ExitCode)
	_, err := c.Admin.SplitShard(t.Context(), namespace+1)
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
	_, err = c.Admin.SplitShard(t.Context(), 0)
	require.Equal(t, api.CodeInvalidRequest, api.GetCode(err))
	status, err := c.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Groups, 2)
}
