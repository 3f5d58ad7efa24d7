package operations

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForcedRecoveryKeepsTheRevocationsThatAGatewayHasSeen(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	stolen, disabled, valid := f.CreateDevice("alice", "laptop"), f.CreateDevice("bob", "laptop"), f.CreateDevice("alice", "desktop")
	voters := f.ListNodes(node.RoleMetadata)
	testcluster.WaitUntil(t, "the survivor has stored the gateway's address", func() bool {
		return strings.Contains(voters[0].ReadLogTail(1000), "stored the gateway addresses")
	})
	// A restart copies every commit to the node.
	require.NoError(t, voters[0].Kill())
	f.StartNodes(voters[0])
	f.WaitUntilHealthy()
	require.NoError(t, voters[0].Kill())
	f.runCommand("device", "revoke", stolen.ID, "--user", "alice")
	f.runCommand("user", "disable", "bob")
	require.NoError(t, localcluster.ForEachNode(voters[1:], (*localcluster.Node).Kill))
	require.NoError(t, voters[0].Start())
	ctx, stopRequests := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	acceptedCount := 0
	requests.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) == nil {
			if _, err := stolen.ListDevices(ctx, "alice"); err == nil {
				acceptedCount++
			}
		}
	})
	f.forceRecovery(voters[0])
	stopRequests()
	requests.Wait()
	require.Zero(t, acceptedCount, "the revoked token was accepted during the recovery")
	require.Contains(t, f.runCommand("audit"), "cluster.recover_control_group")

	for _, device := range []testcluster.Device{stolen, disabled} {
		_, err := device.ListNamespaces(t.Context())
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
	}
	_, err := valid.ListNamespaces(t.Context())
	require.NoError(t, err)
}
