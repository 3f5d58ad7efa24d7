package shard

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// erasureInterval is the period at which a leader advances the purges that no gateway finishes.
const erasureInterval = 100 * time.Millisecond

var errPendingPurge = errors.New("a purge is not finished")

// finishPurgesPeriodically erases the purged files of the shards that this node leads, until ctx ends.
func (s *Service) finishPurgesPeriodically(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	needsErasure := func(r *replica) bool { return r.hasPendingPurges.Load() && r.hasHistory() }
	for wait.Sleep(ctx, erasureInterval) == nil {
		for led := range s.iterateLedShards(getEndpoint, needsErasure) {
			splits := led.replica.splits.Load()
			led.target.proposeWithoutResult(&journalpb.Command{
				Action:   &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}},
				Coverage: journalpb.NewCoverage(len(splits.Children), splits.OriginSplitID),
			})
		}
	}
}

// callAfterPurges repeats call, and finishes the purges of shard, while one of them refuses it.
func (c *Client) callAfterPurges(ctx context.Context, shard int, call func() error) error {
	for {
		if err := call(); !errors.Is(err, errPendingPurge) {
			return err
		}
		if err := c.FinishPurges(ctx, shard); err != nil {
			return err
		}
	}
}
