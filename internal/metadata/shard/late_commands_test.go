package shard_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestOnlyARecordedRefusalFollowsAnAttemptWithAnUnknownOutcome(t *testing.T) {
	viewer := shard.Scope{Namespace: owner.Namespace, User: "vera", Device: "laptop"}
	for _, testCase := range []struct {
		scope shard.Scope
		// expectedCode is empty for an unknown outcome.
		expectedCode api.Code
	}{{viewer, ""}, {owner, api.CodeConflict}} {
		runInCluster(t, func(t *testing.T, cluster *testCluster) {
			client, ctx := cluster.newRelayingClient("gateway"), t.Context()
			require.NoError(t, client.SetMember(ctx, owner, viewer.User, api.RoleViewer))
			_, err := createFile(ctx, client, "file")
			require.NoError(t, err)
			time.Sleep(5 * time.Second) // The prober measures the links.
			cluster.network.SetBlocked("gateway", cluster.findLeader(), true)
			_, err = client.Commit(ctx, testCase.scope, shard.Commit{Operations: []api.Operation{{Op: api.OpPut, Path: "file"}}})
			require.Equal(t, testCase.expectedCode, api.GetCode(err), err)
			require.Equal(t, testCase.expectedCode == "", rpc.IsUnavailable(err), err)
		})
	}
}

func TestDelayedCommandIsAppliedOnlyIfItsSenderStillWaits(t *testing.T) {
	const delay = 3500 * time.Millisecond
	for _, timeout := range []time.Duration{time.Second, time.Minute} {
		runInCluster(t, func(t *testing.T, cluster *testCluster) {
			client := cluster.newClient("gateway")
			_, err := createFile(t.Context(), client, "first")
			require.NoError(t, err)
			cluster.setPartitioned("gateway", true, cluster.addresses...)
			time.AfterFunc(delay, func() { cluster.setPartitioned("gateway", false, cluster.addresses...) })
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, commitError := createFile(ctx, client, "delayed")
			time.Sleep(time.Minute)
			_, statError := cluster.newClient("reader").StatFile(t.Context(), owner, shard.Selector{Path: "delayed"})
			require.Equal(t, timeout > delay, commitError == nil, commitError)
			require.Equal(t, timeout > delay, statError == nil, statError)
		})
	}
}
