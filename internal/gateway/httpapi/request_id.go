package httpapi

import (
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

const requestIDClusterVersion = 4

// echoRequestID copies api.HeaderRequestID to the response, so that a client can tell it from a proxy's or a cached one.
func echoRequestID(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if requestID := request.Header.Get(api.HeaderRequestID); requestID != "" && len(requestID) <= api.MaxRequestIDBytes {
			writer.Header().Set(api.HeaderRequestID, requestID)
		}
		next.ServeHTTP(writer, request)
	}
}

// announceEcho sets api.HeaderAllGatewaysEcho once the cluster can have no gateway that lacks echoRequestID.
func (h *Handler) announceEcho(writer http.ResponseWriter) {
	if h.control.Map().GetClusterVersion() >= requestIDClusterVersion {
		writer.Header().Set(api.HeaderAllGatewaysEcho, "true")
	}
}
