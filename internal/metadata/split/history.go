package split

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// CompleteHistory adds to history what shard must know about splits before it serves the history of current.
//
// A forced recovery may have discarded the shard's cuts, while their children go on serving. The map has the published ones.
// The child of a pending one is asked in the new history: from then on it refuses an activation from an earlier history.
func CompleteHistory(ctx context.Context, shards Shards, current *clustermap.Map, shard int, history *journalpb.History) error {
	routes := current.GetRoutes()
	history.IsChild = shard >= routes.BaseCount
	for _, published := range routes.ListChildren(shard) {
		history.AdoptedChildren = append(history.AdoptedChildren, newChildRecord(published))
	}
	for _, pending := range current.PendingSplits {
		if pending.Parent != shard || routes.IsRouted(pending.Child) {
			continue
		}
		status, err := readStatus(ctx, shards, pending.Child, history.Id)
		if err != nil {
			return fmt.Errorf("read the split status of shard %d: %w", pending.Child, err)
		}
		if child := newChildRecord(pending); isActiveChild(status, child) {
			history.AdoptedChildren = append(history.AdoptedChildren, child)
		}
	}
	return nil
}

func newChildRecord(split routing.Split) *journalpb.ChildRecord {
	return &journalpb.ChildRecord{SplitId: split.ID, Shard: uint32(split.Child), FirstId: split.First, LastId: split.Last}
}
