package shard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// Seqs repeat after a restore or a forced recovery, and a gateway's map may still name the old
// history. Each shard therefore records its own history ID and compares it with that of every
// command, query and feed. journal/history-id.md has the alternatives.
const (
	// historyCheckInterval is the period at which a leader compares its record with its map.
	historyCheckInterval = 100 * time.Millisecond
	// maxHistoryAttempts lets a client wait about two seconds for the shard and its own map to agree.
	maxHistoryAttempts = 20
)

var errOtherHistory = errors.New("the cached cluster map and the shard disagree on the history")

// HistorySource reads the cluster's history ID and version from the control group.
type HistorySource interface {
	// GetCachedHistoryID does not block. It returns "" until the map is known.
	GetCachedHistoryID() string
	// GetCachedClusterVersion does not block. It returns api.BaseClusterVersion until the map is known.
	GetCachedClusterVersion() uint32
	// ReadHistory returns the record for a shard in recoveryEpoch, from a linearizable read.
	// It fails if a restore or a forced recovery has replaced the local replica.
	ReadHistory(ctx context.Context, groupID multiraft.GroupID, recoveryEpoch uint64) (*journalpb.History, error)
}

func (r *replica) checkHistory(group *multiraft.Group, historyID string) *journalpb.Refusal {
	return journal.CheckHistory(r.history.Load(), group.Status().RecoveryEpoch, historyID)
}

// GetHistoryMapVersion returns the map version of the history that the local replica of a shard has applied in recoveryEpoch, or 0.
func (s *Service) GetHistoryMapVersion(id multiraft.GroupID, recoveryEpoch uint64) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if local := s.replicas[id]; local != nil {
		if recorded := local.history.Load(); recorded.GetRecoveryEpoch() == recoveryEpoch {
			return recorded.GetMapVersion()
		}
	}
	return 0
}

// recordHistories updates the history records and format versions of the shards that this node leads, until ctx ends.
// A shard whose record is current does not need the control group.
func (s *Service) recordHistories(ctx context.Context, getEndpoint func(group uint32) (*endpoint, error)) {
	for wait.Sleep(ctx, historyCheckInterval) == nil {
		var updates sync.WaitGroup
		for led := range s.iterateLedShards(getEndpoint, nil) {
			id, replica, target := led.id, led.replica, led.target
			if replica.checkHistory(target.group, s.histories.GetCachedHistoryID()) == nil {
				if max(replica.getFormatVersion(), api.BaseClusterVersion) < s.histories.GetCachedClusterVersion() {
					target.group.ProposeAsync(target.encodeBatch(nil), func(any, error) {}) // An empty entry raises the version of an idle shard.
				}
				continue
			}
			updates.Go(func() {
				// The ID changes before a shard is recovered, so a read that follows that of the epoch returns the new ID.
				if history, err := s.histories.ReadHistory(ctx, id, target.group.Status().RecoveryEpoch); err == nil && !isTruncatedChild(replica.history.Load(), history) {
					target.proposeWithoutResult(&journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}})
				}
			})
		}
		updates.Wait()
	}
}

// isTruncatedChild reports that a child was recovered before the ID changed, as for its adoption. It must wait for the new ID.
func isTruncatedChild(recorded, next *journalpb.History) bool {
	return next.IsChild && next.Id == recorded.GetId() && next.RecoveryEpoch != recorded.GetRecoveryEpoch()
}

// callInHistory passes the history ID of the cluster map to call, and repeats that while the shard
// has another. It gives api.CodeHistoryMismatch if requiredID is set and is not the map's.
func (c *Client) callInHistory(ctx context.Context, requiredID string, call func(historyID string) error) error {
	for attemptCount := 1; ; attemptCount++ {
		historyID := c.getCluster().HistoryID
		if err := api.CheckHistoryID(requiredID, historyID); err != nil {
			return err
		}
		err := call(historyID)
		if !errors.Is(err, errOtherHistory) || attemptCount == maxHistoryAttempts || wait.Sleep(ctx, historyCheckInterval) != nil {
			return err
		}
	}
}
