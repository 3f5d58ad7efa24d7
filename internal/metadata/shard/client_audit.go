package shard

import (
	"context"
	"encoding/binary"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ListAuditRecords returns the oldest records in the audit outbox of shard, in the order of their commands.
// With a non-nil after, which needs cluster version 4, it starts behind that record.
func (c *Client) ListAuditRecords(ctx context.Context, shard int, after *journalpb.AuditRecord) (records []*journalpb.AuditRecord, hasMore bool, err error) {
	query := &journalpb.Query{Type: journalpb.Query_LIST_AUDIT_RECORDS}
	if after != nil {
		query.Offset = binary.BigEndian.Uint64(after.Id) + 1 // An ID starts with the number of its record.
	}
	answer, err := c.queryShard(ctx, shard, query)
	return answer.GetAuditRecords(), answer.GetHasMore(), err
}

// DeleteAuditRecords removes records from the audit outbox of shard.
func (c *Client) DeleteAuditRecords(ctx context.Context, shard int, records []*journalpb.AuditRecord) error {
	deletion := &journalpb.DeleteAuditRecords{Ids: convertAll(records, (*journalpb.AuditRecord).GetId)}
	action := &journalpb.Command_DeleteAuditRecords{DeleteAuditRecords: deletion}
	_, err := c.executeInShard(ctx, shard, &journalpb.Command{Namespace: auditQueue, Action: action})
	return err
}
