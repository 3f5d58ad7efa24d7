package simulation

import (
	"log/slog"
	"time"

	"github.com/tessera-drive/tessera/internal/raft/archive"
	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
	"github.com/tessera-drive/tessera/internal/raft/wal"
)

type node struct {
	group.Peer
	index   int
	disk    *disk
	process *process // nil while stopped
	// images are earlier copies of disk.
	images []*disk
	// hasLostData holds from a rollback or wipe until every group has repaired it.
	hasLostData    bool
	isClockStopped bool
	// isRetired is set on whichever of a node and its clone was shut down for good.
	isRetired bool
	// taskDelay is added to each state machine task.
	taskDelay time.Duration
	// snapshotChunkDelay is added to each snapshot chunk that the node receives.
	snapshotChunkDelay time.Duration
}

// process is one run of a node. It implements core.Effects.
type process struct {
	*simulation
	node       *node
	protocol   *core.Node
	store      *state.Store
	log        *wal.Log
	archive    *archive.Archive
	snapshots  *state.SnapshotSource
	statuses   []group.Status
	resumeTime time.Duration
	// unfinishedWrite is the log write that a crash would interrupt.
	unfinishedWrite func() error
}

func (s *simulation) startNode(member *node) {
	if member.process != nil || member.isRetired {
		return
	}
	s.trace("start %s", member.Address)
	log, records, err := wal.Open(member.disk, "/")
	requireNoError(err)
	store, states, err := state.Open(member.disk, newCounter)
	requireNoError(err)
	started := &process{simulation: s, node: member, store: store, log: log, statuses: make([]group.Status, s.groupCount)}
	started.archive, err = archive.Open(member.disk, archiveDirectory, states, slog.New(slog.DiscardHandler))
	requireNoError(err)
	started.archive.IgnoreChecksums = s.ignoreArchiveChecksums
	started.snapshots = &state.SnapshotSource{Store: store, ChunkBytes: snapshotChunkBytes, ResumeInNewView: s.resumeInNewView}
	member.process = started
	var seeds []string
	if s.hasSeed {
		seeds = []string{seedAddress}
	}
	started.protocol = core.NewNode(core.Options{
		Self: member.Peer, Seeds: seeds, Effects: started, Random: s.random, Logger: slog.New(slog.DiscardHandler),
		GetCheckpointBytes:   func() int { return s.checkpointBytes },
		GetHashIntervalTicks: func() int { return s.hashIntervalTicks },
		PageBytes:            s.pageBytes,
		IsApplySaturated:     func(group.ID) bool { return s.isApplySaturated != nil && s.isApplySaturated() },
		SkipRestartRecovery:  s.skipRestartRecovery,
		IgnoreIncarnations:   s.ignoreIncarnations,
	}, states, records)
	started.protocol.Flush()
	started.deliverPlacements()
	if s.hasExactClocks {
		started.scheduleTick(core.TickInterval)
	} else {
		started.scheduleTick(core.TickInterval * time.Duration(80+s.random.IntN(40)) / 100)
	}
}

// crashNode kills the process, and with isPowerLoss drops the page cache too.
func (s *simulation) crashNode(member *node, isPowerLoss bool) {
	if member.process == nil {
		return
	}
	s.trace("crash %s", member.Address)
	if write := member.process.unfinishedWrite; write != nil {
		s.coverage["torn log writes"]++
		member.disk.tear = func(size int) int { return min(size, s.random.IntN(2*size)) }
		_ = write() // always fails
		member.disk.tear = nil
	}
	member.process, member.disk.committed = nil, member.disk.flushed
	if isPowerLoss {
		member.disk = member.disk.cloneDurable(s.drawEvent(0.3))
	}
}

func (s *simulation) replaceDisk(member *node, image *disk) {
	s.crashNode(member, true)
	member.disk, member.hasLostData = image.cloneDurable(false), true
}

func (s *simulation) setPlacement(id group.ID, placement group.Placement) {
	s.trace("place group %d on %v", id, placement)
	s.placements[id] = placement
	for _, member := range s.listNodesAndClones() {
		if member.process != nil {
			member.process.deliverPlacements()
		}
	}
}

func (p *process) deliverPlacements() {
	p.post(100*p.networkDelay, func() {
		for id, placement := range p.placements {
			p.protocol.SetPlacement(group.ID(id), placement)
		}
	})
}

func (p *process) scheduleTick(interval time.Duration) {
	p.schedule(interval, func() {
		p.runEvent(func() {
			if !p.node.isClockStopped {
				p.protocol.Tick()
			}
			p.scheduleTick(interval)
		})
	})
}

// runEvent is the event loop. It sometimes lets several events share a Flush.
func (p *process) runEvent(run func()) {
	switch {
	case p.node.process != p:
	case p.now < p.resumeTime:
		p.schedule(p.resumeTime-p.now, func() { p.runEvent(run) })
	case p.drawEvent(0.2):
		run()
		p.schedule(p.networkDelay, func() { p.runEvent(func() {}) })
	default:
		run()
		p.protocol.Flush()
	}
}

func (p *process) post(meanDelay time.Duration, run func()) {
	p.schedule(p.drawDelay(meanDelay), func() { p.runEvent(run) })
}

func (p *process) Send(to group.Peer, batch *replicapb.Batch) {
	for _, message := range batch.Messages {
		p.checkers[message.Group].recordIncarnation(message)
		if page := message.LogPage; len(page.GetEntries()) > 0 && page.Entries[len(page.Entries)-1].Index < page.Commit {
			p.coverage[map[bool]string{true: "committed pages for followers", false: "committed pages for recoveries"}[page.Nonce == 0]]++
		}
	}
	p.sendBatch(p.node, to.Address, batch)
}

func (p *process) WriteLog(records []*replicapb.LogRecord, isCheckpoint bool, done func()) {
	p.unfinishedWrite = func() error { return p.log.Write(records, isCheckpoint) }
	p.post(p.diskDelay, func() {
		requireNoError(p.unfinishedWrite())
		p.unfinishedWrite = nil
		done()
	})
}

func (p *process) RunTask(task *state.Task, done func()) {
	p.post(p.diskDelay/2, func() {
		p.checkers[task.Group].checkTask(task, p.coverage)
		requireNoError(p.store.RunTask(task))
		if p.drawEvent(0.02) {
			requireNoError(p.store.Flush()) // as when a memtable fills
		}
		p.schedule(p.node.taskDelay+p.drawDelay(0), func() { p.runEvent(done) })
	})
}

func (p *process) FindHashRange(id group.ID, done func(*replicapb.KeyRange)) {
	const rangeBytes = 200
	view, applied, err := p.store.OpenView(id)
	requireNoError(err)
	keys, err := state.FindKeyRange(view, applied.HashCursor, rangeBytes, func() error { return nil })
	requireNoError(err)
	p.post(p.diskDelay, func() { done(keys) })
}

func (p *process) HashState(id group.ID, keys *replicapb.KeyRange, done func([]byte)) {
	view, applied, err := p.store.OpenView(id)
	requireNoError(err)
	// The checker compares whole states, so that no difference waits for its range.
	wholeHash, err := state.ComputeHash(view, nil, func() error { return nil })
	requireNoError(err)
	p.checkers[id].checkHash(applied.Index, wholeHash)
	hash, err := state.ComputeHash(view, keys, func() error { return nil })
	requireNoError(err)
	p.coverage["state hashes"]++
	p.post(p.diskDelay, func() { done(hash) })
}

func (p *process) PublishStatus(status group.Status) {
	previous := p.statuses[status.Group]
	if status.Role != previous.Role || status.Term != previous.Term || len(status.Members) != len(previous.Members) || len(status.WaitingFor) != len(previous.WaitingFor) {
		p.trace("  %s %+v", p.node.Address, status)
	}
	if previous.Role == group.RoleLeader && status.Role != group.RoleLeader && status.Term == previous.Term {
		p.coverage["leaders without quorum"]++
	}
	if previous.IsServing() && status.Role == group.RoleRecovering && len(p.clones) > 0 {
		p.coverage["replicas that stopped serving beside a clone"]++
	}
	p.statuses[status.Group] = status
	p.checkers[status.Group].checkStatus(p.node.Address, status)
}
