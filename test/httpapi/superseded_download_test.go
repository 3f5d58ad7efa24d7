package httpapi

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDownloadInProgressEndsWhenItsSupersededVersionIsPurged(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 8, Settings: map[string]string{"purge.enabled": "true"}})
	owner := newAdministrator(t, cluster)
	id, prefix := owner.createNamespace()
	claims := slices.Repeat([]object{owner.uploadBlock(prefix, make([]byte, 1<<20))}, 60) // Larger than the socket buffers.
	small := owner.uploadBlock(prefix, []byte("unlicensed"))
	owner.commit(prefix, newPut("shared/purged", claims...), newPut("review/large", claims...), newPut("review/purged", small), newPut("kept/large", claims...), newPut("kept/replaced", small)).requireStatus(200)
	link := "/v1/shared/" + owner.send("POST", prefix+"/links", object{"path": "shared"}).requireJSON(201)["token"].(string) + "/content?path="
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	expectedErrors := map[string]error{
		prefix + "/files/shared/purged": io.ErrUnexpectedEOF,
		link + "purged":                 io.ErrUnexpectedEOF,
		prefix + "/archive?path=shared": io.ErrUnexpectedEOF,
		prefix + "/archive?path=review": io.ErrUnexpectedEOF,
		prefix + "/archive?path=kept":   nil,
	}
	bodies := map[string]io.Reader{}
	for path := range expectedErrors {
		response, err := owner.startRequest(ctx, "GET", path, nil)
		require.NoError(t, err)
		require.Equal(t, 200, response.StatusCode)
		bodies[path] = response.Body
	}

	namespace, err := api.ParseNamespaceID(id)
	require.NoError(t, err)
	for _, path := range []string{"shared/purged", "review/purged", "kept/replaced"} {
		owner.commit(prefix, object{"op": "put", "path": path, "base_revision": 1}).requireStatus(200)
	}
	for _, path := range []string{"shared", "review"} {
		testcluster.WaitUntil(t, "the version in "+path+" is purged", func() (isPurged bool) {
			require.NoError(t, cluster.Admin.PurgeSuperseded(ctx, namespace, client.SupersededPurge{Path: path}, func(api.FileInfo) { isPurged = true }))
			return isPurged
		})
	}
	time.Sleep(accessCheckInterval)
	for path, expected := range expectedErrors {
		_, err := io.Copy(io.Discard, bodies[path])
		assert.ErrorIs(t, err, expected, path)
	}
}
