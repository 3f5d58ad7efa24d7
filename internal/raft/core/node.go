// Package core is the replication protocol of one metadata node: Raft for many
// groups, restart recovery, membership convergence and state hash comparison.
//
// It has no goroutines, clock or I/O. A driver calls the methods of Node from
// one goroutine, ends each burst of calls with Flush, and performs the Effects.
// Production and the seeded simulation differ only in that driver.
package core

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tessera-drive/tessera/internal/raft/archive"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

// Effects is the I/O that a Node requests. No method blocks. Each done callback
// runs later on the driver's goroutine. After a local storage error the driver
// calls Stop instead.
type Effects interface {
	// Send transmits batch, which may be lost, delayed, reordered or duplicated.
	Send(to group.Peer, batch *replicapb.Batch)
	// WriteLog calls wal.Log.Write. At most one call is outstanding.
	WriteLog(records []*replicapb.LogRecord, isCheckpoint bool, done func())
	// RunTask calls state.Store.RunTask. At most one call per group is outstanding.
	RunTask(task *state.Task, done func())
	// FlushState calls state.Store.Flush, and then Append and Trim of archive.Archive.
	// At most one call is outstanding.
	FlushState(pages []*replicapb.LogRecord, holds archive.Holds, done func())
	// ReadArchive calls archive.Archive.ReadPage.
	ReadArchive(id group.ID, replicaID, afterIndex uint64, done func(*replicapb.LogRecord))
	// FetchSnapshot receives a group's state from source. A failure yields nil.
	// onOpen receives the position of the state as soon as that is known.
	FetchSnapshot(id group.ID, source group.Peer, onOpen, done func(*replicapb.AppliedState))
	// DiscardSnapshot calls state.Store.DiscardSnapshot.
	DiscardSnapshot(keyspace uint32)
	// FindHashRange returns a key range of bounded size that starts at the group's HashCursor.
	FindHashRange(id group.ID, done func(*replicapb.KeyRange))
	// HashState hashes keys in a group's state as of this call.
	HashState(id group.ID, keys *replicapb.KeyRange, done func(hash []byte))
	// PublishStatus reports a group's status at each tick and at each change of
	// role, leader, term or membership.
	PublishStatus(status group.Status)
}

// Options configures a Node.
type Options struct {
	Self group.Peer
	// Seeds are addresses of other nodes, through which moved nodes find each other.
	Seeds   []string
	Effects Effects
	// Random yields replica IDs and nonces, so it must differ between starts.
	Random *rand.Rand
	Logger *slog.Logger
	// GetCheckpointBytes returns the log growth that triggers a truncation.
	GetCheckpointBytes func() int
	// GetHashIntervalTicks returns the period of state hash checks; zero disables them.
	GetHashIntervalTicks func() int
	// PageBytes, if set, replaces the default size of a page of entries.
	PageBytes uint64
	// IsApplySaturated reports that applying a group's entries leaves little idle time.
	IsApplySaturated func(id group.ID) bool
	// CopyStorage, if set, durably copies the log and the state of all groups. done runs like a callback of Effects.
	CopyStorage func(done func())
	// SkipRestartRecovery is the deliberate defect that trusts the local disk.
	SkipRestartRecovery bool
	// IgnoreIncarnations is the deliberate defect that lets two processes act under one replica ID.
	IgnoreIncarnations bool
}

// Node is the protocol state of all groups on one metadata node.
type Node struct {
	Options
	tick int
	// lineage is nil until the node has data, an invitation or a cluster map. The value never changes.
	lineage *uint64
	// copyWaiters is not empty while a copy of the storage is in progress.
	copyWaiters []func()

	replicasByGroup map[group.ID]*replica
	replicas        []*replica // in creation order, for determinism
	dirtyReplicas   []*replica
	outboxesByNode  map[string]*outbox
	outboxes        []*outbox
	// hintAddresses are pinged once, in the next period.
	hintAddresses    []string
	demotedAddresses []string
	isResigning      bool
	writer           logWriter
	// runningDeferredTask is the deferred task that started last, until it completes.
	runningDeferredTask *queuedTask
}

// NewNode restores a node from its stored states and log records. Every
// restored replica starts in recovery.
func NewNode(options Options, states map[group.ID]*replicapb.AppliedState, records []*replicapb.LogRecord) *Node {
	node := &Node{
		Options:         options,
		tick:            initialTick,
		replicasByGroup: make(map[group.ID]*replica),
		outboxesByNode:  make(map[string]*outbox),
	}
	node.writer = logWriter{node: node, pending: new(logBatch)}
	node.getOutbox(options.Self)
	logs := replayRecords(records)
	for _, id := range slices.Sorted(maps.Keys(states)) {
		local := node.getReplica(id)
		node.AdoptLineage(states[id].ResolveLineage())
		local.log = logs[id]
		local.adoptState(states[id])
		if local.id != 0 {
			local.startRecovery()
		}
	}
	node.writer.queueCheckpoint()
	node.writer.bytesSinceCheckpoint = node.writer.pending.size // or frequent restarts would prevent truncation
	return node
}

func (n *Node) getReplica(id group.ID) *replica {
	local := n.replicasByGroup[id]
	if local == nil {
		local = &replica{node: n, group: id, remotes: make(map[uint64]*remote)}
		n.replicasByGroup[id] = local
		n.replicas = append(n.replicas, local)
	}
	local.markDirty()
	return local
}

// generateID returns a random replica ID or nonce. It avoids the small IDs of
// bootstrap and the IDs that Raft reserves.
func (n *Node) generateID() uint64 { return 1<<62 | n.Random.Uint64()>>2 }

// Tick advances every timer by TickInterval.
func (n *Node) Tick() {
	n.tick++
	n.advanceAddressTimers()
	for _, local := range n.replicas {
		local.advanceTimers()
	}
}

// Flush requests the Effects of all calls since the previous Flush.
func (n *Node) Flush() {
	for _, local := range n.dirtyReplicas {
		local.flush()
		local.isDirty = false
	}
	n.dirtyReplicas = n.dirtyReplicas[:0]
	n.sendOutboxes()
	n.writer.startWrite()
}

// SetPlacement sets the nodes on which the group's leader converges.
func (n *Node) SetPlacement(id group.ID, placement group.Placement) {
	n.getReplica(id).placement = placement
	for _, peer := range placement.Nodes {
		n.getOutbox(peer)
	}
}

// Bootstrap creates the initial replica of a group unless this node already
// knows the group or is not in placement, and calls done when that is durable.
// The replica starts in recovery, so a repeated bootstrap of an emptied node is
// as safe as an old disk. The group gets the lineage of the node, or 0 if that has none.
func (n *Node) Bootstrap(id group.ID, placement group.Placement, done func()) {
	n.AdoptLineage(0)
	// Routers follow the leader with the highest term, which must not be one of a superseded lineage.
	term := 1 + group.Lineage(*n.lineage).GetGeneration()
	applied := &replicapb.AppliedState{Index: 1, Term: 1, ObservedTerm: term, Membership: &replicapb.Membership{Version: 1, Lineage: *n.lineage}}
	compareNodeIDs := func(a, b group.Peer) int { return cmp.Compare(a.NodeID, b.NodeID) }
	for index, peer := range slices.SortedFunc(slices.Values(placement.Nodes), compareNodeIDs) {
		member := &replicapb.Member{ReplicaId: uint64(index + 1), NodeId: peer.NodeID, Address: peer.Address, IsVoter: true}
		applied.Membership.Members = append(applied.Membership.Members, member)
		n.getOutbox(peer)
		if peer.NodeID == n.Self.NodeID {
			applied.ReplicaId = member.ReplicaId
		}
	}
	local := n.getReplica(id)
	if applied.ReplicaId == 0 || local.id != 0 || local.membership != nil || local.isReplacingState {
		done()
		return
	}
	local.placement = placement
	local.replaceState(applied, func() {
		local.startRecovery()
		done()
	})
}

// Stop hands leadership to other voters where possible and fails every waiting
// proposal and read. The Node must not be used afterwards.
func (n *Node) Stop() {
	for _, local := range n.replicas {
		local.tasks.isRunning = true // starts no further task
		if local.processReady(); local.isLeader() {
			local.transferLeadership()
		}
		local.stopRaft()
		for _, queued := range local.tasks.queue {
			queued.FailProposals()
		}
	}
	n.sendOutboxes()
}
