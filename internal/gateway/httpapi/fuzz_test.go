package httpapi

import (
	"encoding/json"
	"mime"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// FuzzCommitJSONRoundTrips covers the text forms of hashes and file IDs.
func FuzzCommitJSONRoundTrips(f *testing.F) {
	seed, err := json.Marshal(api.CommitRequest{Operations: []api.Operation{{
		Op: api.OpPut, FileID: 7, Path: "a", Blocks: []api.BlockClaim{{Ref: block.New([]byte("a")).Ref}}, Pages: []block.Hash{{1}},
	}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second api.CommitRequest
		if err := decodeJSON(body, &first); err != nil {
			require.Contains(t, []api.Code{api.CodeInvalidRequest, api.CodeTooLarge}, api.GetCode(err))
			return
		}
		for index := range first.Operations {
			first.Operations[index].ModifiedTime = time.Time{} // Package time parses zone offsets that it cannot format.
		}
		expected, err := json.Marshal(first)
		require.NoError(t, err)
		require.NoError(t, decodeJSON(expected, &second))
		actual, err := json.Marshal(second)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}

func FuzzParseReadCall(f *testing.F) {
	f.Add("path=a%2Fb&file_id=2&revision=3&seq=4&limit=20000&page_token=AWQ")
	f.Fuzz(func(t *testing.T, query string) {
		var parsed readCall
		checked, err := parseQuery(query, []string{"path", "file_id", "revision", "seq", "limit", "page_token"})
		if err == nil {
			parsed, err = parseReadCall(&call{query: checked})
		}
		if err != nil {
			require.NotEmpty(t, api.GetCode(err))
			return
		}
		values, err := url.ParseQuery(query)
		require.NoError(t, err)
		require.Equal(t, values.Get("path"), parsed.selector.Path)
		require.True(t, parsed.selector.Path == "" || api.ValidatePath(parsed.selector.Path) == nil)
		require.True(t, 0 < parsed.pagination.Limit && parsed.pagination.Limit <= api.MaxListLimit, "limit %d", parsed.pagination.Limit)
	})
}

func FuzzContainsETag(f *testing.F) {
	f.Add(`"17", W/"7" ,*`)
	f.Fuzz(func(t *testing.T, list string) {
		etag := formatETag(7)
		require.True(t, containsETag(list+", "+etag, etag))
		if containsETag(list, etag) {
			require.True(t, strings.Contains(list, etag) || strings.Contains(list, "*"))
		}
	})
}

func FuzzContentTypeAgreesWithPackageMIME(f *testing.F) {
	f.Add(strings.ToUpper(api.MediaTypeCommit) + " ; a=b")
	f.Add(api.MediaTypeCommit + "0")
	f.Fuzz(func(t *testing.T, contentType string) {
		isExpected, _ := matchContentType(http.Header{"Content-Type": {contentType}}, api.MediaTypeCommit)
		if mediaType, _, err := mime.ParseMediaType(contentType); err == nil {
			require.Equal(t, mediaType == api.MediaTypeCommit, isExpected)
		}
	})
}
