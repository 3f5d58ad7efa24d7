package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestFullClusterHasNoTimeLeftUntilSavesAreRefused(t *testing.T) {
	f := startFixture(t, localcluster.Options{IsPlaintext: true})
	for _, full := range f.ListNodes(node.RoleStorage) {
		require.NoError(t, full.SetConditions(fault.Conditions{IsDiskFull: true}))
	}
	var exposition string
	testcluster.WaitUntil(t, "the control leader exports the alarm", func() bool {
		return slices.ContainsFunc(f.ListNodes(node.RoleMetadata), func(member *localcluster.Node) bool {
			exposition = fetchText(t, "http://"+member.MonitoringAddress+"/metrics")
			return strings.Contains(exposition, `tessera_cluster_alarms{kind="disk_full"}`) && strings.Contains(exposition, "\ntessera_cluster_writable_bytes 0\n")
		})
	})
	require.True(t, strings.Contains(exposition, "\ntessera_cluster_until_full_seconds 0\n"))
}

func TestMetadataNodeThatStartsWithAFullDiskReportsItsFaultAndIsNotReady(t *testing.T) {
	f := startFixture(t, localcluster.Options{IsPlaintext: true, MetadataNodeCount: 3})
	f.WaitUntilHealthy()
	full := f.ListNodes(node.RoleMetadata)[1]
	require.NoError(t, full.Kill())
	require.NoError(t, full.SetConditions(fault.Conditions{IsDiskFull: true}))
	require.NoError(t, full.Start())
	testcluster.WaitUntil(t, "the status has the alarm", func() bool {
		status, _ := f.Admin.GetCluster(t.Context())
		return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmReplicaFault })
	})
	testcluster.WaitUntil(t, "the node exports its fault and is not ready", func() bool {
		return !strings.Contains(fetchText(t, "http://"+full.MonitoringAddress+"/metrics"), "\ntessera_raft_alarmed_replicas 0\n") &&
			fetchText(t, "http://"+full.MonitoringAddress+"/readyz") == "not ready\n"
	})
	require.NoError(t, full.SetConditions(fault.Conditions{}))
	testcluster.WaitUntil(t, "the node is ready", func() bool { return fetchText(t, "http://"+full.MonitoringAddress+"/readyz") == "ready\n" })
}
