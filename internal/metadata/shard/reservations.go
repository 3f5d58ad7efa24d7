package shard

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// maxCountingTime bounds one round, so that the counting leaves most of a shard's time to saves.
const maxCountingTime = 500 * time.Millisecond

// countReservedPages replaces the quota reservations of large commits by exact counts. It leaves the remainder to the next round.
func (e *endpoint) countReservedPages(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxCountingTime)
	defer cancel()
	var commands []*journalpb.Command
	err := e.group.View(func(state kv.Reader) error {
		commands = journal.PlanCounts(state)
		return state.Err()
	})
	for err == nil && len(commands) > 0 && ctx.Err() == nil {
		commands = slices.DeleteFunc(commands, func(command *journalpb.Command) bool {
			if ctx.Err() != nil {
				return true
			}
			encoded, _ := command.MarshalVT() // A command always encodes.
			result, _ := e.group.Propose(ctx, e.encodeBatch([]pendingCommand{{encoded: encoded}}))
			applied, _ := result.(appliedBatch)
			return len(applied.results) == 0 || !applied.results[0].HasMore
		})
	}
}
