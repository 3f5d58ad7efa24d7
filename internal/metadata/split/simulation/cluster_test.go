package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/resharding"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/split"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// cluster is the state of one run.
type cluster struct {
	scheduler
	checker

	ctx       context.Context
	processes sync.WaitGroup
	limits    journal.ChunkLimits

	// maps holds the versions to which a forced recovery of the control group may return. The last is current.
	maps          []*clustermap.Map
	groups        []*group
	leftOutGroups []*group
	gcEpoch       uint64
	nodes         []*node
	nodeCount     int

	stopCoordinator context.CancelFunc
	coordinator     *resharding.Coordinator
}

func (c *cluster) getMap() *clustermap.Map { return c.maps[len(c.maps)-1] }

func (c *cluster) editMap(edit func(*mapedit.Builder) error) error {
	builder := mapedit.NewBuilder(c.getMap(), time.Now())
	if err := edit(builder); err != nil {
		return err
	}
	c.maps = append(c.maps, &builder.Map)
	for len(c.groups) < builder.ShardCount() {
		c.groups = append(c.groups, newEmptyGroup(len(c.groups)))
	}
	return nil
}

// node is a process with a cached map. It implements shard.Transport and resharding.Control.
type node struct {
	cluster   *cluster
	name      string
	random    *rand.Rand
	cachedMap atomic.Pointer[clustermap.Map]
}

func (c *cluster) newNode(role string) *node {
	c.nodeCount++
	created := &node{cluster: c, name: fmt.Sprintf("%s-%d", role, c.nodeCount), random: rand.New(rand.NewPCG(c.random.Uint64(), 0))}
	created.cachedMap.Store(c.getMap())
	return created
}

func (n *node) newClient() *shard.Client {
	return shard.NewClientWithTransport(n, func() shard.Cluster { return shard.NewCluster(n.Map()) })
}

func (n *node) Map() *clustermap.Map { return n.cachedMap.Load() }

func (n *node) Refresh(ctx context.Context) (*clustermap.Map, error) {
	return callRemotely(ctx, &n.cluster.scheduler, n.name+" refresh", func() (*clustermap.Map, error) {
		n.cachedMap.Store(n.cluster.getMap())
		return n.Map(), nil
	})
}

func (n *node) UpdateMap(ctx context.Context, update *controlpb.MapUpdate, _ ...*accounts.AuditEvent) error {
	c, encoded := n.cluster, proto.CloneOf(update)
	label := fmt.Sprintf("%s update %v %v %d", n.name, update.GetStartSplit(), update.GetPublishSplit(), update.GetFinishedSplitId())
	_, err := callRemotely(ctx, &c.scheduler, label, func() (bool, error) {
		err := c.editMap(func(builder *mapedit.Builder) error { return builder.ApplyUpdate(encoded) })
		c.recordTrace("map has splits %v and pending splits %v", c.getMap().Splits, c.getMap().PendingSplits)
		return true, err
	})
	return err
}

func (n *node) Execute(ctx context.Context, shardIndex int, command *journalpb.Command) (*journalpb.Result, error) {
	return n.executeInGroup(ctx, shardIndex, command, func() *group { return n.cluster.findGroup(shardIndex) }, nil)
}

// executeInGroup takes the parent whose driver sends command, or nil.
func (n *node) executeInGroup(ctx context.Context, shardIndex int, command *journalpb.Command, findGroup func() *group, parent *group) (*journalpb.Result, error) {
	c, sent := n.cluster, proto.CloneOf(command)
	label := fmt.Sprintf("%s to shard %d: %T %T in %s", n.name, shardIndex, sent.Action, sent.GetSplit().GetAction(), sent.HistoryId)
	return callRemotely(ctx, &c.scheduler, label, func() (*journalpb.Result, error) {
		target := findGroup()
		if target == nil {
			return nil, errLost
		}
		result := c.applyAndCheck(target, sent, parent)
		c.recordTrace("%s, namespace %x, left out %t: seq %d %s", label, sent.Namespace, target.isLeftOut, result.Seq, result.Refusal.GetCode())
		return result, nil
	})
}

func (n *node) Query(ctx context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	return n.queryGroup(ctx, shardIndex, query, func() *group { return n.cluster.findGroup(shardIndex) })
}

func (n *node) queryGroup(ctx context.Context, shardIndex int, query *journalpb.Query, findGroup func() *group) (*journalpb.Answer, error) {
	c, sent := n.cluster, proto.CloneOf(query)
	label := fmt.Sprintf("%s to shard %d: %d in %s", n.name, shardIndex, sent.Type, sent.HistoryId)
	return callRemotely(ctx, &c.scheduler, label, func() (*journalpb.Answer, error) {
		if target := findGroup(); target != nil {
			return c.answerAndCheck(target, sent), nil
		}
		return nil, errLost
	})
}

func (n *node) Subscribe(context.Context, int, *shard.FeedFilter, func(*shard.FeedBatch)) {
	panic("the simulation models feeds with watchers")
}

func (c *cluster) findGroup(shardIndex int) *group {
	if shardIndex >= len(c.groups) {
		return nil
	}
	return c.groups[shardIndex]
}

// driverProcess implements split.Environment.
type driverProcess struct {
	*node
	ctx    context.Context
	stop   context.CancelFunc
	parent *group
	// staleIndex is the last entry that a deposed leader has applied, or 0.
	staleIndex int
}

func (d *driverProcess) Now() time.Time { return time.Now() }

func (d *driverProcess) ThrottleRange(*journalpb.ChildRecord, int) {}

func (d *driverProcess) ViewParent(read func(kv.Reader) error) error {
	state := callLocally(d.ctx, &d.cluster.scheduler, d.name+" view", func() *kv.Memory {
		if d.staleIndex == 0 {
			return d.parent.state.Clone()
		}
		d.staleIndex = min(d.staleIndex+d.cluster.random.IntN(2), len(d.parent.log)-1)
		return d.parent.log[d.staleIndex].state.Clone()
	})
	if state == nil {
		return d.ctx.Err()
	}
	return read(state)
}

func (d *driverProcess) ProposeInParent(ctx context.Context, command *journalpb.Command) (*journalpb.Result, error) {
	return d.executeInGroup(ctx, d.parent.shard, command, func() *group { return d.parent }, nil)
}

// findChild lets replicas that were left out reach both those of the child and the recovered ones.
func (d *driverProcess) findChild(shardIndex int) *group {
	c := d.cluster
	if index := slices.IndexFunc(c.leftOutGroups, func(other *group) bool { return other.shard == shardIndex }); index >= 0 && d.parent.isLeftOut && c.drawPercent(50) {
		return c.leftOutGroups[index]
	}
	return c.findGroup(shardIndex)
}

func (d *driverProcess) Execute(ctx context.Context, shardIndex int, command *journalpb.Command) (*journalpb.Result, error) {
	return d.executeInGroup(ctx, shardIndex, command, func() *group { return d.findChild(shardIndex) }, d.parent)
}

func (d *driverProcess) Query(ctx context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	return d.queryGroup(ctx, shardIndex, query, func() *group { return d.findChild(shardIndex) })
}

func (d *driverProcess) QueryVoters(ctx context.Context, shardIndex int, query *journalpb.Query) (answers []*journalpb.Answer, _ error) {
	for voter := range len(d.parent.voterIndexes) {
		answer, err := d.queryGroup(ctx, shardIndex, query, func() *group {
			if child := d.findChild(shardIndex); child != nil && child.replicateToVoter(voter) {
				return child
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

// startBackgroundWork starts what the leaders of the shards do by themselves, and stops the drivers without work.
func (c *cluster) startBackgroundWork() {
	for _, parent := range slices.Concat(c.groups, c.leftOutGroups) {
		switch hasWork := parent.machine.GetSplitSummary().HasUnfinishedSplit; {
		case hasWork && parent.driver == nil:
			c.startDriver(parent)
		case !hasWork && parent.driver != nil:
			parent.driver.stop()
			parent.driver = nil
		}
		if !parent.isLeftOut && !parent.isRecordingHistory && parent.checkHistory(c.getMap().HistoryID) != nil {
			c.startRecordingHistory(parent)
		}
	}
}

func (c *cluster) startDriver(parent *group) {
	process := &driverProcess{node: c.newNode("driver"), parent: parent}
	process.ctx, process.stop = context.WithCancel(c.ctx)
	parent.driver = process
	c.processes.Go(func() {
		driver := split.Driver{Environment: process, Limits: c.limits}
		for process.ctx.Err() == nil {
			if hasProgressed, err := driver.RunStep(process.ctx); !hasProgressed || err != nil {
				_ = wait.Sleep(process.ctx, 50*time.Millisecond)
			}
		}
	})
}

func (c *cluster) startRecordingHistory(target *group) {
	target.isRecordingHistory = true
	_ = c.editMap(func(*mapedit.Builder) error { return nil }) // A recovered shard records its epoch in the map.
	process, current := c.newNode("history"), c.getMap()
	history := &journalpb.History{Id: current.HistoryID, RecoveryEpoch: target.recoveryEpoch, MapVersion: current.Version}
	if number := current.GetHistoryNumber(); number > 0 {
		history.Fence, history.FileIdFloor = c.gcEpoch, number<<32
	}
	c.processes.Go(func() {
		if split.CompleteHistory(c.ctx, process, current, target.shard, history) == nil {
			command := &journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}}
			_, _ = process.executeInGroup(c.ctx, target.shard, command, func() *group { return target }, nil)
		}
		_ = wait.Sleep(c.ctx, 100*time.Millisecond)
		callLocally(c.ctx, &c.scheduler, process.name, func() bool { target.isRecordingHistory = false; return true })
	})
}

// restartCoordinator models a new leader of the control group.
func (c *cluster) restartCoordinator() {
	if c.stopCoordinator != nil {
		c.stopCoordinator()
	}
	process := c.newNode("coordinator")
	c.nodes = append(c.nodes, process)
	ctx, stop := context.WithCancel(c.ctx)
	coordinator := &resharding.Coordinator{
		Control: process, Shards: process.newClient(), IsLeader: func() bool { return ctx.Err() == nil }, Logger: slog.New(slog.DiscardHandler),
		FlushOutbox: func(context.Context, int) error { return nil },
		CountGroups: func(ctx context.Context) (int, string) {
			return callLocally(ctx, &c.scheduler, process.name+" count", func() int { return len(c.groups) + 1 }), ""
		},
	}
	c.coordinator, c.stopCoordinator = coordinator, stop
	c.processes.Go(func() { coordinator.Run(ctx) })
}
