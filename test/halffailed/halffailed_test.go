package halffailed

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	injector  *inject.Injector
	device    testcluster.Device
	namespace api.NamespaceID
}

func startFixture(t *testing.T) *fixture {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, MetadataNodeCount: 5, GatewayCount: 2})
	f := &fixture{Cluster: cluster, t: t, injector: &inject.Injector{Cluster: &cluster.Manifest}, device: cluster.CreateDevice("ana", "laptop")}
	f.namespace = cluster.CreateNamespace(f.device.Client, "project")
	cluster.WaitUntilHealthy()
	return f
}

func (f *fixture) applyFault(applied *inject.Fault) (undo func()) {
	require.NoError(f.t, f.injector.ApplyFault(applied))
	return func() { require.NoError(f.t, f.injector.UndoFault(applied)) }
}

// saveFile saves a new file, reads it back and returns its path.
func (f *fixture) saveFile(device *client.Client) string {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	path := rand.Text()
	_, err := device.WriteFile(ctx, f.namespace, path, 0, []byte(path))
	require.NoError(f.t, err)
	content, err := device.ReadFile(ctx, f.namespace, path, 0)
	require.NoError(f.t, err)
	require.Equal(f.t, path, string(content))
	return path
}

func (f *fixture) waitForStatus(description string, isMet func(api.Cluster) bool) {
	testcluster.WaitUntil(f.t, description, func() bool {
		status, err := f.Admin.GetCluster(f.t.Context())
		return err == nil && !status.IsStale && isMet(status)
	})
}

func (f *fixture) findControlLeader() (leader *localcluster.Node) {
	f.waitForStatus("the control group has a leader", func(status api.Cluster) bool {
		index := slices.IndexFunc(f.Nodes, func(member *localcluster.Node) bool { return member.ID == status.Groups[0].Leader })
		leader = f.Nodes[max(index, 0)]
		return index >= 0
	})
	return leader
}

func hasAlarm(status api.Cluster, member *localcluster.Node) bool {
	return !status.Healthy && slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool {
		return alarm.Kind == api.AlarmSlowNode && strings.HasPrefix(alarm.Message, member.ID+" ")
	})
}

func (f *fixture) isReady(member *localcluster.Node) bool {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+member.MonitoringAddress+"/readyz", nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestLeadershipLeavesAHalfFailedNodeAndAnAlarmNamesIt(t *testing.T) {
	for name, applied := range map[string]*inject.Fault{
		"cut off from gateways": {Action: workload.Partition, PeerRole: node.RoleGateway},
		"slow link":             {Action: workload.SlowLink, Link: fault.LinkConditions{Delay: 800 * time.Millisecond}},
		"slow disk":             {Action: workload.SlowDisk, SyncDelay: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			victim := f.findControlLeader()
			applied.Nodes = []*localcluster.Node{victim}
			undo := f.applyFault(applied)
			f.waitForStatus("an alarm names the node, which leads no group", func(status api.Cluster) bool {
				f.saveFile(f.device.Client)
				return hasAlarm(status, victim) && !slices.ContainsFunc(status.Groups, func(group api.Group) bool {
					return group.Leader == victim.ID || group.Leader == ""
				})
			})
			undo()
			f.WaitUntilHealthy()
		})
	}
}

func TestGatewayThatIsCutOffFromTheLeadersSavesAndRevokes(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	isolated, other := f.Connect(f.device.Token, f.Gateways[0]), f.Connect(f.AdminToken, f.Gateways[1])
	f.saveFile(isolated)
	status, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	var leaderAddresses []string
	for _, member := range f.Nodes {
		if slices.ContainsFunc(status.Groups, func(group api.Group) bool { return group.Leader == member.ID }) {
			leaderAddresses = append(leaderAddresses, member.Address)
		}
	}
	gateway := f.ListNodes(node.RoleGateway)[0]
	require.NoError(t, gateway.SetConditions(fault.Conditions{BlockedAddresses: leaderAddresses}))
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		f.saveFile(isolated)
	}
	administrator := f.Connect(f.AdminToken, f.Gateways[0])
	_, err = administrator.CreateUser(t.Context(), "ben")
	require.NoError(t, err, "a write of the control group is forwarded")
	require.NoError(t, other.RevokeDevice(t.Context(), "ana", f.device.ID))
	time.Sleep(5 * time.Second) // the revocation bound
	_, err = isolated.WriteFile(t.Context(), f.namespace, "revoked", 0, nil)
	require.Equal(t, api.CodeUnauthenticated, api.GetCode(err), err)
}

func TestGatewaysStayReadyThroughAnOutageThatTheyShare(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.NoError(t, localcluster.ForEachNode(f.ListNodes(node.RoleMetadata), (*localcluster.Node).Kill))
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		require.True(t, slices.ContainsFunc(f.ListNodes(node.RoleGateway), f.isReady))
	}
}

func TestGatewayStopsBeingReadyOnlyIfOthersReachStorage(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	gateways, path := f.ListNodes(node.RoleGateway), f.saveFile(f.Connect(f.device.Token, f.Gateways[1]))
	f.applyFault(&inject.Fault{Action: workload.Partition, PeerRole: node.RoleStorage, Nodes: gateways[:1]})
	testcluster.WaitUntil(t, "only the other gateway is ready", func() bool { return !f.isReady(gateways[0]) && f.isReady(gateways[1]) })
	for range 4 { // A client may start at either gateway.
		device := f.Connect(f.device.Token)
		content, err := device.ReadFile(t.Context(), f.namespace, path, 0)
		require.NoError(t, err)
		require.Equal(t, path, string(content))
		f.saveFile(device)
	}
	f.waitForStatus("an alarm names the gateway", func(status api.Cluster) bool { return hasAlarm(status, gateways[0]) })

	f.applyFault(&inject.Fault{Action: workload.Partition, PeerRole: node.RoleStorage, Nodes: gateways[1:]})
	testcluster.WaitUntil(t, "both gateways are ready", func() bool { return f.isReady(gateways[0]) && f.isReady(gateways[1]) })
}
