package shard

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ListForks returns the former histories of a namespace. A node of format version 3 reports none.
func (c *Client) ListForks(ctx context.Context, scope Scope) (api.ForkList, error) {
	query := &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE, IncludesForks: true}
	answer, err := c.queryNamespace(ctx, scope, query)
	return api.ForkList{HistoryID: query.HistoryId, Forks: convertAll(answer.GetForks(), func(fork *journalpb.Fork) api.Fork {
		return api.Fork{HistoryID: fork.HistoryId, Seq: api.Seq(fork.Seq)}
	})}, err
}
