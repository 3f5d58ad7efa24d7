package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// feedTimeout is how long a client waits for a confirmation before it tries another replica.
	feedTimeout = 3 * ConfirmationInterval
	// feedRetryDelay separates attempts while no replica serves the feed.
	feedRetryDelay = 20 * time.Millisecond
	// silentReplicaBackoff is how long a replica is avoided after a timeout.
	silentReplicaBackoff = 5 * time.Second
	// maxFeedEntryBytes keeps the entries out of a feed that would delay the confirmations and replies on its connection.
	maxFeedEntryBytes = 256 << 10
)

var errFeedTimeout = errors.New("the feed was not confirmed in time")

// subscription is the client side of one shard's feed. It prefers the leader,
// which applies first, and uses a follower while it cannot reach the leader.
type subscription struct {
	transport *rpcTransport
	group     uint32
	filter    *FeedFilter // may be nil
	receive   func(*FeedBatch)
	// position is nil before the first message. It belongs to historyID.
	position  *uint64
	historyID string
	// retryTimes holds the time from which each failed address is preferred again.
	retryTimes map[string]time.Time
	// confirmedAddress sent the last confirmation. leaderTerm is the newest term that the router has reported.
	confirmedAddress string
	leaderTerm       uint64
	// hasAbandonedMessage is set if a stream has ended during the transfer of the message after position.
	hasAbandonedMessage bool
}

// Subscribe implements Transport.
func (t *rpcTransport) Subscribe(ctx context.Context, shard int, filter *FeedFilter, receive func(*FeedBatch)) {
	feed := &subscription{transport: t, group: getGroup(shard), filter: filter, receive: receive, retryTimes: map[string]time.Time{}}
	for leaderHint := ""; ; {
		address := feed.chooseReplica(leaderHint)
		err := feed.streamFrom(ctx, address)
		t.followerAddresses.Delete(feed.group)
		feed.retryTimes[address] = time.Now()
		if errors.Is(err, errFeedTimeout) || rpc.GetCode(err) == rpc.Unavailable {
			feed.retryTimes[address] = time.Now().Add(silentReplicaBackoff)
		}
		leaderHint = ""
		if rpcError, ok := errors.AsType[*rpc.Error](err); ok {
			leaderHint = rpcError.Hint
		}
		if wait.Sleep(ctx, feedRetryDelay) != nil {
			return
		}
	}
}

func (s *subscription) isEligible(address string) bool {
	return address != "" && !s.retryTimes[address].After(time.Now()) && s.transport.router.GetRelays()[address] == ""
}

// chooseReplica returns leaderHint if it is eligible, and otherwise the replica with the earliest retry time.
func (s *subscription) chooseReplica(leaderHint string) string {
	replicas := s.transport.router.ListReplicas(s.group)
	if s.isEligible(leaderHint) || len(replicas) == 0 {
		return leaderHint
	}
	return slices.MinFunc(replicas, func(a, b string) int { return s.retryTimes[a].Compare(s.retryTimes[b]) })
}

// streamFrom delivers events from address until the stream fails, times out or should move to the leader.
func (s *subscription) streamFrom(ctx context.Context, address string) error {
	if address == "" {
		return errors.New("no replica address is known")
	}
	if historyID := s.transport.getCluster().HistoryID; historyID != s.historyID {
		s.position, s.historyID = nil, historyID
	}
	subscriptionContext := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A message is abandoned once, because another replica may have a faster link. If its transfer
	// exceeds feedTimeout there too, it is completed, because every replica would send it again.
	getDrainContext := func() context.Context {
		if s.hasAbandonedMessage {
			return subscriptionContext
		}
		s.hasAbandonedMessage = true
		return ctx
	}
	watchdog := time.AfterFunc(feedTimeout, func() { cancel(errFeedTimeout) })
	defer watchdog.Stop()
	stopSearch := s.startLeaderSearch(ctx, address, cancel)
	defer stopSearch()
	request := &shardpb.FeedRequest{Group: s.group, AfterPosition: s.position, HistoryId: s.historyID}
	var updates sync.WaitGroup
	defer updates.Wait()
	defer cancel(nil)
	if s.filter != nil {
		request.FilterId, request.MaxEntryBytes = rand.Uint64()|1, maxFeedEntryBytes
		request.Namespaces, request.DeliveryLimits = s.filter.takeSnapshot()
	}
	// The first message shows that the server knows FilterId.
	startUpdates := sync.OnceFunc(func() {
		if s.filter != nil {
			updates.Go(func() { cancel(s.sendFilterChanges(ctx, address, request.FilterId)) })
		}
	})
	var delays delayEstimator
	var previousDelay time.Duration // of the previous confirmation
	err := rpc.StreamWithDrain(ctx, s.transport.pool, address, methodFeed, request, func(message *shardpb.FeedMessage) error {
		if s.hasAbandonedMessage = false; ctx.Err() != nil {
			message.IsConfirmed = false // Its age is unknown.
			return s.deliverMessage(message, 0)
		}
		if startUpdates(); message.IsConfirmed {
			s.transport.lastRoundInterval.Store(message.RoundIntervalNs)
			watchdog.Reset(feedTimeout)
			stopSearch()
			s.confirmedAddress = address
		}
		delay := delays.estimateDelay(time.Now(), time.Duration(message.StreamAgeNs))
		if err := s.deliverMessage(message, delay); err != nil || !message.IsConfirmed {
			return err
		}
		// After a pause of this process the delay falls at once. Behind a congested link it persists.
		if previousDelay > feedTimeout && delay > previousDelay-ConfirmationInterval/2 {
			return errFeedTimeout
		}
		previousDelay = delay
		return s.followLeader(address, message.LeaderAddress)
	}, getDrainContext)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s *subscription) sendFilterChanges(ctx context.Context, address string, filterID uint64) error {
	return s.filter.sendChanges(ctx, func(update *shardpb.FilterUpdate) error {
		update.FilterId = filterID
		callContext, cancel := context.WithTimeoutCause(ctx, feedTimeout, errFeedTimeout)
		defer cancel()
		if err := s.transport.pool.Call(callContext, address, methodUpdateFilter, update, nil); err != nil {
			return cmp.Or(context.Cause(callContext), err)
		}
		return nil
	})
}

// startLeaderSearch calls redirect if a newly elected leader is not at address. Without it, a
// subscription would wait feedTimeout for each unreachable metadata node in turn.
// The search owns the fields of s that it uses until stop returns.
func (s *subscription) startLeaderSearch(ctx context.Context, address string, redirect context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var search sync.WaitGroup
	search.Go(func() {
		for {
			leaderAddress, term, err := s.transport.router.WaitForLeader(ctx, s.group, s.leaderTerm)
			if err != nil {
				return
			}
			if s.leaderTerm = term; leaderAddress != address && leaderAddress != s.confirmedAddress {
				delete(s.retryTimes, leaderAddress)
				redirect(&rpc.Error{Code: rpc.NotLeader, Message: "another replica was elected", Hint: leaderAddress})
				return
			}
		}
	})
	return func() {
		cancel()
		search.Wait()
	}
}

// followLeader returns a redirect if address is a follower and its leader is eligible, and an error if address is slow.
func (s *subscription) followLeader(address, leaderAddress string) error {
	switch {
	case s.transport.router.GetRelays()[address] != "":
		return errFeedTimeout // Confirmations that queue behind a slow link arrive regularly, but ever later.
	case leaderAddress == "":
		s.transport.followerAddresses.Delete(s.group)
	case s.isEligible(leaderAddress):
		return &rpc.Error{Code: rpc.NotLeader, Message: "the replica is a follower", Hint: leaderAddress}
	default:
		s.transport.followerAddresses.Store(s.group, address)
	}
	return nil
}

func (s *subscription) deliverMessage(message *shardpb.FeedMessage, delay time.Duration) error {
	entries, size, err := wire.ParseFrames(nil, message.Frames)
	if err != nil {
		return err
	}
	if size != len(message.Frames) {
		return fmt.Errorf("feed message has an incomplete frame at offset %d of %d", size, len(message.Frames))
	}
	batch := &FeedBatch{IsReset: message.IsReset, Entries: entries, IsConfirmed: message.IsConfirmed, Delay: delay, Position: message.Position}
	for _, removal := range message.Removals {
		batch.Removals = append(batch.Removals, Removal{Namespace: api.NamespaceID(removal.Namespace), User: removal.User, RemainsViewer: removal.RemainsViewer})
	}
	for _, purge := range message.Purges {
		batch.Purges = append(batch.Purges, Purge{Namespace: api.NamespaceID(purge.Namespace), Seq: purge.Seq})
	}
	for _, omission := range message.Omissions {
		batch.Omissions = append(batch.Omissions, Omission{api.NamespaceID(omission.Namespace), omission.Seq, int(omission.Size)})
	}
	if len(message.Children) > 0 {
		batch.Splits, batch.historyID = DecodeChildren(int(s.group)-1, message.Children), s.historyID
	}
	s.transport.recordQueueReport(s.group, message, delay)
	s.position = &message.Position
	s.receive(batch)
	return nil
}
