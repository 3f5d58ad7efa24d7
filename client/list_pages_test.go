package client

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestListReportsCancellationWhileItsLastPageWaits(t *testing.T) {
	const pageCount = prefetchPageCount + 2
	lastPageSent := make(chan struct{}, pageCount)
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.URL.Query().Get("page_token"))
		page := api.Listing{Files: []api.FileInfo{{FileState: api.FileState{FileID: 2}}}, NextPageToken: strconv.Itoa(index + 1)}
		if index == pageCount-1 {
			page.NextPageToken = ""
			lastPageSent <- struct{}{}
		}
		_ = json.NewEncoder(response).Encode(page) // The client may have canceled.
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	entryCount := 0
	for _, err := range sdk.List(ctx, 1, Deleted, Query{}) {
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
			return
		}
		if entryCount++; entryCount == 1 {
			// The delays only make it likely that the last page waits for the consumer. The result must hold in any order.
			<-lastPageSent
			time.Sleep(100 * time.Millisecond)
			cancel()
			time.Sleep(20 * time.Millisecond)
		}
	}
	require.Equal(t, pageCount, entryCount)
}
