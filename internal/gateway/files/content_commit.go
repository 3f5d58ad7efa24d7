package files

import (
	"context"

	"github.com/tessera-drive/tessera/api"
)

// CommitFunc commits one put that has the blocks or pages of an upload, and then otherOperations, which have none.
// After a refusal it may be called again.
type CommitFunc func(put api.Operation, otherOperations ...api.Operation) (api.CommitResult, error)

// runContentCommit lets Request.CommitContent choose the target of the only operation of s.
func (s *save) runContentCommit(ctx context.Context) (api.CommitResult, error) {
	return s.request.CommitContent(s.commit.Operations[0], func(put api.Operation, otherOperations ...api.Operation) (api.CommitResult, error) {
		attempt := *s
		attempt.request.CommitContent, attempt.commit.Operations = nil, append([]api.Operation{put}, otherOperations...)
		return attempt.run(ctx)
	})
}
