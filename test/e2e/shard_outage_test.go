package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestNamesResolveWhileAnotherShardHasNoQuorum(t *testing.T) {
	f := startFixture(t, testcluster.ShardOutageOptions)
	outage := f.PlanShardOutage()
	bob, mallory := f.CreateDevice("bob", "laptop"), f.CreateDevice("mallory", "laptop")
	availableName := f.CreateNamespaceInShard(f.Admin, "available", outage.AvailableShard, "bob")
	unavailableName := f.CreateNamespaceInShard(f.Admin, "unavailable", outage.UnavailableShard, "bob")
	used, err := bob.ResolveNamespace(t.Context(), unavailableName)
	require.NoError(t, err)
	_, err = bob.WriteFile(t.Context(), used.ID, "notes", 0, nil)
	require.NoError(t, err)
	for {
		if id := f.CreateNamespace(mallory.Client, unavailableName); int(uint64(id)%uint64(testcluster.ShardOutageOptions.ShardCount)) == outage.AvailableShard {
			require.NoError(t, mallory.SetMember(t.Context(), id, "bob", "editor"))
			break
		}
	}
	// Later entries tell the surviving follower that the membership is committed.
	for index := range 20 {
		f.runAsAdmin(0, "share", unavailableName, "bob", "--role", []string{"viewer", "editor"}[index%2])
	}
	f.WaitUntilHealthy()
	require.NoError(t, localcluster.ForEachNode(outage.Nodes, (*localcluster.Node).Kill))

	f.runAsAdmin(0, "ls", availableName+":")
	f.runAs(bob.Token, 0, "ls", availableName+":")
	require.Contains(t, f.runAs(bob.Token, 1, "namespace", "list"), unavailableName+" (unavailable)")
	list, err := bob.ListAvailableNamespaces(t.Context())
	require.NoError(t, err)
	_, err = list.SelectByName(unavailableName)
	require.ErrorContains(t, err, "no quorum", "the name must not select the later namespace of the other user")

	t.Run("namespaces are created in the other shards", func(t *testing.T) {
		var creations errgroup.Group
		for index := range 24 {
			creations.Go(func() error { _, err := bob.CreateNamespace(t.Context(), fmt.Sprint("new-", index)); return err })
		}
		require.NoError(t, creations.Wait())
	})
}
