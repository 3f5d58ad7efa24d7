package shard

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/shard/shardpb"
)

// FeedInterval bounds the feed writes of a node, which otherwise number gateways times Raft entries.
var FeedInterval = settings.Duration("metadata.feed_interval", 20*time.Millisecond,
	"Period at which a busy shard sends its entries to each gateway, at most 100ms. An idle shard sends at once.")

const maxFeedInterval = 100 * time.Millisecond

func (s *Service) serveFeed(ctx context.Context, host *multiraft.Host, request *shardpb.FeedRequest, send func(*shardpb.FeedMessage) error) error {
	id := multiraft.GroupID(request.Group)
	source := s.getReplica(id)
	if source == nil {
		return rpc.Errorf(rpc.NotLeader, "this node has no replica of group %d", id)
	}
	// After the barrier this replica has reached any position that the client received from another.
	group := host.Group(id)
	if err := waitForReadBarrier(ctx, group, func() {}); err != nil {
		return multiraft.ToRPCError(err)
	}
	if reason := source.checkHistory(group, request.HistoryId); reason != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%s", reason.Detail)
	}
	s.metrics.feeds.Inc()
	defer s.metrics.feeds.Dec()
	confirmations := make(chan struct{})
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return confirmPeriodically(ctx, group, confirmations) })
	tasks.Go(func() error {
		return s.sendEvents(ctx, source, request.AfterPosition, confirmations, func(message *shardpb.FeedMessage) error {
			if status := group.Status(); message.IsConfirmed && status.Role != multiraft.RoleLeader {
				message.LeaderAddress = status.Leader.Address
			}
			return send(message)
		})
	})
	return tasks.Wait()
}

// confirmPeriodically sends to confirmations after each read barrier, and returns when one fails.
func confirmPeriodically(ctx context.Context, group *multiraft.Group, confirmations chan<- struct{}) error {
	ticker := time.NewTicker(ConfirmationInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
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
func (s *Service) sendEvents(ctx context.Context, source *replica, position *uint64, confirmations <-chan struct{},
	send func(*shardpb.FeedMessage) error) error {
	isConfirmationDue := true
	for {
		message, changed, err := source.readEvents(position)
		if err != nil {
			return err
		}
		position = &message.Position
		message.IsConfirmed = isConfirmationDue && changed != nil
		if err := send(message); err != nil {
			return err
		}
		if changed == nil {
			continue
		}
		if interval := min(FeedInterval.Get(s.settings), maxFeedInterval); interval > 0 && len(message.Frames) > 0 {
			// All feeds resume at the same instants, so those to one gateway share a write.
			time.Sleep(multiraft.GetDelayUntilMultiple(time.Now(), interval))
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
