package client

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func TestFetchRequestsOnlyTheBlocksThatWereNotPushed(t *testing.T) {
	const content = "abcde"
	for pushedMask := range 1 << len(content) {
		var refs block.List
		servedData := map[block.Ref][]byte{}
		sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
			var query api.BlockQuery
			assert.NoError(t, json.NewDecoder(request.Body).Decode(&query))
			for _, ref := range query.Blocks {
				assert.Contains(t, servedData, ref)
				_, _ = response.Write(append(ref.AppendPacked(nil), servedData[ref]...))
			}
		})
		for index := range content {
			next := block.New([]byte(content[index : index+1]))
			if refs = append(refs, next.Ref); pushedMask>>index&1 == 0 {
				servedData[next.Ref] = next.Data
				continue
			}
			require.NoError(t, sdk.pushed.handleFrame(devicewire.KindPushOffer, next.AppendPacked(nil)))
			require.NoError(t, sdk.pushed.handleFrame(devicewire.KindPush, append(next.AppendPacked(nil), next.Data...)))
		}
		var received []byte
		require.NoError(t, sdk.FetchBlocks(t.Context(), 1, refs, func(index int, data []byte) error {
			require.Len(t, received, index)
			received = append(received, data...)
			return nil
		}))
		require.Equal(t, content, string(received))
	}
}
