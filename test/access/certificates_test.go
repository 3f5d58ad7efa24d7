package access

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Numbers of RPC methods, which are part of the protocol between nodes.
const (
	methodRaftReport     rpc.Method = 102
	methodHeartbeat      rpc.Method = 200
	methodReadChanges    rpc.Method = 201
	methodControlCommand rpc.Method = 202
	methodUserCommand    rpc.Method = 211
	methodUpdateMap      rpc.Method = 203
	methodReadLocalMap   rpc.Method = 206
	methodShardQuery     rpc.Method = 301
	methodShardFeed      rpc.Method = 302
	methodRepairPing     rpc.Method = 504
	methodSweep          rpc.Method = 521
	methodBackupImport   rpc.Method = 611
	methodDescribe       rpc.Method = 701
)

type certificateFixture struct {
	*testcluster.Cluster
	authority *pki.Credentials
}

func TestCertificates(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 2})
	authority, err := pki.LoadAuthority(filepath.Dir(cluster.CAFile))
	require.NoError(t, err)
	f := certificateFixture{cluster, authority}
	t.Run("methods are authorized by role", f.testRoles)
	t.Run("a storage node gets no key and no accounts", f.testSecretsByRole)
	t.Run("a replaced HTTPS certificate is served", f.testHTTPCertificateReload)
	t.Run("a removed node is refused", f.testRemovedNode)
}

// openPool returns a pool with a certificate of nodeID. One of version 1 has an empty role.
func (f certificateFixture) openPool(t *testing.T, nodeID, role string) *rpc.Pool {
	credentials, err := f.authority.IssueNodeCredentials(nodeID, role, nil)
	require.NoError(t, err)
	pool := rpc.NewPool(rpc.PoolOptions{ClusterID: credentials.ClusterID(), TLS: credentials.NewPeerTLSConfig()})
	t.Cleanup(pool.Close)
	return pool
}

func (f certificateFixture) testRoles(t *testing.T) {
	f.WaitUntilHealthy()
	status, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	leader, storage := f.FindNode(status.Groups[0].Leader).Address, f.FindNode("storage-0").Address
	getCode := func(pool *rpc.Pool, address string, method rpc.Method, request rpc.Marshaler) rpc.Code {
		return rpc.GetCode(pool.Call(t.Context(), address, method, request, nil))
	}
	for _, roles := range [][2]string{{"gateway", "storage"}, {"", ""}} {
		gatewayPool, storagePool := f.openPool(t, "gateway-0", roles[0]), f.openPool(t, "storage-1", roles[1])
		for _, pool := range []*rpc.Pool{gatewayPool, storagePool} {
			assert.Empty(t, getCode(pool, leader, methodDescribe, nil))
			assert.Equal(t, rpc.PermissionDenied, getCode(pool, storage, methodSweep, nil))
			assert.Equal(t, rpc.PermissionDenied, getCode(pool, leader, methodRaftReport, nil))
			assert.Equal(t, rpc.PermissionDenied, getCode(pool, leader, methodBackupImport, nil))
			heartbeat := &controlpb.Heartbeat{Node: &controlpb.Node{Id: "storage-2", Role: "storage"}, Position: &controlpb.Position{}}
			assert.Equal(t, rpc.PermissionDenied, getCode(pool, leader, methodHeartbeat, heartbeat))
		}
		update := &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Settings{Settings: &controlpb.SettingsUpdate{}}}
		assert.Empty(t, getCode(gatewayPool, leader, methodUpdateMap, update))
		assert.Equal(t, rpc.PermissionDenied, getCode(storagePool, leader, methodUpdateMap, update))
		reports := &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Reports{Reports: &controlpb.ReportBatch{NodeId: "storage-2"}}}
		assert.Equal(t, rpc.PermissionDenied, getCode(storagePool, leader, methodUpdateMap, reports))
		assert.Equal(t, rpc.PermissionDenied, getCode(storagePool, leader, methodControlCommand, nil))
		assert.Equal(t, rpc.PermissionDenied, getCode(gatewayPool, leader, methodControlCommand, &controlpb.Command{MapDelta: &controlpb.MapDelta{}}))
		assert.Equal(t, rpc.PermissionDenied, getCode(gatewayPool, leader, methodUserCommand, &controlpb.Command{MapDelta: &controlpb.MapDelta{}}))
		assert.Equal(t, rpc.PermissionDenied, getCode(storagePool, leader, methodShardQuery, nil))
		assert.Empty(t, getCode(storagePool, storage, methodRepairPing, nil))
		assert.Equal(t, rpc.PermissionDenied, getCode(gatewayPool, storage, methodRepairPing, nil))
	}
	assert.NotEmpty(t, getCode(f.openPool(t, "metadata-0", ""), leader, methodRaftReport, nil), "a join token may have obtained this certificate")
	result := f.RunCLI(f.AdminToken, "gc", "run", "--grace-period", "0s")
	require.Zero(t, result.ExitCode, result.Stderr)
}

func (f certificateFixture) testSecretsByRole(t *testing.T) {
	status, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	leader, position := f.FindNode(status.Groups[0].Leader).Address, &controlpb.Position{AccountVersion: new(uint64)}
	for _, method := range []rpc.Method{methodReadChanges, methodReadLocalMap} {
		for _, caller := range [][2]string{{"storage-1", "storage"}, {"gateway-0", "gateway"}, {"storage-1", ""}, {"gateway-0", ""}} {
			var changes controlpb.Changes
			require.NoError(t, f.openPool(t, caller[0], caller[1]).Call(t.Context(), leader, method, position, &changes))
			delta := changes.MapDelta
			if delta == nil {
				encoded, err := io.ReadAll(flate.NewReader(bytes.NewReader(changes.CompressedMapDelta)))
				require.NoError(t, err)
				delta = new(controlpb.MapDelta)
				require.NoError(t, delta.UnmarshalVT(encoded))
			}
			isGateway := caller[0] == "gateway-0"
			assert.Equal(t, isGateway, len(delta.Cluster.UploadTokenKey) > 0, "key for %q", caller)
			assert.Equal(t, isGateway, changes.AccountDelta != nil, "accounts for %q", caller)
		}
		err := f.openPool(t, "unregistered", "").Call(t.Context(), leader, method, position, nil)
		assert.Equal(t, rpc.Unavailable, rpc.GetCode(err))
	}
}

func (f certificateFixture) testRemovedNode(t *testing.T) {
	pools := []*rpc.Pool{f.openPool(t, "gateway-1", "gateway"), f.openPool(t, "gateway-1", "")}
	for _, pool := range pools {
		require.NoError(t, pool.Call(t.Context(), f.FindNode("storage-0").Address, methodDescribe, nil, nil))
	}
	require.NoError(t, f.FindNode("gateway-1").Kill())
	status, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	removeGateway := sync.OnceValue(func() error { return f.Admin.RemoveNode(t.Context(), "gateway-1", false) })
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	request := &shardpb.FeedRequest{Group: 1, HistoryId: status.HistoryID}
	err = rpc.Stream(ctx, pools[0], f.FindNode(status.Groups[1].Leader).Address, methodShardFeed, request,
		func(*shardpb.FeedMessage) error { return removeGateway() })
	require.ErrorContains(t, err, "was removed", "a feed that was open must end")
	for _, pool := range pools {
		for _, nodeID := range []string{"storage-0", "metadata-0", "gateway-0"} {
			testcluster.WaitUntil(t, nodeID+" refuses the removed node", func() bool {
				err := pool.Call(t.Context(), f.FindNode(nodeID).Address, methodDescribe, nil, nil)
				return rpc.GetCode(err) == rpc.Unavailable && strings.Contains(err.Error(), "was removed")
			})
		}
	}
}

func (f certificateFixture) testHTTPCertificateReload(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("requires SIGHUP")
	}
	directory, gateway := t.TempDir(), f.FindNode("gateway-1")
	path := filepath.Join(directory, pki.SecretFileName)
	saveCertificate := func(name string) *pki.Credentials {
		credentials, err := f.authority.IssueNodeCredentials(name, "", []string{"127.0.0.1"})
		require.NoError(t, err)
		require.NoError(t, credentials.Save(directory))
		return credentials
	}
	tlsConfig := saveCertificate("first").NewPeerTLSConfig()
	getServedName := func() string {
		conn, err := tls.Dial("tcp", gateway.HTTPAddress, tlsConfig)
		require.NoError(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	hasMetric := func(line string) bool {
		response, err := http.Get("http://" + gateway.MonitoringAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return strings.Contains(string(body), "\n"+line)
	}
	require.NoError(t, gateway.Stop())
	gateway.Command = append(gateway.Command, "--http-certificate", path, "--http-key", path)
	f.StartNodes(gateway)
	require.Equal(t, "first", getServedName())
	assert.True(t, hasMetric("tessera_gateway_certificate_expiry_timestamp_seconds 2.53402300799e+11"))

	require.NoError(t, os.WriteFile(path, []byte("truncated"), 0o600))
	process, err := os.FindProcess(gateway.PID)
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.SIGHUP))
	testcluster.WaitUntil(t, "the gateway reports the invalid files", func() bool { return hasMetric("tessera_gateway_certificate_reload_failing 1") })
	require.Equal(t, "first", getServedName())

	saveCertificate("second")
	testcluster.WaitUntil(t, "the gateway serves the new certificate", func() bool { return getServedName() == "second" })
}
