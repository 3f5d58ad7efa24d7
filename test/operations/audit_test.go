package operations

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startAuditFixture returns once each group has a leader of its own, with the namespace in the shard of groups[1].
func startAuditFixture(t *testing.T, metadataNodeCount int) (f *fixture, groups []api.Group) {
	t.Parallel()
	f = &fixture{t: t, Cluster: testcluster.Start(t, localcluster.Options{
		MetadataNodeCount: metadataNodeCount, VoterCount: 3, ShardCount: 1, StorageNodeCount: 3, PartitionCount: 16,
		Settings: map[string]string{"purge.enabled": "true"},
	})}
	f.namespace = f.CreateNamespace(f.Admin, "project")
	require.NoError(t, f.saveNextFile())
	f.WaitUntilHealthy()
	f.waitForCluster("the groups have distinct leaders", func(cluster api.Cluster) bool {
		groups = cluster.Groups
		return groups[0].Healthy && groups[1].Healthy && groups[0].Leader != groups[1].Leader
	})
	return f, groups
}

// blockControlWrites returns once the gateway can read the control group but not write to it, not even through a relay.
func (f *fixture) blockControlWrites() {
	const methodUpdateMap, methodExecuteUserCommand = 203, 211
	require.NoError(f.t, f.FindNode("gateway-0").SetConditions(fault.Conditions{BlockedMethods: []uint32{methodUpdateMap, methodExecuteUserCommand}}))
	testcluster.WaitUntil(f.t, "a request that only the control leader can refuse times out", func() bool {
		probeContext, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		require.Error(f.t, f.Admin.SetNodeDraining(probeContext, "absent", true))
		return probeContext.Err() != nil
	})
}

// requireAuditEvents waits for the events that follow afterSeq. Each element of expected has an action, a target and a detail.
func (f *fixture) requireAuditEvents(afterSeq int, expected ...[3]string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "the audit log has the expected number of events", func() bool {
		page, err := f.Admin.ReadAudit(f.t.Context(), uint64(afterSeq), 0)
		return err == nil && len(page.Events) >= len(expected)
	})
	var actual [][3]string
	for _, event := range runJSONCommand[[]api.AuditEvent](f, "audit")[afterSeq:] {
		require.Equal(f.t, "admin", event.User)
		actual = append(actual, [3]string{event.Action, event.Target, event.Detail})
	}
	require.Equal(f.t, expected, actual)
}

func TestActionsOfPartitionedGatewayAreAuditedAfterItsDiskIsLost(t *testing.T) {
	f, _ := startAuditFixture(t, 3)
	editor, gateway, ctx := f.CreateDevice("ana", "laptop"), f.FindNode("gateway-0"), t.Context()
	_, err := editor.ListNamespaces(ctx) // Makes the gateway cache the device.
	require.NoError(t, err)
	lastSeq := len(runJSONCommand[[]api.AuditEvent](f, "audit"))

	f.blockControlWrites()
	require.NoError(t, f.Admin.SetMember(ctx, f.namespace, "ana", api.RoleEditor))
	_, err = editor.Lock(ctx, f.namespace, "0")
	require.NoError(t, err)
	require.NoError(t, f.Admin.Unlock(ctx, f.namespace, "0", true))
	purged, err := f.Admin.Purge(ctx, f.namespace, "0")
	require.NoError(t, err)
	require.NoError(t, f.Admin.RemoveMember(ctx, f.namespace, "ana"))

	require.NoError(t, gateway.SetConditions(fault.Conditions{}))
	require.NoError(t, gateway.Wipe())
	f.StartNodes(gateway)
	namespaceID := f.namespace.String()
	f.requireAuditEvents(lastSeq,
		[3]string{"namespace.share", namespaceID, "ana as editor"},
		[3]string{"lock.break", namespaceID + ":0", "held by ana"},
		[3]string{"file.purge", namespaceID + ":0", "file ID " + purged.FileID.String()},
		[3]string{"namespace.unshare", namespaceID, "ana"},
	)
}

func TestMemberRemovalWithoutControlQuorumIsAuditedLater(t *testing.T) {
	f, groups := startAuditFixture(t, 5)
	f.CreateDevice("ana", "laptop")
	require.NoError(t, f.Admin.SetMember(t.Context(), f.namespace, "ana", api.RoleEditor))
	var events []api.AuditEvent
	testcluster.WaitUntil(t, "the audit log ends with namespace.share", func() bool {
		events = runJSONCommand[[]api.AuditEvent](f, "audit")
		return events[len(events)-1].Action == "namespace.share"
	})

	var killed []*localcluster.Node
	for _, nodeID := range groups[0].Voters {
		if !slices.Contains(groups[1].Voters, nodeID) {
			killed = append(killed, f.FindNode(nodeID))
		}
	}
	require.Len(t, killed, 2, "voters of the control group that are not voters of the shard")
	require.NoError(t, localcluster.ForEachNode(killed, (*localcluster.Node).Kill))
	f.waitForCluster("the control group has no leader", func(cluster api.Cluster) bool { return cluster.Groups[0].Leader == "" })
	require.NoError(t, f.Admin.RemoveMember(t.Context(), f.namespace, "ana"))
	require.NoError(t, f.saveNextFile())
	require.NoError(t, f.FindNode("gateway-0").Wipe())

	f.StartNodes(append(killed, f.FindNode("gateway-0"))...)
	f.requireAuditEvents(len(events), [3]string{"namespace.unshare", f.namespace.String(), "ana"})
}

func TestBackupAndForcedRecoveryAreNotAcknowledgedWithoutAuditEvent(t *testing.T) {
	f, _ := startAuditFixture(t, 3)
	tlsConfig, err := client.LoadTLSConfig(f.CAFile)
	require.NoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: testcluster.Timeout} // The SDK would retry.
	defer httpClient.CloseIdleConnections()
	f.blockControlWrites()

	for _, test := range []struct{ method, path, body, action string }{
		{http.MethodPost, "/v1/cluster/force-recover", `{"accept_data_loss": true}`, "cluster.force_recover"},
		{http.MethodGet, "/v1/cluster/backup", "", "cluster.backup"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, f.Gateways[0]+test.path, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.AdminToken)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, test.path)
		require.Contains(t, string(content), "audit event "+test.action)
	}
}
