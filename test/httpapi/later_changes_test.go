package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestEarlierRequestRespectsALaterChange(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, StorageNodeCount: 3})
	t.Run("the retry of a group's rename", func(t *testing.T) {
		administrator := newAdministrator(t, cluster)
		group := "/v1/groups/" + administrator.createGroup()
		administrator.send("PATCH", group, object{"name": "First"}, "Idempotency-Key", "first").requireStatus(200)
		administrator.send("PATCH", group, object{"name": "Second"}).requireStatus(200)
		administrator.send("PATCH", group, object{"name": "First"}, "Idempotency-Key", "first").requireStatus(200)
		administrator.send("PATCH", group, object{"name": "Third"}, "Idempotency-Key", "first").requireStatus(422)
		require.Equal(t, "Second", administrator.send("GET", group, nil).requireJSON(200)["name"])
	})
	t.Run("an upload through a link while links are disabled", func(t *testing.T) {
		administrator := newAdministrator(t, cluster)
		_, prefix := administrator.createNamespace()
		administrator.createFile(prefix, "inbox/brief.txt", "brief")
		link := administrator.send("POST", prefix+"/links", object{"path": "inbox", "upload": true}).requireJSON(201)
		conn, err := tls.Dial("tcp", strings.TrimPrefix(administrator.gateway, "https://"), administrator.transport.TLSClientConfig)
		require.NoError(t, err)
		defer conn.Close()
		visitor := &openConnection{administrator, conn, bufio.NewReader(conn)}
		_, err = fmt.Fprintf(conn, "PUT /v1/shared/%s/files/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7\r\nExpect: 100-continue\r\n\r\n", link["token"])
		require.NoError(t, err)
		require.Equal(t, 100, visitor.readStatus())
		administrator.send("PATCH", "/v1/cluster/settings", object{"sharing.max_link_lifetime": "0s"}).requireStatus(200)
		_, err = io.WriteString(conn, "content")
		require.NoError(t, err)
		require.Equal(t, 404, visitor.readStatus())
	})
}
