package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// call is one request and its response.
type call struct {
	// ctx replaces request.Context(), which ends when the client disconnects; see detachedRequests.
	ctx      context.Context
	handler  *Handler
	access   access
	writer   http.ResponseWriter
	request  *http.Request
	identity accounts.Identity
	// disconnected is closed once the client cannot receive the response.
	disconnected <-chan struct{}
	// namespace is the {namespace} of the endpoint's pattern, if it has one.
	namespace, idempotencyKey string
	// hasNoBlocks is set for a commit whose body is known to have none.
	hasNoBlocks bool
	// operationBytes is the size of the encoded operations of a commit on a channel.
	operationBytes int
	// isDetached is that of the endpoint.
	isDetached bool
	// scope is set for endpoints under namespacePath.
	scope shard.Scope
	// admission and slot are set by runAdmitted.
	admission admission.Request
	slot      admission.Credit
	// hasResponded is set before a streamed body starts. A later error aborts the connection.
	hasResponded bool

	startTime       time.Time
	accessCheckTime time.Time
	watchdog        watchdog
	confirmation    clientConfirmation
	query           url.Values
	// uploadLink is set once a request with accessUploadLink is authorized.
	uploadLink *accounts.ShareLink
	// etag, if set, replaces the entity tag that serveFile derives from the revision.
	etag string
	// download is set by streamBlocks.
	download *downloadAccess

	hasReadBody   bool
	bodyError     error
	body          []byte // pooled
	completeBody  []byte // the result of readBody
	reservedBytes int64
}

// Shared header values, which save two allocations per response.
var (
	contentTypeJSON = []string{api.MediaTypeJSON}
	cacheNoStore    = []string{"no-store"}
)

func (c *call) newFileRequest() files.Request {
	return files.Request{Scope: c.scope, User: c.identity.User, Monitor: &c.watchdog, Disconnected: c.disconnected}
}

func (c *call) getIdempotencyKey() string { return c.idempotencyKey }

// getFilePath returns the validated {path...} of the endpoint's pattern.
func (c *call) getFilePath() (string, error) {
	path := c.request.PathValue("path")
	return path, api.ValidatePath(path)
}

func (c *call) writeJSON(status int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return api.NewProblem(api.CodeInternal, "encode the response: %v", err)
	}
	writeBody(c.writer, status, contentTypeJSON, encoded)
	return nil
}

// writeResult answers with status 200 and value, unless err is set.
func (c *call) writeResult(value any, err error) error {
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, value)
}

func (c *call) writeNoContent() error {
	c.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func writeBody(writer http.ResponseWriter, status int, contentType []string, body []byte) {
	body = append(body, '\n')
	header := writer.Header()
	header["Content-Type"], header["Cache-Control"] = contentType, cacheNoStore
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A client that is gone needs no answer.
}
