package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// maxRevocationDelay is the bound of docs/operators/guarantees.md. A test lets it
// elapse and then asserts once, because polling would accept a longer delay.
const maxRevocationDelay = 5 * time.Second

// openConnection is an idle connection on which the gateway has already accepted the device.
type openConnection struct {
	device *device
	conn   *tls.Conn
	reader *bufio.Reader
}

func (d *device) openConnection() *openConnection {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(d.gateway, "https://"), d.transport.TLSClientConfig)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { conn.Close() })
	require.NoError(d.t, conn.SetDeadline(time.Now().Add(testcluster.Timeout)))
	opened := &openConnection{d, conn, bufio.NewReader(conn)}
	opened.writeRequest("GET", "/v1/me", "")
	require.Equal(d.t, 200, opened.readStatus())
	return opened
}

func (c *openConnection) writeRequest(method, path, body string) {
	condition := ""
	if strings.Contains(path, "/files/") && method == "PUT" {
		condition = "If-None-Match: *\r\n"
	}
	_, err := fmt.Fprintf(c.conn, "%s %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s",
		method, path, c.device.token, condition, len(body), body)
	require.NoError(c.device.t, err)
}

func (c *openConnection) readStatus() int {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.device.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c.device.t, err)
	return response.StatusCode
}

func TestResumedGatewayRefusesWhatWasRevokedDuringItsPause(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"purge.enabled": "true"}})
	cluster.WaitUntilHealthy()
	administrator := newAdministrator(t, cluster)
	id, prefix := administrator.createNamespace()
	administrator.createFile(prefix, "secret", "x")
	createAdministrator := func() *device {
		created := administrator.createMember(prefix, "owner").withGateway(1)
		administrator.send("PATCH", "/v1/users/"+created.user, object{"is_administrator": true}).requireStatus(200)
		return created
	}
	revoked, disabled, demoted, unaffected := createAdministrator(), createAdministrator(), createAdministrator(), createAdministrator()
	deviceRequests := [][3]string{
		{"GET", "/v1/me"}, {"GET", prefix + "/files/secret"}, {"PUT", prefix + "/files/new", "x"},
		{"PUT", prefix + "/members/admin", `{"role": "viewer"}`},
	}
	administratorRequests := [][3]string{
		{"POST", prefix + "/purge", `{"path": "secret", "confirm": true}`}, {"PATCH", "/v1/cluster/settings", `{"gc.trash_period": "1s"}`},
		{"GET", "/v1/cluster/backup"}, {"GET", "/v1/cluster"}, {"POST", "/v1/users/admin/devices", `{"name": "successor"}`},
		{"POST", "/v1/cluster/force-recover", `{"accept_data_loss": true}`},
	}
	type probe struct {
		*openConnection
		request        [3]string
		expectedStatus int
	}
	var probes []probe
	addProbes := func(caller *device, expectedStatus int, requests ...[3]string) {
		for _, request := range requests {
			probes = append(probes, probe{caller.openConnection(), request, expectedStatus})
		}
	}
	addProbes(revoked, 401, slices.Concat(deviceRequests, administratorRequests)...)
	addProbes(disabled, 401, slices.Concat(deviceRequests, administratorRequests)...)
	addProbes(demoted, 403, administratorRequests...)
	addProbes(unaffected, 200, deviceRequests[:2]...)
	stream := revoked.openWatch(map[string]int{id: 1})

	gateway := cluster.ListNodes(node.RoleGateway)[1]
	require.NoError(t, gateway.Pause())
	administrator.createUser() // The reply to the gateway's last heartbeat carries this change, and so none of the next three.
	administrator.revokeDevice(revoked).requireStatus(204)
	administrator.send("PATCH", "/v1/users/"+disabled.user, object{"is_disabled": true}).requireStatus(200)
	administrator.send("PATCH", "/v1/users/"+demoted.user, object{"is_administrator": false}).requireStatus(200)
	time.Sleep(maxRevocationDelay)
	administrator.createFile(prefix, "after the revocation", "x")
	for _, probe := range probes {
		probe.writeRequest(probe.request[0], probe.request[1], probe.request[2])
	}
	require.NoError(t, gateway.Resume())
	for _, probe := range probes {
		assert.Equal(t, probe.expectedStatus, probe.readStatus(), "%s: %v", probe.device.user, probe.request)
	}
	require.Equal(t, "error", stream.readUntil(t, func(received event) bool { return received.name != "heartbeat" }).name)
}

func TestOnlyOrdinaryRequestsSurviveAnOutageOfTheControlGroup(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 1, DomainCount: 3})
	cluster.WaitUntilHealthy()
	status, err := cluster.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	administrator := newAdministrator(t, cluster)
	_, prefix := administrator.createNamespace()
	editor := administrator.createMember(prefix, "editor")
	editor.createFile(prefix, "before", "x")

	for _, nodeID := range status.Groups[0].Voters {
		require.NoError(t, cluster.FindNode(nodeID).Kill())
	}
	time.Sleep(maxRevocationDelay)
	editor.createFile(prefix, "during the outage", "x")
	administrator.send("GET", "/v1/cluster", nil).requireStatus(200)
	administrator.send("PUT", prefix+"/members/"+editor.user, object{"role": "owner"}).requireProblem(503, "unavailable")

	// The gateway can no longer learn of an acknowledged revocation.
	for _, nodeID := range status.Groups[1].Voters[:2] {
		require.NoError(t, cluster.FindNode(nodeID).Kill())
	}
	time.Sleep(maxRevocationDelay)
	editor.send("GET", "/v1/me", nil).requireProblem(503, "unavailable")
	administrator.send("GET", "/v1/cluster", nil).requireStatus(200)
}
