package shard

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ReadSplitStatus returns the splits of shard linearizably. The shard need not be routed. It fails unless the shard is in historyID, or that is empty.
func (c *Client) ReadSplitStatus(ctx context.Context, shard int, historyID string) (*journalpb.SplitStatus, error) {
	answer, err := c.transport.Query(ctx, shard, &journalpb.Query{Type: journalpb.Query_GET_SPLIT_STATUS, HistoryId: historyID})
	if err != nil {
		return nil, err
	}
	return answer.SplitStatus, convertRefusal(answer.Refusal)
}

// BeginSplit makes the leader of split.Parent perform split. It may be repeated, and gives api.CodeInvalidState if the split can never begin.
func (c *Client) BeginSplit(ctx context.Context, historyID string, split routing.Split) (*journalpb.SplitStatus, error) {
	record := &journalpb.ChildRecord{SplitId: split.ID, Shard: uint32(split.Child), FirstId: split.First, LastId: split.Last}
	return c.executeSplitCommand(ctx, split.Parent, historyID, &journalpb.SplitCommand{SplitId: split.ID, Action: &journalpb.SplitCommand_Begin{Begin: record}})
}

// AbortSplit ends split for good, unless the result shows that it is cut.
func (c *Client) AbortSplit(ctx context.Context, historyID string, split routing.Split) (*journalpb.SplitStatus, error) {
	return c.executeSplitCommand(ctx, split.Parent, historyID, &journalpb.SplitCommand{SplitId: split.ID, Action: &journalpb.SplitCommand_Abort{Abort: true}})
}

// ResetImport empties the child of record, unless it is active or its own attempt is at least attempt. The child need not be routed.
func (c *Client) ResetImport(ctx context.Context, historyID string, record *journalpb.ChildRecord, attempt uint64) (*journalpb.SplitStatus, error) {
	step := &journalpb.SplitCommand{SplitId: record.SplitId, Attempt: attempt, Action: &journalpb.SplitCommand_ResetImport{ResetImport: record}}
	result, err := c.transport.Execute(ctx, int(record.Shard), &journalpb.Command{HistoryId: historyID, Action: &journalpb.Command_Split{Split: step}})
	if err != nil {
		return nil, err
	}
	return result.SplitStatus, convertRefusal(result.Refusal)
}

func (c *Client) executeSplitCommand(ctx context.Context, shard int, historyID string, step *journalpb.SplitCommand) (*journalpb.SplitStatus, error) {
	result, err := c.executeInShard(ctx, shard, &journalpb.Command{Namespace: auditQueue, HistoryId: historyID, Action: &journalpb.Command_Split{Split: step}})
	return result.GetSplitStatus(), err
}

// RequireNamespace gives api.CodeNamespaceNotFound unless namespace exists. It checks no membership.
func (c *Client) RequireNamespace(ctx context.Context, namespace api.NamespaceID) error {
	_, err := c.queryNamespace(ctx, Scope{Namespace: namespace}, &journalpb.Query{Type: journalpb.Query_FIND_NAMESPACE})
	return err
}
