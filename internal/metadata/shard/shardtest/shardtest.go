// Package shardtest runs journal shards in memory, without Raft or a network.
package shardtest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// HistoryID is the history ID that clients from NewClient report.
const HistoryID = "test-history"

// NewClient returns a client of shardCount new shards, whose commands take their time from now.
func NewClient(shardCount int, now func() time.Time) *shard.Client {
	return NewTransport(shardCount, now).NewClient()
}

// NewClient returns a client of t that follows its cluster version.
func (t *Transport) NewClient() *shard.Client {
	return shard.NewClientWithTransport(t, func() shard.Cluster {
		return shard.Cluster{ShardCount: len(t.shards), HistoryID: HistoryID, Version: t.ClusterVersion.Load()}
	})
}

// Transport is a shard.Transport that runs the real state machine on the caller's goroutine.
type Transport struct {
	// ClusterVersion is that of new entries. Raising it simulates a finalization.
	ClusterVersion atomic.Uint32
	// NameCache serves searches. It may be nil.
	NameCache *nameindex.Cache

	now    func() time.Time
	mutex  sync.Mutex
	shards []memoryShard
}

type memoryShard struct {
	state   *kv.Memory
	machine *journal.Machine
	events  []journal.Events
	// changed is closed and replaced when events grows.
	changed chan struct{}
}

// NewTransport returns the transport of NewClient.
func NewTransport(shardCount int, now func() time.Time) *Transport {
	return NewTransportAtVersion(api.LatestClusterVersion, shardCount, now)
}

// NewTransportAtVersion is NewTransport for a cluster at clusterVersion.
func NewTransportAtVersion(clusterVersion uint32, shardCount int, now func() time.Time) *Transport {
	transport := &Transport{now: now}
	transport.ClusterVersion.Store(clusterVersion)
	for index := range shardCount {
		state := kv.NewMemory()
		machine, err := journal.NewMachine(state)
		if err != nil {
			panic(fmt.Sprintf("empty state is refused: %v", err))
		}
		transport.shards = append(transport.shards, memoryShard{state: state, machine: machine, changed: make(chan struct{})})
		action := &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: HistoryID}}
		_, _ = transport.Execute(context.Background(), index, &journalpb.Command{Action: action}) // The command always encodes.
	}
	return transport
}

// Execute implements shard.Transport.
func (t *Transport) Execute(_ context.Context, shardIndex int, command *journalpb.Command) (*journalpb.Result, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	clusterVersion := t.ClusterVersion.Load()
	if refusal := journal.CheckCommandVersion(encoded, clusterVersion); refusal != nil {
		return &journalpb.Result{Refusal: refusal}, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := &t.shards[shardIndex]
	results, events := target.machine.Apply(target.state, journal.EncodeBatch(clusterVersion, t.now().UnixNano(), 0, [][]byte{encoded}))
	if !events.IsEmpty() {
		target.events = append(target.events, events)
		close(target.changed)
		target.changed = make(chan struct{})
	}
	return results[0], nil
}

// Query implements shard.Transport.
func (t *Transport) Query(_ context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	query.ArrivalUnixNano = t.now().UnixNano()
	return journal.AnswerIndexedQuery(t.shards[shardIndex].state, query, t.NameCache), nil
}

// Subscribe implements shard.Transport. It delivers the entries of all namespaces.
func (t *Transport) Subscribe(ctx context.Context, shardIndex int, filter *shard.FeedFilter, receive func(*shard.FeedBatch)) {
	if filter != nil {
		go filter.ConfirmAdditions(ctx)
	}
	delivered, changed := t.getEvents(shardIndex)
	receive(&shard.FeedBatch{IsReset: true, IsConfirmed: true})
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(shard.ConfirmationInterval):
		}
		deliveredCount := len(delivered)
		delivered, changed = t.getEvents(shardIndex)
		batch := &shard.FeedBatch{IsConfirmed: true}
		for _, events := range delivered[deliveredCount:] {
			// The state machine's own frames always parse.
			batch.Entries, _, _ = wire.ParseFrames(batch.Entries, events.Frames)
			batch.Removals = append(batch.Removals, events.Removals...)
			batch.Purges = append(batch.Purges, events.Purges...)
		}
		receive(batch)
	}
}

func (t *Transport) getEvents(shardIndex int) ([]journal.Events, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.shards[shardIndex].events, t.shards[shardIndex].changed
}
