package httpapi

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestPurgedContentIsUnreadableAtEveryGateway(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"purge.enabled": "true"}})
	owner := newAdministrator(t, cluster)
	id, prefix := owner.createNamespace()
	reader, content := owner.createMember(prefix, "viewer").withGateway(1), []byte("text")
	earlierStream := reader.openWatch(map[string]int{id: 0})
	owner.createFile(prefix, "secret", content)
	fileLink := "/v1/shared/" + owner.send("POST", prefix+"/links", object{"path": "secret"}).requireJSON(201)["token"].(string)
	rootLink := "/v1/shared/" + owner.send("POST", prefix+"/links", object{"path": ""}).requireJSON(201)["token"].(string)
	earlierStream.readUntilSeq(t, id, 1)                               // Fills the ring.
	reader.send("GET", prefix+"/files/secret", nil).requireStatus(200) // Fills the block cache.
	blockHash := newRef(content)["hash"].(string)
	contentID := reader.send("GET", prefix+"/stat?path=secret", nil).requireJSON(200)["content_id"].(string)

	owner.send("POST", prefix+"/purge", object{"path": "secret", "confirm": true}).requireStatus(200)
	laterStream := reader.openWatch(map[string]int{id: 0})
	for line := ""; !strings.Contains(line, `"seq":2`); {
		var err error
		line, err = laterStream.reader.ReadString('\n')
		require.NoError(t, err)
		assert.NotRegexp(t, blockHash+"|"+contentID, line)
	}
	for _, suffix := range []string{"/journal", "/tree?seq=1", "/children?seq=1", "/deleted", "/history?path=secret"} {
		listing := reader.send("GET", prefix+suffix, nil)
		listing.requireStatus(200)
		assert.NotRegexp(t, blockHash+"|"+contentID, string(listing.body), suffix)
	}
	for _, suffix := range []string{"/files/secret?revision=1", "/stat?path=secret&revision=1", "/block-list?path=secret&revision=1"} {
		reader.send("GET", prefix+suffix, nil).requireProblem(410, "purged")
	}
	for _, path := range []string{fileLink, fileLink + "/content", rootLink + "/content?path=secret"} {
		reader.send("GET", path, nil).requireProblem(404, "not_found")
	}
	reader.send("POST", prefix+"/blocks/fetch", object{"blocks": []object{newRef(content)}}).requireProblem(404, "not_found")
	owner.commit(prefix, newPut("copy", newRef(content))).requireProblem(409, "missing_blocks")
}

func TestDownloadInProgressEndsWhenItsFileIsPurgedOrLeavesTheShareLink(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}}))
	_, prefix := owner.createNamespace()
	content := make([]byte, 1<<20)
	claims := slices.Repeat([]object{owner.uploadBlock(prefix, content)}, 60) // Larger than the socket buffers.
	purgedClaims := slices.Repeat([]object{owner.uploadBlock(prefix, content[1:])}, 32)
	purgedRefs := slices.Repeat([]object{newRef(content[1:])}, len(purgedClaims))
	owner.commit(prefix, newPut("shared/purged", purgedClaims...),
		newPut("shared/deleted", claims...), newPut("shared/moved", claims...), newPut("shared/renamed", claims...),
	).requireStatus(200)
	link := "/v1/shared/" + owner.send("POST", prefix+"/links", object{"path": "shared"}).requireJSON(201)["token"].(string) + "/content?path="
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	startDownload := func(method, path string, body any) io.Reader {
		response, err := owner.startRequest(ctx, method, path, body)
		require.NoError(t, err)
		require.Equal(t, 200, response.StatusCode)
		return response.Body
	}
	ended := map[string]io.Reader{
		"purged file":            startDownload("GET", prefix+"/files/shared/purged", nil),
		"purged blocks":          startDownload("POST", prefix+"/blocks/fetch", object{"blocks": purgedRefs}),
		"purged file of a link":  startDownload("GET", link+"purged", nil),
		"deleted file of a link": startDownload("GET", link+"deleted", nil),
		"file that left a link":  startDownload("GET", link+"moved", nil),
	}
	completed := map[string]io.Reader{
		"deleted file of a member":   startDownload("GET", prefix+"/files/shared/deleted", nil),
		"file renamed within a link": startDownload("GET", link+"renamed", nil),
	}

	owner.send("POST", prefix+"/purge", object{"path": "shared/purged", "confirm": true}).requireStatus(200)
	owner.commit(prefix,
		object{"op": "delete", "path": "shared/deleted", "base_revision": 1},
		object{"op": "move", "path": "shared/moved", "destination": "shared-no-more", "base_revision": 1},
		object{"op": "move", "path": "shared/renamed", "destination": "shared/final", "base_revision": 1},
	).requireStatus(200)
	time.Sleep(accessCheckInterval)
	for name, body := range ended {
		_, err := io.Copy(io.Discard, body)
		assert.ErrorIs(t, err, io.ErrUnexpectedEOF, name)
	}
	for name, body := range completed {
		_, err := io.Copy(io.Discard, body)
		assert.NoError(t, err, name)
	}
}
