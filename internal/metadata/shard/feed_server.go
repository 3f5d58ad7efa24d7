package shard

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// roundsPerFeedMessage bounds the feed writes of a busy node, which otherwise number gateways times Raft entries.
const roundsPerFeedMessage = 4

// A feed whose message has minUndelayedFeedBytes is cheap per entry, and continues after one round.
const minUndelayedFeedBytes = 4 << 10

func (s *Service) serveFeed(ctx context.Context, host *multiraft.Host, commands *proposer, request *shardpb.FeedRequest,
	send func(*shardpb.FeedMessage) error) error {
	id := multiraft.GroupID(request.Group)
	source := s.getReplica(id)
	if source == nil {
		// Without the backoff of this code, the client would prefer this node to replicas that timed out once.
		return rpc.Errorf(rpc.Unavailable, "this node has no replica of group %d", id)
	}
	// After the barrier this replica has reached any position that the client received from another.
	group := host.Group(id)
	if err := waitForReadBarrier(ctx, group, func() {}); err != nil {
		return multiraft.ToRPCError(err)
	}
	if reason := source.checkHistory(group, request.HistoryId); reason != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%s", reason.Detail)
	}
	if source.splits.Load().IsImporting {
		return rpc.Errorf(rpc.Unavailable, "group %d is the child of a split, and is not active yet", id)
	}
	s.metrics.feeds.Inc()
	defer s.metrics.feeds.Dec()
	var selection *feedSelection
	if request.FilterId != 0 {
		selection = newFeedSelection(request, commands)
		defer selection.close()
		s.feedSelections.Store(request.FilterId, selection)
		defer s.feedSelections.Delete(request.FilterId)
	}
	confirmations := make(chan struct{})
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return confirmPeriodically(ctx, group, confirmations) })
	tasks.Go(func() error {
		startTime, sentChildCount := time.Now(), 0
		return sendEvents(ctx, host, source, request.AfterPosition, confirmations, func(message *shardpb.FeedMessage) error {
			if selection != nil {
				if err := selection.filterMessage(message); err != nil {
					return err
				}
			}
			children := source.splits.Load().Children
			if message.ChildCount = uint32(len(children)); len(children) != sentChildCount {
				message.Children, sentChildCount = children, len(children)
			}
			if !message.IsConfirmed && !message.IsReset && len(message.Frames)+len(message.Removals)+len(message.Purges)+len(message.Omissions)+len(message.Children) == 0 {
				return nil
			}
			if status := group.Status(); message.IsConfirmed && status.Role != multiraft.RoleLeader {
				message.LeaderAddress = status.Leader.Address
			}
			commands.reportDelays(message, time.Duration(message.RoundIntervalNs))
			message.StreamAgeNs = int64(time.Since(startTime))
			return send(message)
		})
	})
	return tasks.Wait()
}

// confirmPeriodically sends to confirmations after each read barrier, and returns when one fails.
func confirmPeriodically(ctx context.Context, group *multiraft.Group, confirmations chan<- struct{}) error {
	// All feeds confirm at the same instants, so those of a shard share a barrier and those to a gateway a write.
	timer := time.NewTimer(pacing.GetDelayUntilMultiple(time.Now(), ConfirmationInterval))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
		}
		timer.Reset(pacing.GetDelayUntilMultiple(time.Now(), ConfirmationInterval))
		if err := waitForReadBarrier(ctx, group, func() {}); err != nil {
			return multiraft.ToRPCError(err)
		}
		select {
		case <-ctx.Done():
		case confirmations <- struct{}{}:
		}
	}
}

// sendEvents starts directly after a read barrier. It marks a message as
// confirmed only if no event that was applied before the barrier follows it.
func sendEvents(ctx context.Context, host *multiraft.Host, source *replica, position *uint64, confirmations <-chan struct{},
	send func(*shardpb.FeedMessage) error) error {
	isConfirmationDue := true
	for {
		message, changed, err := source.readEvents(position)
		if err != nil {
			return err
		}
		position = &message.Position
		message.IsConfirmed = isConfirmationDue && changed != nil
		roundInterval, hasEntries := host.GetRoundInterval(), len(message.Frames) > 0
		message.RoundIntervalNs = int64(roundInterval)
		if err := send(message); err != nil {
			return err
		}
		if changed == nil {
			continue
		}
		if roundInterval > 0 && hasEntries {
			// All feeds resume at the same instants, so those to one gateway share a write.
			if len(message.Frames) < minUndelayedFeedBytes {
				roundInterval *= roundsPerFeedMessage
			}
			time.Sleep(pacing.GetDelayUntilMultiple(time.Now(), roundInterval))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-confirmations:
			isConfirmationDue = true
		case <-changed:
			isConfirmationDue = false
		}
	}
}
