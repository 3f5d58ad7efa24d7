package httpapi

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// sendHTTP2AndClose sends a request on a new connection, and closes it without waiting for the response.
func (d *device) sendHTTP2AndClose(method, path string, body []byte, isComplete bool) {
	config := d.transport.TLSClientConfig.Clone()
	config.NextProtos = []string{"h2"}
	connection, err := tls.Dial("tcp", strings.TrimPrefix(d.gateway, "https://"), config)
	require.NoError(d.t, err)
	defer connection.Close()
	var headers []byte
	for _, field := range [][2]string{
		{":method", method}, {":scheme", "https"}, {":authority", "localhost"}, {":path", path},
		{"authorization", "Bearer " + d.token}, {"if-none-match", "*"},
	} {
		// An HPACK literal without indexing, whose name and value are shorter than 127 bytes.
		headers = fmt.Appendf(headers, "\x00%c%s%c%s", len(field[0]), field[0], len(field[1]), field[1])
	}
	const dataType, headersType, settingsType, endStreamFlag, endHeadersFlag = 0, 1, 4, 1, 4
	frames, dataFlags := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), byte(0)
	appendFrame := func(frameType, flags, streamID byte, payload []byte) {
		frames = append(append(frames, 0, byte(len(payload)>>8), byte(len(payload)), frameType, flags, 0, 0, 0, streamID), payload...)
	}
	if isComplete {
		dataFlags = endStreamFlag
	}
	appendFrame(settingsType, 0, 0, nil)
	appendFrame(headersType, endHeadersFlag, 1, headers)
	appendFrame(dataType, dataFlags, 1, body)
	_, err = connection.Write(frames)
	require.NoError(d.t, err)
	require.NoError(d.t, connection.CloseWrite())
	_, _ = io.Copy(io.Discard, connection) // The gateway closes or resets the connection once it has read the EOF.
}

func testCompleteRequestOutlivesItsConnection(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	small, large := testcluster.GenerateContent(1, 5000), testcluster.GenerateContent(2, pageSize+5000)
	owner.sendHTTP2AndClose("PUT", prefix+"/files/truncated", small, false)

	chunked := fmt.Appendf(nil, "%x\r\n%s\r\n0\r\n\r\n", len(large), large)
	owner.sendRaw("PUT "+prefix+"/files/chunked HTTP/1.1\r\nIf-None-Match: *\r\nTransfer-Encoding: chunked", chunked).requireStatus(201)
	owner.send("GET", prefix+"/files/chunked", nil).requireContent(200, 1, large)
	owner.sendRaw("DELETE "+prefix+"/files/chunked HTTP/1.1\r\nIf-Match: \"1\"", nil).requireStatus(200)

	owner.sendHTTP2AndClose("PUT", prefix+"/files/http2", small, true)
	testcluster.WaitUntil(t, "the file is committed", func() bool { return owner.send("GET", prefix+"/files/http2", nil).StatusCode == 200 })
	owner.send("GET", prefix+"/files/http2", nil).requireContent(200, 3, small)

	owner.sendHTTP2AndClose("POST", prefix+"/commits", encodeJSON(object{"operations": []object{{"op": "mkdir", "path": "directory"}}}), true)
	revoked := owner.createUser()
	revoked.sendRaw("DELETE /v1/users/"+revoked.user+"/devices/"+revoked.id+" HTTP/1.1", nil).requireStatus(204)
	testcluster.WaitUntil(t, "the directory is committed", func() bool { return owner.send("GET", prefix, nil).requireJSON(200)["seq"] == 4.0 })
	owner.send("GET", prefix+"/files/truncated", nil).requireStatus(404)
}

func TestAbandonedGrantDoesNotUndoALaterRevocation(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	cluster.WaitUntilHealthy()
	administrator := newAdministrator(t, cluster)
	_, prefix := administrator.createNamespace()
	removed, disabled := administrator.createMember(prefix, "viewer"), administrator.createMember(prefix, "viewer")
	memberPath, userPath := prefix+"/members/"+removed.user, "/v1/users/"+disabled.user
	paused, gateway := administrator.withGateway(1), cluster.ListNodes(node.RoleGateway)[1]
	connections := []*openConnection{paused.openConnection(), paused.openConnection()}

	require.NoError(t, gateway.Pause())
	connections[0].writeRequest("PUT", memberPath, `{"role": "editor"}`)
	connections[1].writeRequest("PATCH", userPath, `{"is_disabled": false}`)
	for _, connection := range connections {
		// The gateway cannot tell this from a close, and the response shows the end of the request.
		require.NoError(t, connection.conn.NetConn().(*net.TCPConn).CloseWrite())
	}
	administrator.send("DELETE", memberPath, nil).requireStatus(204)
	administrator.send("PATCH", userPath, object{"is_disabled": true}).requireStatus(200)
	require.NoError(t, gateway.Resume())
	for _, connection := range connections {
		assert.Equal(t, 503, connection.readStatus())
	}
	removed.send("GET", prefix, nil).requireStatus(404)
	disabled.send("GET", prefix, nil).requireStatus(401)
}
