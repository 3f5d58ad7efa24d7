package httpapi

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET /v1/losses", allowsLimitedDevice: true, handle: bindHandler(fileEndpoints.getLossStatus)})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/lost-ranges", parameters: []string{"file_id", "offset"}, handle: bindHandler(fileEndpoints.listLostRanges)})
}

// getLossStatus reads only the cached map, because every sync client polls it.
func (h fileEndpoints) getLossStatus(_ context.Context, call *call) error {
	return call.writeJSON(http.StatusOK, api.LossStatus{Version: h.control.Map().Losses.Version})
}

func (h fileEndpoints) listLostRanges(ctx context.Context, call *call) error {
	fileID, err := call.getUintParameter("file_id")
	if err != nil {
		return err
	}
	offset, err := call.getUintParameter("offset")
	if err != nil {
		return err
	}
	return call.writeResult(h.shards.ListLostRanges(ctx, call.scope, api.FilePosition{FileID: api.FileID(fileID), Offset: offset}))
}
