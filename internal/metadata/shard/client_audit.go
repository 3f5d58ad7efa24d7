package shard

import (
	"context"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ListAuditRecords returns the oldest records in the audit outbox of shard, in the order of their commands.
func (c *Client) ListAuditRecords(ctx context.Context, shard int) (records []*journalpb.AuditRecord, hasMore bool, err error) {
	answer, err := c.queryShard(ctx, shard, &journalpb.Query{Type: journalpb.Query_LIST_AUDIT_RECORDS})
	return answer.GetAuditRecords(), answer.GetHasMore(), err
}

// DeleteAuditRecords removes records from the audit outbox of shard.
func (c *Client) DeleteAuditRecords(ctx context.Context, shard int, records []*journalpb.AuditRecord) error {
	deletion := &journalpb.DeleteAuditRecords{Ids: convertAll(records, (*journalpb.AuditRecord).GetId)}
	action := &journalpb.Command_DeleteAuditRecords{DeleteAuditRecords: deletion}
	_, err := c.executeInShard(ctx, shard, &journalpb.Command{Namespace: auditQueue, Action: action})
	return err
}
