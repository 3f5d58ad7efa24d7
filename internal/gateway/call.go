package gateway

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/shard"
)

// call is one request and its response.
type call struct {
	gateway  *Gateway
	access   access
	writer   http.ResponseWriter
	request  *http.Request
	identity control.Identity
	// scope is set for endpoints under namespacePath.
	scope shard.Scope
	// hasResponded is set before a streamed body starts. A later error aborts the connection.
	hasResponded bool

	startTime       time.Time
	accessCheckTime time.Time
	watchdog        watchdog
	query           url.Values

	hasReadBody   bool
	bodyError     error
	body          []byte // pooled
	reservedBytes int64
}

// Shared header values, which save two allocations per response.
var (
	contentTypeJSON = []string{api.MediaTypeJSON}
	cacheNoStore    = []string{"no-store"}
)

func (c *call) getIdempotencyKey() string {
	return c.request.Header.Get(api.HeaderIdempotencyKey)
}

// getQuery refuses a malformed query: dropping a parameter such as revision would answer another question.
func (c *call) getQuery() (url.Values, error) {
	if c.query == nil && c.request.URL.RawQuery != "" {
		query, err := url.ParseQuery(c.request.URL.RawQuery)
		if err != nil {
			return nil, api.NewProblem(api.CodeInvalidRequest, "query is malformed: %v", err)
		}
		c.query = query
	}
	return c.query, nil
}

// getUintParameter returns a query parameter, or 0 if it is absent.
func (c *call) getUintParameter(name string) (uint64, error) {
	query, err := c.getQuery()
	if err != nil || !query.Has(name) {
		return 0, err
	}
	value, err := strconv.ParseUint(query.Get(name), 10, 63)
	if err != nil {
		return 0, api.NewProblem(api.CodeInvalidRequest, "parameter %s is %q, expected an integer from 0 to 2^63-1", name, query.Get(name))
	}
	return value, nil
}

// getLimit returns the limit parameter, within the bounds of package api.
func (c *call) getLimit() (int, error) {
	limit, err := c.getUintParameter("limit")
	if limit == 0 {
		return api.DefaultListLimit, err
	}
	return int(min(limit, api.MaxListLimit)), nil
}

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
