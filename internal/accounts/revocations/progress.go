package revocations

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// replayWaitTimeout is how long a request waits for the replay. It exceeds collectionGracePeriod.
const replayWaitTimeout = 3 * time.Second

// progress says that the control group has the repeated revocations of historyID, and so has every shard
// that does not descend from one of the base shards in pendingShards. It is immutable.
type progress struct {
	historyID     string
	pendingShards map[int]bool
}

// WaitUntilRepeated returns nil once a starting gateway should accept requests. The wait is limited, so that
// a shard without a quorum does not keep it from serving the others, nor a missing storage node from serving the operator.
func (l *Log) WaitUntilRepeated(ctx context.Context) error {
	l.probeForLaterHistory(ctx, func(*clustermap.Node) bool { return true }) // A map that has just been loaded lists every node as up.
	if l.WaitForAccounts(ctx) == nil {
		shardContext, cancel := context.WithTimeout(ctx, shard.QuorumWaitTimeout)
		defer cancel()
		_, _ = l.progress.WaitUntil(shardContext, func(reached progress) bool { return len(reached.pendingShards) == 0 })
	}
	return ctx.Err()
}

// WaitForAccounts returns nil once the accounts and links of the map's history may be served.
func (l *Log) WaitForAccounts(ctx context.Context) error {
	return l.waitForProgress(ctx, func(reached progress) bool { return reached.historyID == l.control.Map().HistoryID })
}

// WaitForShard is a shard.ReplayGate.
func (l *Log) WaitForShard(ctx context.Context, shardIndex int, historyID string) error {
	return l.waitForProgress(ctx, func(reached progress) bool {
		return reached.historyID == historyID && !reached.pendingShards[shardIndex]
	})
}

func (l *Log) waitForProgress(ctx context.Context, isReached func(progress) bool) error {
	if isReached(l.progress.Load()) {
		return l.checkHistoryIsCurrent()
	}
	ctx, cancel := context.WithTimeout(ctx, replayWaitTimeout)
	defer cancel()
	if _, err := l.progress.WaitUntil(ctx, isReached); err != nil {
		return accounts.ErrReplayPending
	}
	return l.checkHistoryIsCurrent()
}
