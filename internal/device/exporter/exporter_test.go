package exporter

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

func TestExportEndsAfterOneRetryTimeoutInAnOutage(t *testing.T) {
	listing := &wire.Listing{Seq: 1, HistoryId: "history"}
	for index := range 20 {
		state := api.FileState{FileID: api.FileID(index + 2), Path: fmt.Sprint("clip ", index), Kind: api.KindFile, Size: 100}
		encodedFile, err := wire.EncodeEntry(&api.JournalEntry{Seq: 1, Changes: []api.Change{{Op: api.ChangeCreate, FileState: state}}})
		require.NoError(t, err)
		listing.Files = append(listing.Files, encodedFile)
	}
	encodedListing, err := listing.MarshalVT()
	require.NoError(t, err)
	var mutex sync.Mutex
	isRequested := map[string]bool{} // By file ID.
	server := httptest.NewServer(fakegateway.Wrap(func(response http.ResponseWriter, request *http.Request) {
		switch path.Base(request.URL.Path) {
		case "tree":
			_, _ = response.Write(encodedListing)
		case "block-list":
			mutex.Lock()
			defer mutex.Unlock()
			isRequested[request.URL.Query().Get("file_id")] = true
			fakegateway.WriteProblem(response, api.NewProblem(api.CodeUnavailable, "the shard has no leader"))
		default:
			_ = json.NewEncoder(response).Encode(api.Namespace{ID: 1})
		}
	}))
	defer server.Close()
	sdk, err := client.New(client.Config{Gateways: []string{server.URL}, RetryTimeout: time.Millisecond})
	require.NoError(t, err)
	defer sdk.Close()

	root := api.FileInfo{FileState: api.FileState{FileID: 1, Kind: api.KindDirectory}}
	_, err = Run(t.Context(), Config{Client: sdk, Snapshot: client.Snapshot{Namespace: 1, Seq: 1, Root: root}, Directory: t.TempDir()})
	require.Equal(t, api.CodeUnavailable, api.GetCode(err), err)
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, map[string]bool{"2": true}, isRequested)
}
