package httpapi

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSearchAndThumbnails(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, Settings: map[string]string{"purge.enabled": "true"}})
	t.Run("search", func(t *testing.T) { testSearch(t, newAdministrator(t, cluster)) })
	t.Run("thumbnails", func(t *testing.T) { testThumbnails(t, newAdministrator(t, cluster)) })
}

// searchPaths follows the pages of one match each.
func (d *device) searchPaths(query, parameters string) (paths []any) {
	for token := ""; ; {
		page := d.send("GET", "/v1/search?limit=1&query="+url.QueryEscape(query)+"&page_token="+token+parameters, nil).requireJSON(200)
		paths = append(paths, collectField(page["matches"], "path")...)
		if token, _ = page["next_page_token"].(string); token == "" {
			return paths
		}
	}
}

func testSearch(t *testing.T, owner *device) {
	sharedID, shared := owner.createNamespace()
	privateID, private := owner.createNamespace()
	viewer := owner.createMember(shared, "viewer")
	owner.createFile(shared, "day1/A001_C003_0412.mov", "first")
	owner.createFile(shared, "day1/B001_C003_0412.mov", "second")
	owner.createFile(private, "C003 budget.xlsx", "private")
	require.Len(t, owner.searchPaths("c003", ""), 3)
	require.Equal(t, []any{"C003 budget.xlsx"}, owner.searchPaths("c003", "&namespace="+privateID))
	require.Equal(t, []any{"day1/B001_C003_0412.mov", "day1/A001_C003_0412.mov"}, viewer.searchPaths("c003", ""))
	require.Equal(t, []any{sharedID}, collectField(viewer.send("GET", "/v1/search?query=MOV+a001", nil).requireJSON(200)["matches"], "namespace"))
	viewer.send("GET", "/v1/search?query=c003&namespace="+privateID, nil).requireProblem(404, "namespace_not_found")
	for _, parameters := range []string{"", "?query=+", "?query=a/b", "?query=%ff", "?query=a&page_token=1"} {
		viewer.send("GET", "/v1/search"+parameters, nil).requireProblem(400, "invalid_request")
	}

	owner.commit(shared, object{"op": "move", "path": "day1", "destination": "selects", "base_revision": 2}).requireStatus(200)
	owner.send("POST", shared+"/purge", object{"path": "selects/B001_C003_0412.mov", "confirm": true}).requireStatus(200)
	require.Equal(t, []any{"selects/A001_C003_0412.mov"}, viewer.searchPaths("c003", ""))
	require.Equal(t, []any{"selects"}, viewer.searchPaths("select", ""))
	require.Empty(t, viewer.searchPaths("day1", ""))

	owner.send("DELETE", shared+"/members/"+viewer.user, nil).requireStatus(204)
	require.Empty(t, viewer.searchPaths("c003", ""))
}

// encodeNoise returns a PNG that is longer than the part of a source that a gateway reads first.
func encodeNoise(t *testing.T, width, height int) []byte {
	source := image.NewGray(image.Rect(0, 0, width, height))
	_, _ = rand.NewChaCha8([32]byte{}).Read(source.Pix)
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, source))
	return encoded.Bytes()
}

func testThumbnails(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	viewer := owner.createMember(prefix, "viewer")
	owner.createFile(prefix, "still.png", encodeNoise(t, 600, 300))
	owner.send("PUT", prefix+"/files/still.png", encodeNoise(t, 300, 600), "If-Match", formatETag(1)).requireStatus(200)
	owner.createFile(prefix, "notes/text.png", "not an image")

	namespace, err := api.ParseNamespaceID(id)
	require.NoError(t, err)
	for revision, expectedSize := range []image.Point{{64, 128}, {128, 64}} {
		thumbnail, err := owner.cluster.Admin.GetThumbnail(t.Context(), namespace, client.Query{Path: "still.png", Seq: api.Seq(revision)}, 100)
		require.NoError(t, err)
		config, _, err := image.DecodeConfig(bytes.NewReader(thumbnail.Data))
		require.NoError(t, err)
		require.Equal(t, expectedSize, image.Pt(config.Width, config.Height))
		require.Equal(t, "image/jpeg", thumbnail.MediaType)
	}
	viewer.send("GET", prefix+"/thumbnail?path=notes/text.png", nil).requireProblem(400, "invalid_request")
	viewer.send("GET", prefix+"/thumbnail?path=still.png&size=1025", nil).requireProblem(400, "invalid_request")
	viewer.send("GET", prefix+"/thumbnail?path=notes", nil).requireProblem(404, "not_found")

	path := prefix + "/thumbnail?path=still.png&revision=1"
	response := viewer.send("GET", path, nil)
	require.Equal(t, "private, no-cache", response.Header.Get("Cache-Control"))
	condition := []string{"If-None-Match", response.Header.Get("ETag")}
	viewer.send("GET", path, nil, condition...).requireStatus(304)
	owner.send("GET", prefix+"/thumbnail?path=still.png", nil, condition...).requireStatus(200)
	owner.send("DELETE", prefix+"/members/"+viewer.user, nil).requireStatus(204)
	owner.send("POST", prefix+"/purge", object{"path": "still.png", "confirm": true}).requireStatus(200)
	for _, headers := range [][]string{nil, condition} {
		viewer.send("GET", path, nil, headers...).requireProblem(404, "namespace_not_found")
		owner.send("GET", path, nil, headers...).requireProblem(410, "purged")
	}
}
