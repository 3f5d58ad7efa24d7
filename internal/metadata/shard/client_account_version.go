package shard

import (
	"context"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// RaiseAccountVersion sets the account version of shard to at least version. It fails unless the shard is in historyID.
func (c *Client) RaiseAccountVersion(ctx context.Context, shard int, historyID string, version uint64) error {
	action := &journalpb.Command_RaiseAccountVersion{RaiseAccountVersion: version}
	_, err := c.executeWithCoverage(ctx, shard, &journalpb.Command{Namespace: auditQueue, HistoryId: historyID, Action: action})
	return err
}

// ReadAccountVersion returns the account version of shard linearizably. It fails unless the shard is in historyID.
func (c *Client) ReadAccountVersion(ctx context.Context, shard int, historyID string) (uint64, error) {
	answer, err := c.queryShard(ctx, shard, &journalpb.Query{Type: journalpb.Query_GET_ACCOUNT_VERSION, HistoryId: historyID})
	return answer.GetSeq(), err
}
