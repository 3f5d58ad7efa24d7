package channel

import (
	"context"
	"net/http"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// Commit is the head of a request to the commits endpoint with api.MediaTypeCommit and no query.
type Commit struct {
	// Namespace is one component of the path. It is not validated.
	Namespace      string
	IdempotencyKey string
}

// CommitHandler serves the commits of one channel, which are most of its requests, without an http.Request for each.
type CommitHandler interface {
	// ServeCommit calls Stream.RespondJSON or Stream.Defer, or uses stream as an http.ResponseWriter.
	ServeCommit(ctx context.Context, stream *Stream, commit Commit)
}

var jsonResponseHead = (&devicewire.ResponseHead{Status: http.StatusOK, ContentType: api.MediaTypeJSON}).AppendTo(nil)

func (s *Stream) parseCommit() (commit Commit, isCommit bool) {
	remainder, hasPrefix := strings.CutPrefix(s.head.Path, "/v1/namespaces/")
	namespace, suffix, _ := strings.Cut(remainder, "/")
	return Commit{namespace, s.head.IdempotencyKey}, s.connection.server.config.NewCommitHandler != nil &&
		hasPrefix && namespace != "" && suffix == "commits" &&
		s.head.Method == http.MethodPost && s.head.Query == "" && s.head.ContentType == api.MediaTypeCommit
}

func (c *connection) getCommitHandler() CommitHandler {
	c.commitsOnce.Do(func() { c.commits = c.server.config.NewCommitHandler(c.authorization) })
	return c.commits
}

// RespondJSON sends body as the whole response, with status 200.
func (s *Stream) RespondJSON(body []byte) {
	s.hasSentEnd = true
	_ = s.sendMessage(jsonResponseHead, body, true, s.removeLocked) // A device that is gone needs no response.
}
