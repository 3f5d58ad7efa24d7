// Package fakegateway lets a test's handler pass for a gateway.
package fakegateway

import (
	"cmp"
	"encoding/json"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// Wrap returns a gateway without a device channel. It adds the request ID and the content type to the responses of handler.
func Wrap(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(api.HeaderRequestID, request.Header.Get(api.HeaderRequestID))
		response.Header().Set("Content-Type", cmp.Or(request.Header.Get("Accept"), api.MediaTypeJSON))
		if request.URL.Path == devicewire.Path {
			WriteProblem(response, api.NewProblem(api.CodeInvalidRequest, "this gateway has no channel"))
			return
		}
		handler(refusalWriter{response}, request)
	}
}

// WriteProblem answers with problem.
func WriteProblem(response http.ResponseWriter, problem *api.Problem) {
	refusalWriter{response}.WriteHeader(problem.Status)
	_ = json.NewEncoder(response).Encode(problem) // The client may have left.
}

type refusalWriter struct{ http.ResponseWriter }

func (w refusalWriter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.Header().Set("Content-Type", api.MediaTypeProblem)
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w refusalWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
