package httpapi

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// accessCheckInterval is the documented period at which a transfer in progress is authorized again.
// The gateway checks on the first write after it, so a test lets exactly this time elapse and then continues the transfer.
const accessCheckInterval = 2 * time.Second

func TestUploadInProgressIsNotCommittedAfterRevocation(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	editor := owner.createMember(prefix, "editor")
	editor.transport.ExpectContinueTimeout = testcluster.Timeout
	body, bodyWriter := io.Pipe()
	replies := make(chan reply, 1)
	go func() {
		received, _ := editor.trySend("PUT", prefix+"/files/late", body, "If-None-Match", "*", "Expect", "100-continue")
		replies <- received
	}()
	_, err := io.WriteString(bodyWriter, "content") // Returns after "100 Continue", so the request is authenticated.
	require.NoError(t, err)

	owner.send("DELETE", "/v1/users/"+editor.user+"/devices/"+editor.id, nil).requireStatus(204)
	time.Sleep(accessCheckInterval)
	require.NoError(t, bodyWriter.Close())
	received := <-replies
	require.NotNil(t, received.Response)
	received.requireProblem(401, "unauthenticated")
	owner.requireHeadSeq(prefix, 0)
}

func TestDownloadInProgressEndsWhenAccessIsRevoked(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "video", make([]byte, 60<<20)) // One page, and larger than the socket buffers.
	revoked, removed := owner.createMember(prefix, "viewer"), owner.createMember(prefix, "viewer")
	revokedLink := owner.send("POST", prefix+"/links", object{"path": "video"}).requireJSON(201)
	validLink := owner.send("POST", prefix+"/links", object{"path": "video"}).requireJSON(201)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	startDownload := func(reader *device, path string) io.Reader {
		response, err := reader.startRequest(ctx, "GET", path, nil)
		require.NoError(t, err)
		require.Equal(t, 200, response.StatusCode)
		return response.Body
	}
	startLinkDownload := func(link object) io.Reader {
		return startDownload(owner.withToken(""), "/v1/shared/"+link["token"].(string)+"/content")
	}
	file := prefix + "/files/video"
	authorized := []io.Reader{startDownload(owner, file), startLinkDownload(validLink)}
	unauthorized := map[string]io.Reader{
		"device": startDownload(revoked, file), "member": startDownload(removed, file), "link": startLinkDownload(revokedLink),
	}

	owner.send("DELETE", "/v1/users/"+revoked.user+"/devices/"+revoked.id, nil).requireStatus(204)
	owner.send("DELETE", prefix+"/members/"+removed.user, nil).requireStatus(204)
	owner.send("DELETE", prefix+"/links/"+revokedLink["id"].(string), nil).requireStatus(204)
	time.Sleep(accessCheckInterval)
	for name, body := range unauthorized {
		_, err := io.Copy(io.Discard, body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, name)
	}
	for _, body := range authorized {
		_, err := io.Copy(io.Discard, body)
		require.NoError(t, err)
	}
}

func TestETagOfAnotherFileWithTheSameRevisionDoesNotMatch(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	former, current := []byte("former"), []byte("CURRENT")
	owner.commit(prefix,
		newPut("final/art/poster", owner.uploadBlock(prefix, former)),
		newPut("draft/art/poster", owner.uploadBlock(prefix, current)),
		newPut("draft/art/unique", owner.uploadBlock(prefix, current)),
	).requireStatus(200)
	link := owner.send("POST", prefix+"/links", object{"path": ""}).requireJSON(201)
	directories := []string{prefix + "/files/final/art/", "/v1/shared/" + link["token"].(string) + "/content?path=final/art/"}
	for _, directory := range directories {
		owner.send("GET", directory+"poster", nil, "If-None-Match", `"1"`).requireStatus(304)
	}

	owner.commit(prefix,
		object{"op": "move", "path": "final", "destination": "old", "base_revision": 1},
		object{"op": "move", "path": "draft", "destination": "final", "base_revision": 1},
	).requireStatus(200)
	for directory, revision := range map[string]int{directories[0]: 2, directories[1]: 1} {
		owner.send("GET", directory+"poster", nil, "If-None-Match", `"1"`).requireContent(200, revision, current)
		owner.send("GET", directory+"poster", nil, "Range", "bytes=3-", "If-Range", `"1"`).requireContent(200, revision, current)
		owner.send("GET", directory+"unique", nil, "Range", "bytes=3-", "If-Range", `"1"`).requireContent(206, 1, current[3:])
	}
	owner.send("GET", directories[1]+"poster", nil, "Range", "bytes=3-", "If-Match", `"1"`).requireContent(200, 1, current)
	pinned := owner.send("GET", directories[0]+"poster?revision=2", nil, "Range", "bytes=3-", "If-Range", `"1"`)
	pinned.requireContent(206, 1, current[3:])
	require.Equal(t, "no-store", pinned.Header.Get("Cache-Control"), "revisions repeat after a change of the history ID")

	poster := directories[0] + "poster"
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		owner.send(method, poster, nil, "If-Match", `"1"`).requireConflict(2)
	}
	owner.send("PUT", poster, "edited", "If-Match", `"2"`).requireStatus(200)
	owner.send("GET", poster, nil).requireContent(200, 3, []byte("edited"))
	owner.send("PUT", prefix+"/files/old/art/poster", "edited", "If-Match", `"1"`).requireStatus(200)
}

func TestGatewayWithoutControlGroupStopsTrustingCachedTokens(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gateway.max_account_age": "5s"}})
	administrator := newAdministrator(t, cluster)
	waitForStatus := func(expected int) {
		testcluster.WaitUntil(t, fmt.Sprint("GET /v1/me answers ", expected), func() bool {
			return administrator.send("GET", "/v1/me", nil).StatusCode == expected
		})
	}
	metadataNodes := cluster.ListNodes(node.RoleMetadata)
	require.NoError(t, localcluster.ForEachNode(metadataNodes, (*localcluster.Node).Kill))
	waitForStatus(503)
	administrator.send("GET", "/v1/cluster", nil).requireStatus(200)
	problem := administrator.send("POST", "/v1/cluster/force-recover", object{"accept_data_loss": true}).requireProblem(503, "unavailable")
	require.Contains(t, problem["detail"], "gateway.max_account_age")
	cluster.StartNodes(metadataNodes...)
	waitForStatus(200)
}

func TestTreeRestoreAfterADirectorySwapReturnsThePastContent(t *testing.T) {
	cluster, ctx := testcluster.Start(t, localcluster.Options{}), t.Context()
	namespace := cluster.CreateNamespace(cluster.Admin, "films")
	owner, prefix := newAdministrator(t, cluster), "/v1/namespaces/"+namespace.String()
	owner.commit(prefix,
		newPut("final/poster", owner.uploadBlock(prefix, []byte("approved"))),
		newPut("draft/poster", owner.uploadBlock(prefix, []byte("draft"))),
	).requireStatus(200)
	owner.commit(prefix,
		object{"op": "move", "path": "final", "destination": "old", "base_revision": 1},
		object{"op": "move", "path": "draft", "destination": "final", "base_revision": 1},
	).requireStatus(200)

	_, err := cluster.Admin.Restore(ctx, client.Location{Namespace: namespace, Path: "final", Seq: 1})
	require.NoError(t, err)
	owner.send("GET", prefix+"/files/final/poster", nil).requireContent(200, 3, []byte("approved"))
}
