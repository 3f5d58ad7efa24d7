package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/split"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// fileIDBitsPerHistory gives each history a range of file IDs of its own, in every namespace.
const fileIDBitsPerHistory = 32

// childStatusTimeout keeps a child without a leader from delaying the histories of other shards for long.
const childStatusTimeout = time.Second

// historySource implements shard.HistorySource.
type historySource struct{ *server }

func (h historySource) GetCachedHistoryID() string { return h.controlClient.Map().HistoryID }

func (h historySource) GetCachedClusterVersion() uint32 {
	return h.controlClient.Map().GetClusterVersion()
}

func (h historySource) ReadHistory(ctx context.Context, groupID multiraft.GroupID, recoveryEpoch uint64) (*journalpb.History, error) {
	current, err := h.controlClient.ClaimGroup(ctx, uint32(groupID), recoveryEpoch)
	if err != nil {
		return nil, err
	}
	if lineage := h.host.GetLineage(); lineage == nil || *lineage != current.Lineage {
		return nil, fmt.Errorf("this node's replicas do not have the cluster's lineage %v", multiraft.Lineage(current.Lineage))
	}
	history := &journalpb.History{Id: current.HistoryID, RecoveryEpoch: recoveryEpoch, MapVersion: current.Version}
	if number := current.GetHistoryNumber(); number > 0 {
		history.Fence, history.FileIdFloor = current.GCEpoch, number<<fileIDBitsPerHistory
	}
	ctx, cancel := context.WithTimeout(ctx, childStatusTimeout)
	defer cancel()
	return history, split.CompleteHistory(ctx, h.shardService.SplitNetwork, current, int(groupID)-1, history)
}
