package repair

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// TaskKind selects the work that a task does on its partition.
type TaskKind uint8

// Task kinds. Each has its own concurrency limit, so long transfers delay neither last copies nor
// the comparison of partitions that differ little.
const (
	// Survey compares digests and completes the reconciliation if the difference is small.
	Survey TaskKind = iota
	// Transfer reconciles a partition with a large difference.
	Transfer
	// LastCopyTransfer is a Transfer for a partition with at most one complete live holder.
	LastCopyTransfer
	// Move copies a partition to its incoming holder.
	Move
	// HandOff moves the blocks of a standby or former member to the members.
	HandOff
	// WriteBack is the periodic HandOff of an intake node.
	WriteBack
	taskKindCount
)

// String returns the name of the kind for logs and metrics.
func (k TaskKind) String() string {
	return [...]string{"survey", "transfer", "last_copy_transfer", "move", "handoff", "write_back"}[k]
}

var concurrencyLimits = [taskKindCount]int{Survey: 8, Transfer: 8, LastCopyTransfer: 8, Move: 4, HandOff: 4, WriteBack: 32}

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// scanInterval separates two passes over all partitions under one map, however many tasks finish.
	scanInterval = minRetryDelay
	// handOffDelay lets hedged writes accumulate on a standby so that they share one handoff.
	// It also gives the report of a Move time to reach the map.
	handOffDelay = 2 * time.Second
)

// Task is one unit of work. A partition has at most one task at a time.
type Task struct {
	Kind      TaskKind
	Partition placement.PartitionID
}

// Intervals holds the periods of recurring work. Zero disables that work.
type Intervals struct {
	Reconcile time.Duration
	// WriteBack is the time between the write-backs of one intake node and partition. Zero makes them as frequent as other handoffs.
	WriteBack time.Duration
}

type partitionState struct {
	entry *placement.Partition
	// liveHolders has one bit per holder that is up.
	liveHolders uint64
	// copyCount is the number of complete copies, without those of members that have restarted.
	copyCount int

	needsSurvey, needsTransfer, needsMove, needsHandOff, needsWriteBack bool

	running *Task
	// isObsolete is set when the running task started under an older version or liveness.
	isObsolete bool
	notBefore  time.Time
	retryDelay time.Duration
}

// Planner decides which tasks one storage node runs. It has no I/O, clock or goroutine.
type Planner struct {
	nodeID      string
	countBlocks func(placement.PartitionID) int

	clusterMap    *clustermap.Map
	updateTime    time.Time
	states        map[placement.PartitionID]*partitionState
	byUrgency     []*partitionState
	runningCounts [taskKindCount]int
	// queues hold the partitions that were ready for each kind at queueTime or since. An entry may be outdated.
	queues    [taskKindCount][]*partitionState
	queueTime time.Time
}

// NewPlanner returns the planner of nodeID. countBlocks returns the local block count of a partition.
func NewPlanner(nodeID string, countBlocks func(placement.PartitionID) int) *Planner {
	return &Planner{nodeID: nodeID, countBlocks: countBlocks, states: map[placement.PartitionID]*partitionState{}}
}

// Update applies the current map and time. It returns the running tasks that the map made obsolete;
// the caller cancels them and still calls Finish.
func (p *Planner) Update(clusterMap *clustermap.Map, now time.Time, intervals Intervals) (obsolete []Task) {
	if p.updateTime.IsZero() {
		p.updateTime = now
	}
	if clusterMap == p.clusterMap && now.Sub(p.updateTime) < scanInterval {
		return nil
	}
	nodeSeed := uint64(crc32.ChecksumIEEE([]byte(p.nodeID)))
	// A draining node restores its trash, which may belong to partitions that it no longer holds.
	isDrainScanDue := clusterMap.IsDraining(p.nodeID) && isPeriodDue(p.updateTime, now, handOffDelay, nodeSeed)
	if isDue := isDrainScanDue || isPeriodDue(p.updateTime, now, intervals.Reconcile, nodeSeed); isDue || clusterMap != p.clusterMap {
		obsolete = p.applyMap(clusterMap, isDue)
	}
	for _, state := range p.byUrgency {
		entry := state.entry
		seed := nodeSeed + uint64(entry.ID)
		if entry.IsMember(p.nodeID) {
			state.needsSurvey = state.needsSurvey || isPeriodDue(p.updateTime, now, intervals.Reconcile, seed)
		} else if entry.IsIncoming(p.nodeID) {
			state.needsMove = !entry.Move.IsCopied
		} else if position := slices.Index(entry.Intake, p.nodeID); position >= 0 && intervals.WriteBack > 0 {
			// The nodes of a set take turns, so a block reaches the members within a third of the interval.
			shift := time.Duration(position) * intervals.WriteBack / placement.MemberCount
			isDue := isPeriodDue(p.updateTime.Add(shift), now.Add(shift), intervals.WriteBack, uint64(entry.ID))
			state.needsWriteBack = state.needsWriteBack || isDue && p.countBlocks(entry.ID) > 0
		} else {
			state.needsHandOff = entry.IsFormerMember(p.nodeID) || p.countBlocks(entry.ID) > 0
		}
	}
	p.updateTime, p.queueTime = now, time.Time{}
	return obsolete
}

// isPeriodDue reports whether (previous, now] contains the instant of a period that seed selects.
// The instants depend only on wall time, so a restart neither repeats nor postpones the work.
func isPeriodDue(previous, now time.Time, interval time.Duration, seed uint64) bool {
	if interval <= 0 {
		return false
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	offset, _ := bits.Mul64(seed*goldenRatio, uint64(interval))
	return (uint64(previous.UnixNano())+offset)/uint64(interval) != (uint64(now.UnixNano())+offset)/uint64(interval)
}

// applyMap looks for new partitions only among the changed entries, unless the nodes have changed or isFullScanDue.
// A repair makes several maps a second, in which most entries are neither changed nor this node's.
func (p *Planner) applyMap(clusterMap *clustermap.Map, isFullScanDue bool) (obsolete []Task) {
	hasSameNodes := p.clusterMap != nil && maps.Equal(p.clusterMap.Nodes, clusterMap.Nodes)
	var scanned placement.Table
	if hasSameNodes && !isFullScanDue {
		scanned = p.clusterMap.Table
	}
	p.clusterMap = clusterMap
	for index, entry := range clusterMap.Table {
		if index < len(scanned) && entry == scanned[index] || p.states[entry.ID] != nil {
			continue
		}
		// An old disk or a write that was refused after its fsync leaves blocks on other nodes too.
		if entry.IsHolder(p.nodeID) || entry.IsIncoming(p.nodeID) || p.countBlocks(entry.ID) > 0 {
			p.states[entry.ID] = &partitionState{}
		}
	}
	p.byUrgency = p.byUrgency[:0]
	for _, id := range slices.Sorted(maps.Keys(p.states)) {
		if int(id) >= len(clusterMap.Table) {
			break
		}
		state, entry := p.states[id], clusterMap.Table[id]
		if (state.entry != entry || !hasSameNodes) && p.applyEntry(state, entry) && state.running != nil {
			state.isObsolete = true
			obsolete = append(obsolete, *state.running)
		}
		p.byUrgency = append(p.byUrgency, state)
	}
	slices.SortStableFunc(p.byUrgency, func(a, b *partitionState) int { return cmp.Compare(a.copyCount, b.copyCount) })
	return obsolete
}

// applyEntry stores entry and reports whether its version, the liveness of a holder or this node's incoming role changed.
func (p *Planner) applyEntry(state *partitionState, entry *placement.Partition) bool {
	var liveHolders uint64
	for index, nodeID := range entry.Holders() {
		if p.clusterMap.IsUp(nodeID) {
			liveHolders ^= 1 << (index % 64)
		}
	}
	hasChanged := state.entry == nil || state.entry.Version != entry.Version || state.liveHolders != liveHolders ||
		state.entry.IsIncoming(p.nodeID) != entry.IsIncoming(p.nodeID)
	state.entry, state.liveHolders = entry, liveHolders
	state.copyCount = min(p.clusterMap.CountCopies(entry), p.clusterMap.CountUp(entry.Complete)+p.clusterMap.CountUp(entry.Unmerged))
	if hasChanged {
		state.needsSurvey, state.needsTransfer, state.needsMove, state.needsHandOff = entry.IsMember(p.nodeID), false, false, false
		state.needsWriteBack, state.notBefore, state.retryDelay = false, time.Time{}, 0
	}
	return hasChanged
}

// RequestSurvey schedules a reconciliation of partition if this node is one of its members.
func (p *Planner) RequestSurvey(partition placement.PartitionID) {
	if state := p.states[partition]; state != nil && state.entry.IsMember(p.nodeID) {
		state.needsSurvey, p.queueTime = true, time.Time{}
	}
}

// selectTask returns the kind of the partition's next task and the flag that asks for it, which is nil if none can start.
func (s *partitionState) selectTask(now time.Time) (kind TaskKind, isNeeded *bool) {
	switch {
	case s.running != nil || now.Before(s.notBefore):
	case s.needsTransfer && s.copyCount <= 1:
		return LastCopyTransfer, &s.needsTransfer
	case s.needsTransfer:
		return Transfer, &s.needsTransfer
	case s.needsSurvey:
		return Survey, &s.needsSurvey
	case s.needsMove:
		return Move, &s.needsMove
	case s.needsHandOff:
		return HandOff, &s.needsHandOff
	case s.needsWriteBack:
		return WriteBack, &s.needsWriteBack
	}
	return 0, nil
}

func (p *Planner) enqueueIfReady(state *partitionState, now time.Time) {
	if kind, isNeeded := state.selectTask(now); isNeeded != nil {
		p.queues[kind] = append(p.queues[kind], state)
	}
}

// StartTasks returns the tasks to start now, partitions with the fewest copies first.
func (p *Planner) StartTasks(now time.Time) []Task {
	if now.Sub(p.queueTime) >= scanInterval {
		p.queues, p.queueTime = [taskKindCount][]*partitionState{}, now
		for _, state := range p.byUrgency {
			p.enqueueIfReady(state, now)
		}
	}
	var tasks []Task
	for kind := range taskKindCount {
		for queue := &p.queues[kind]; len(*queue) > 0 && p.runningCounts[kind] < concurrencyLimits[kind]; *queue = (*queue)[1:] {
			state := (*queue)[0]
			nextKind, isNeeded := state.selectTask(now)
			isRepairing := p.runningCounts[Transfer]+p.runningCounts[LastCopyTransfer] > 0
			if isNeeded == nil || nextKind != kind || (kind == Move && isRepairing && isRebalancing(p.clusterMap, state.entry.ID, p.nodeID)) {
				continue
			}
			state.running, *isNeeded = &Task{Kind: kind, Partition: state.entry.ID}, false
			p.runningCounts[kind]++
			tasks = append(tasks, *state.running)
		}
	}
	return tasks
}

// Outcome is the result of a task.
type Outcome uint8

// Outcomes.
const (
	// Failed tasks are retried with exponential backoff.
	Failed Outcome = iota
	// Completed tasks left no work.
	Completed
	// Deferred is the outcome of a Survey that found a large difference.
	Deferred
)

// KeepsFailing reports whether the tasks of partition have failed for several seconds. Shorter failures
// are normal: a peer is in the map before it has opened its store, and after it has died.
func (p *Planner) KeepsFailing(partition placement.PartitionID) bool {
	return p.states[partition].retryDelay >= maxRetryDelay
}

// Finish records the outcome of a task that StartTasks returned.
func (p *Planner) Finish(task Task, outcome Outcome, now time.Time) {
	p.runningCounts[task.Kind]--
	state := p.states[task.Partition]
	state.running = nil
	switch {
	case state.isObsolete:
		state.isObsolete = false
	case outcome == Failed:
		state.needsSurvey = state.entry.IsMember(p.nodeID)
		state.retryDelay = retry.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}.GetNextDelay(state.retryDelay)
		state.notBefore = now.Add(state.retryDelay)
	case outcome == Deferred:
		state.needsTransfer = true
	case task.Kind == HandOff || task.Kind == Move:
		state.needsHandOff, state.needsMove, state.notBefore, state.retryDelay = false, false, now.Add(handOffDelay), 0
	default:
		state.retryDelay = 0
	}
	p.enqueueIfReady(state, now)
}
