package server

import (
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var errPastSplitStatus = errors.New("the remaining keys describe no split")

// checkExport implements backup.ExportCheck.
func checkExport(request *backuppb.ExportRequest, group *multiraft.Group, state kv.Reader) error {
	if request.Group == control.GroupID {
		return nil
	}
	refusal := journal.CheckExport(state, group.Status().RecoveryEpoch, request.HistoryId, journalpb.NewCoverage(int(request.ChildCount), request.SplitId))
	switch {
	case refusal == nil:
		return nil
	case refusal.Code == string(journal.CodeStaleCoverage):
		return rpc.Errorf(rpc.FailedPrecondition, "%s", refusal.Detail)
	default:
		return rpc.Errorf(rpc.Unavailable, "%s", refusal.Detail)
	}
}

// splitRecords holds, by group, the part of a backup from which its routes follow.
type splitRecords map[uint32]*kv.Memory

// storeChunk returns errPastSplitStatus once no later chunk of the group is needed.
func (r splitRecords) storeChunk(chunk *backup.Chunk) error {
	if r[chunk.Group] == nil {
		r[chunk.Group] = kv.NewMemory()
	}
	if len(chunk.Keys) == 0 || chunk.Group == control.GroupID {
		return nil
	}
	if journal.CompareWithSplitStatusKey(chunk.Keys[0]) <= 0 {
		backup.StoreChunk(r[chunk.Group], backup.FilterChunk(chunk, func(_ uint32, key []byte) bool { return journal.CompareWithSplitStatusKey(key) == 0 }))
	}
	if journal.CompareWithSplitStatusKey(chunk.Keys[len(chunk.Keys)-1]) > 0 {
		return errPastSplitStatus
	}
	return nil
}

// rebuildRoutes replaces the splits of backedUp, which is later than the shards, by those that the shards record. It fails if a child is missing.
func (r splitRecords) rebuildRoutes(backedUp *clustermap.Map) error {
	routes := routing.Table{BaseCount: backedUp.GetRoutes().BaseCount}
	backedUp.PendingSplits = nil
	for index := 0; index < len(routes.ListShards()); index++ {
		shardIndex := routes.ListShards()[index]
		state, isStored := r[uint32(shardIndex+1)]
		if !isStored {
			return fmt.Errorf("the backup is incomplete: it lacks group %d", shardIndex+1)
		}
		status := journal.ReadSplitStatus(state)
		if origin, _ := routes.FindOrigin(shardIndex); status.IsImporting() || status.GetOrigin().GetRecord().GetSplitId() != origin.ID {
			return fmt.Errorf("the backup is incomplete: group %d lacks the namespaces of split %d", shardIndex+1, origin.ID)
		}
		for _, split := range shard.DecodeChildren(shardIndex, status.GetChildren()) {
			var err error
			if routes, err = routes.WithSplit(split); err != nil {
				return fmt.Errorf("split %d of the backup is invalid: %w", split.ID, err)
			}
			if status.FindSplit(split.ID) != nil {
				backedUp.PendingSplits = append(backedUp.PendingSplits, split)
			}
		}
	}
	backedUp.Splits = routes.Splits
	return nil
}
