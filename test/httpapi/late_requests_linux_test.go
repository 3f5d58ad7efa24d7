package httpapi

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// sendAndDisappear sends a request from a socket that receives nothing, as that of a client that has given up behind a failed link.
func (d *device) sendAndDisappear(method, path, body string) {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(d.gateway, "https://"), d.transport.TLSClientConfig)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { conn.NetConn().Close() })
	raw, err := conn.NetConn().(*net.TCPConn).SyscallConn()
	require.NoError(d.t, err)
	require.NoError(d.t, raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(d.t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	(&openConnection{device: d, conn: conn}).writeRequest(method, path, body)
}

func TestChangeWithoutABaseNeedsAClientThatStillWaits(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, Settings: map[string]string{"purge.enabled": "true", "gc.suspended": "true"}})
	administrator := newAdministrator(t, cluster)
	_, prefix := administrator.createNamespace()
	administrator.createFile(prefix, "contract", "corrected")
	removed, disabled := administrator.createUser(), administrator.createMember(prefix, "viewer")
	administrator.send("PATCH", "/v1/users/"+disabled.user, object{"is_disabled": true}).requireStatus(200)

	administrator.sendAndDisappear("PUT", prefix+"/members/"+removed.user, `{"role": "editor"}`)
	administrator.sendAndDisappear("PATCH", "/v1/users/"+disabled.user, `{"is_disabled": false}`)
	administrator.sendAndDisappear("POST", prefix+"/purge", `{"path": "contract", "confirm": true}`)
	administrator.sendAndDisappear("POST", "/v1/gc/resume", "")
	for range 10 { // These later requests give the earlier ones time to take effect.
		administrator.createMember(prefix, "viewer")
	}
	assert.Equal(t, 404, removed.send("GET", prefix, nil).StatusCode)
	assert.Equal(t, 401, disabled.send("GET", prefix, nil).StatusCode)
	assert.Equal(t, 200, administrator.send("GET", prefix+"/files/contract", nil).StatusCode)
	assert.Equal(t, 409, administrator.send("POST", "/v1/gc/runs", object{}).StatusCode, "garbage collection is suspended")
}
