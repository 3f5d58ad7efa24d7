package shard

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// erasureInterval is the period at which a leader advances the purges that no gateway finishes.
const erasureInterval = 100 * time.Millisecond

var errPendingPurge = errors.New("a purge is not finished")

// finishPurgesPeriodically erases the purged files of the shards that this node leads, until ctx ends.
func (s *Service) finishPurgesPeriodically(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	for wait.Sleep(ctx, erasureInterval) == nil {
		s.mutex.RLock()
		replicas := maps.Clone(s.replicas)
		s.mutex.RUnlock()
		for id, replica := range replicas {
			// A shard that is being restored has no history yet, and must stay unchanged.
			if !replica.hasPendingPurges.Load() || replica.history.Load() == nil {
				continue
			}
			if target, err := getEndpoint(uint32(id)); err == nil && target.group.Status().Role == multiraft.RoleLeader {
				splits := replica.splits.Load()
				target.proposeWithoutResult(&journalpb.Command{
					Action:   &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}},
					Coverage: journalpb.NewCoverage(len(splits.Children), splits.OriginSplitID),
				})
			}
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
