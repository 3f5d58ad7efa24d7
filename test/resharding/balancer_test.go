package resharding_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestBalancerSplitsAShardAboveTheSizeLimit(t *testing.T) {
	// Each namespace has an estimated 30 kB, so any two halves are below the limit.
	const namespaceCount, fileCount, maxShardBytes = 8, 100, 200_000
	c := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, Settings: map[string]string{
		"balancer.period": "5s", "balancer.max_shard_size": fmt.Sprint(maxShardBytes),
	}})
	alice := c.CreateDevice("alice", "laptop")
	var commit client.Commit
	for index := range fileCount {
		commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, Path: fmt.Sprint("file-", index)})
	}
	var namespaces []api.NamespaceID
	for index := range namespaceCount {
		namespaces = append(namespaces, c.CreateNamespace(alice.Client, fmt.Sprint("project-", index)))
		_, err := alice.Commit(t.Context(), namespaces[index], commit)
		require.NoError(t, err)
	}
	testcluster.WaitUntil(t, "the shard has split, and each part is below the limit", func() bool {
		status, err := c.Admin.GetCluster(t.Context())
		return err == nil && len(status.Groups) > 2 && !slices.ContainsFunc(status.Groups[1:], func(group api.Group) bool {
			return group.Load == nil || group.Load.Bytes == 0 || group.Load.Bytes > maxShardBytes
		})
	})
	for _, namespace := range namespaces {
		_, err := alice.WriteFile(t.Context(), namespace, "file-0", 1, []byte("edited"))
		require.NoError(t, err)
	}
	require.Contains(t, c.RunCLI(c.AdminToken, "audit").Stdout, "split_by_size")
}
