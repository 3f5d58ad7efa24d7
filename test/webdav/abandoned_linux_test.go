package webdav

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// testUnconfirmedClient sends requests from sockets that receive nothing, as those of a client that has given up behind a failed link.
func testUnconfirmedClient(t *testing.T, f fixture) {
	f.ana.createFile("own", "final")
	authorization := f.ana.requireStatus(200, "HEAD", "own", "").Request.Header.Get("Authorization")
	for _, request := range [][2]string{{"PUT", "own"}, {"PUT", "new"}, {"DELETE", "own"}, {"MOVE", "own"}, {"COPY", "own"}} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(f.cluster.Gateways[0], "http://"))
		require.NoError(t, err)
		defer connection.Close()
		raw, err := connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		}))
		_, err = fmt.Fprintf(connection, "%s /dav/campaign/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nDestination: /dav/campaign/new\r\nContent-Length: 0\r\n\r\n",
			request[0], request[1], authorization)
		require.NoError(t, err)
	}
	for range 10 { // These later requests give the earlier ones time to take effect.
		f.ana.requireStatus(201, "MKCOL", "barrier", "")
		f.ana.requireStatus(204, "DELETE", "barrier", "")
	}
	assert.Equal(t, contentByPath{"own": "final"}, f.ana.readFiles(""))
}
