package repair

import (
	"cmp"
	"hash/crc32"
	"math/bits"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/placement"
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
	// HandOff moves the blocks of a standby or former member to the members.
	HandOff
	// Scrub verifies every local block of the partition.
	Scrub
	taskKindCount
)

// String returns the name of the kind for logs and metrics.
func (k TaskKind) String() string {
	return [...]string{"survey", "transfer", "last_copy_transfer", "handoff", "scrub"}[k]
}

var concurrencyLimits = [taskKindCount]int{Survey: 8, Transfer: 8, LastCopyTransfer: 8, HandOff: 4, Scrub: 1}

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// handOffDelay lets hedged writes accumulate on a standby so that they share one handoff.
	handOffDelay = 2 * time.Second
)

// Task is one unit of work. A partition has at most one Scrub and one other task at a time.
type Task struct {
	Kind      TaskKind
	Partition placement.PartitionID
}

// Intervals holds the periods of recurring work. Zero disables that work.
type Intervals struct {
	Reconcile time.Duration
	Scrub     time.Duration
}

type partitionState struct {
	entry *placement.Partition
	// liveHolders has one bit per holder that is up.
	liveHolders uint64
	// copyCount estimates the live copies of the partition's blocks.
	copyCount int

	needsSurvey, needsTransfer, needsHandOff, needsScrub bool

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

	clusterMap    *control.Map
	updateTime    time.Time
	states        map[placement.PartitionID]*partitionState
	byUrgency     []*partitionState
	runningCounts [taskKindCount]int
}

// NewPlanner returns the planner of nodeID. countBlocks returns the local block count of a partition.
func NewPlanner(nodeID string, countBlocks func(placement.PartitionID) int) *Planner {
	return &Planner{nodeID: nodeID, countBlocks: countBlocks, states: map[placement.PartitionID]*partitionState{}}
}

// Update applies the current map and time. It returns the running tasks that the map made obsolete;
// the caller cancels them and still calls Finish.
func (p *Planner) Update(clusterMap *control.Map, now time.Time, intervals Intervals) (obsolete []Task) {
	if p.updateTime.IsZero() {
		p.updateTime = now
	}
	nodeSeed := uint64(crc32.ChecksumIEEE([]byte(p.nodeID)))
	if clusterMap != p.clusterMap || isPeriodDue(p.updateTime, now, intervals.Reconcile, nodeSeed) {
		obsolete = p.applyMap(clusterMap)
	}
	for _, state := range p.byUrgency {
		entry := state.entry
		seed := nodeSeed + uint64(entry.ID)
		state.needsScrub = state.needsScrub || isPeriodDue(p.updateTime, now, intervals.Scrub, seed)
		if entry.IsMember(p.nodeID) {
			state.needsSurvey = state.needsSurvey || isPeriodDue(p.updateTime, now, intervals.Reconcile, seed)
		} else {
			state.needsHandOff = entry.IsFormerMember(p.nodeID) || p.countBlocks(entry.ID) > 0
		}
	}
	p.updateTime = now
	return obsolete
}

// isPeriodDue reports whether (previous, now] contains the instant of a period that seed selects.
// The instants depend only on wall time, so a restart neither repeats nor postpones a whole scrub.
func isPeriodDue(previous, now time.Time, interval time.Duration, seed uint64) bool {
	if interval <= 0 {
		return false
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	offset, _ := bits.Mul64(seed*goldenRatio, uint64(interval))
	return (uint64(previous.UnixNano())+offset)/uint64(interval) != (uint64(now.UnixNano())+offset)/uint64(interval)
}

func (p *Planner) applyMap(clusterMap *control.Map) (obsolete []Task) {
	p.clusterMap = clusterMap
	p.byUrgency = p.byUrgency[:0]
	for _, entry := range clusterMap.Table {
		state := p.states[entry.ID]
		if state == nil {
			// An old disk or a write that was refused after its fsync leaves blocks on other nodes too.
			if !entry.IsHolder(p.nodeID) && p.countBlocks(entry.ID) == 0 {
				continue
			}
			state = &partitionState{}
			p.states[entry.ID] = state
		}
		if p.applyEntry(state, entry) && state.running != nil {
			state.isObsolete = true
			obsolete = append(obsolete, *state.running)
		}
		p.byUrgency = append(p.byUrgency, state)
	}
	slices.SortStableFunc(p.byUrgency, func(a, b *partitionState) int { return cmp.Compare(a.copyCount, b.copyCount) })
	return obsolete
}

// applyEntry stores entry and reports whether its version or the liveness of a holder changed.
func (p *Planner) applyEntry(state *partitionState, entry *placement.Partition) bool {
	var liveHolders uint64
	for index, nodeID := range entry.Holders() {
		if p.clusterMap.IsUp(nodeID) {
			liveHolders ^= 1 << (index % 64)
		}
	}
	hasChanged := state.entry == nil || state.entry.Version != entry.Version || state.liveHolders != liveHolders
	state.entry, state.liveHolders = entry, liveHolders
	state.copyCount = p.clusterMap.CountUp(entry.Complete) + p.clusterMap.CountUp(entry.Unmerged)
	if hasChanged {
		state.needsSurvey, state.needsTransfer, state.needsHandOff = entry.IsMember(p.nodeID), false, false
		state.notBefore, state.retryDelay = time.Time{}, 0
	}
	return hasChanged
}

// RequestSurvey schedules a reconciliation of partition if this node is one of its members.
func (p *Planner) RequestSurvey(partition placement.PartitionID) {
	if state := p.states[partition]; state != nil && state.entry.IsMember(p.nodeID) {
		state.needsSurvey = true
	}
}

// StartTasks returns the tasks to start now, partitions with the fewest copies first.
func (p *Planner) StartTasks(now time.Time) []Task {
	var tasks []Task
	tryStart := func(kind TaskKind, state *partitionState, isNeeded *bool) {
		if !*isNeeded || p.runningCounts[kind] >= concurrencyLimits[kind] {
			return
		}
		task := Task{Kind: kind, Partition: state.entry.ID}
		if kind != Scrub {
			state.running = &task
		}
		*isNeeded = false
		p.runningCounts[kind]++
		tasks = append(tasks, task)
	}
	for _, state := range p.byUrgency {
		tryStart(Scrub, state, &state.needsScrub)
		switch {
		case state.running != nil || now.Before(state.notBefore):
		case state.needsTransfer && state.copyCount <= 1:
			tryStart(LastCopyTransfer, state, &state.needsTransfer)
		case state.needsTransfer:
			tryStart(Transfer, state, &state.needsTransfer)
		case state.needsSurvey:
			tryStart(Survey, state, &state.needsSurvey)
		default:
			tryStart(HandOff, state, &state.needsHandOff)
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

// Finish records the outcome of a task that StartTasks returned.
func (p *Planner) Finish(task Task, outcome Outcome, now time.Time) {
	p.runningCounts[task.Kind]--
	if task.Kind == Scrub {
		return
	}
	state := p.states[task.Partition]
	state.running = nil
	switch {
	case state.isObsolete:
		state.isObsolete = false
	case outcome == Failed:
		state.needsSurvey = state.entry.IsMember(p.nodeID)
		state.retryDelay = min(max(2*state.retryDelay, minRetryDelay), maxRetryDelay)
		state.notBefore = now.Add(state.retryDelay)
	case outcome == Deferred:
		state.needsTransfer = true
	case task.Kind == HandOff:
		state.needsHandOff, state.notBefore, state.retryDelay = false, now.Add(handOffDelay), 0
	default:
		state.retryDelay = 0
	}
}
