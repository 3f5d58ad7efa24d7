package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/metadata/split"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// splitRetryDelay follows a step without progress. It adds to the pause of a range after a failure.
	splitRetryDelay = 50 * time.Millisecond
	// splitStepTimeout ends a step whose child has no leader, so that the driver notices a loss of leadership.
	splitStepTimeout = 10 * time.Second
	// splitWarningInterval separates the log messages about a split that fails to advance.
	splitWarningInterval = 30 * time.Second
)

// SplitNetwork reaches the other shards from a metadata node.
type SplitNetwork struct {
	// Client need not know any route.
	Client *Client
	Pool   *rpc.Pool
	// ListVoterAddresses returns the nodes on which the cluster map places a shard.
	ListVoterAddresses func(shard int) []string
}

// Execute implements split.Shards.
func (n SplitNetwork) Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error) {
	return n.Client.transport.Execute(ctx, shard, command)
}

// Query implements split.Shards.
func (n SplitNetwork) Query(ctx context.Context, shard int, query *journalpb.Query) (*journalpb.Answer, error) {
	return n.Client.transport.Query(ctx, shard, query)
}

// QueryVoters implements split.Environment. A voter answers after a read barrier, so it has applied what it reports.
func (n SplitNetwork) QueryVoters(ctx context.Context, shard int, query *journalpb.Query) ([]*journalpb.Answer, error) {
	addresses := n.ListVoterAddresses(shard)
	if len(addresses) == 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster map has no voters of shard %d", shard)
	}
	answers := make([]*journalpb.Answer, len(addresses))
	var calls errgroup.Group
	for index, address := range addresses {
		answers[index] = &journalpb.Answer{}
		calls.Go(func() error {
			return n.Pool.Call(ctx, address, methodQuery, &shardpb.QueryRequest{Group: getGroup(shard), Query: query, AllowsFollower: true}, answers[index])
		})
	}
	return answers, calls.Wait()
}

// QueryLeaderAt is Query for a shard that the map may lack, and whose leader is at address. It converts a refusal to an error.
func (n SplitNetwork) QueryLeaderAt(ctx context.Context, address string, shard int, query *journalpb.Query) (*journalpb.Answer, error) {
	answer := &journalpb.Answer{}
	if err := n.Pool.Call(ctx, address, methodQuery, &shardpb.QueryRequest{Group: getGroup(shard), Query: query}, answer); err != nil {
		return nil, err
	}
	return answer, convertRefusal(answer.Refusal)
}

// splitEnvironment implements split.Environment.
type splitEnvironment struct {
	SplitNetwork
	parent *endpoint
	logger *slog.Logger
}

// checkInjectedFault lets a test stop a split before any of its steps.
func (e splitEnvironment) checkInjectedFault(command *journalpb.Command) error {
	step := command.GetSplit().ProtoReflect()
	if name := string(step.WhichOneof(step.Descriptor().Oneofs().Get(0)).Name()); fault.IsSplitStepBlocked(name) {
		e.logger.Warn("an injected fault blocks the split step " + name)
		return rpc.Errorf(rpc.Unavailable, "an injected fault blocks the step %s", name)
	}
	return nil
}

func (e splitEnvironment) Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error) {
	if err := e.checkInjectedFault(command); err != nil {
		return nil, err
	}
	return e.SplitNetwork.Execute(ctx, shard, command)
}

func (e splitEnvironment) ViewParent(read func(kv.Reader) error) error {
	return e.parent.group.View(read)
}

func (e splitEnvironment) ThrottleRange(child *journalpb.ChildRecord, credit int) {
	e.parent.proposer.addSplitCredit(child, credit)
}

func (e splitEnvironment) Now() time.Time { return e.parent.clock.Now() }

func (e splitEnvironment) ProposeInParent(ctx context.Context, command *journalpb.Command) (*journalpb.Result, error) {
	encoded, err := command.MarshalVT()
	if err = cmp.Or(err, e.checkInjectedFault(command)); err != nil {
		return nil, err
	}
	result, err := e.parent.group.Propose(ctx, e.parent.encodeBatch([]pendingCommand{{encoded: encoded}}))
	if err != nil {
		return nil, err
	}
	if refusal, isRefused := result.(error); isRefused {
		return nil, refusal // The shard is being restored from a backup.
	}
	return result.(appliedBatch).results[0], nil
}

// startSplitDriver starts the driver of a shard that this node leads, unless that runs already or has no work.
func (s *Service) startSplitDriver(ctx context.Context, id multiraft.GroupID, parent *endpoint) {
	hasWork := func() bool {
		return parent.group.Status().Role == multiraft.RoleLeader && s.getReplica(id).splits.Load().HasUnfinishedSplit
	}
	if !hasWork() || !parent.isDrivingSplit.CompareAndSwap(false, true) {
		return
	}
	s.workers.Go(func() {
		defer parent.isDrivingSplit.Store(false)
		driver := split.Driver{Environment: splitEnvironment{s.SplitNetwork, parent, s.logger}, Limits: split.DefaultLimits}
		for warningTime := time.Now(); ctx.Err() == nil && hasWork(); {
			stepContext, cancel := context.WithTimeout(ctx, splitStepTimeout)
			hasProgressed, err := driver.RunStep(stepContext)
			cancel()
			if hasProgressed && err == nil {
				warningTime = time.Now()
				continue
			}
			if errors.Is(err, split.ErrCopyDiffers) {
				s.getReplica(id).recordDamage(err.Error())
			}
			if time.Since(warningTime) > splitWarningInterval {
				warningTime = time.Now()
				s.logger.Warn("a split waits for its child group or for one of that group's voters", "group", id, "error", err)
			}
			_ = wait.Sleep(ctx, splitRetryDelay) // The loop checks ctx.
		}
	})
}
