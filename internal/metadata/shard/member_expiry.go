package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	// expiryCheckInterval is how long the streams of an expired member stay open. Requests are refused at once.
	expiryCheckInterval = 500 * time.Millisecond
	// expiryTimeout keeps a shard without a quorum from delaying the next round of the others for long.
	expiryTimeout       = time.Second
	maxExpiriesPerEntry = 256
)

// removeExpiredMembersPeriodically serves the shards that this node leads, until ctx ends. Each round also counts reserved pages.
func (s *Service) removeExpiredMembersPeriodically(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	for wait.Sleep(ctx, expiryCheckInterval) == nil {
		var removals sync.WaitGroup
		for led := range s.iterateLedShards(getEndpoint, (*replica).hasHistory) {
			removals.Go(func() { led.target.removeExpiredMembers(ctx) })
			removals.Go(func() { led.target.countReservedPages(ctx) })
		}
		removals.Wait()
	}
}

// removeExpiredMembers leaves the remainder to the next round after a failure or a refusal.
func (e *endpoint) removeExpiredMembers(ctx context.Context) {
	for deadline := time.Now().Add(expiryTimeout); e.clock.IsCompared() && time.Now().Before(deadline); {
		var batch []pendingCommand
		err := e.group.View(func(state kv.Reader) error {
			for _, command := range journal.PlanExpiries(state, e.clock.Now().UnixNano(), maxExpiriesPerEntry) {
				encoded, _ := command.MarshalVT() // A command always encodes.
				batch = append(batch, pendingCommand{encoded: encoded})
			}
			return state.Err()
		})
		if err != nil || len(batch) == 0 {
			return
		}
		proposalContext, cancel := context.WithDeadline(ctx, deadline)
		result, _ := e.group.Propose(proposalContext, e.encodeBatch(batch))
		cancel()
		applied, _ := result.(appliedBatch)
		if len(applied.results) < maxExpiriesPerEntry || slices.ContainsFunc(applied.results, func(result *journalpb.Result) bool { return result.Refusal != nil }) {
			return
		}
	}
}
