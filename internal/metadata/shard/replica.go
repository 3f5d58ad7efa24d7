package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// maxRetainedEventBytes bounds the events that a replica keeps for feeds that lag or resume.
	maxRetainedEventBytes = 8 << 20
	// maxFeedMessageBytes bounds a feed message, except for the events of its last batch.
	maxFeedMessageBytes = 256 << 10
	// eventOverheadBytes approximates the memory of a retained batch, removal or purge besides its frames.
	eventOverheadBytes = 64
)

var errReplicaClosed = rpc.Errorf(rpc.NotLeader, "the replica was closed")

// replica is the multiraft.StateMachine and multiraft.Observer of one shard.
// Every replica retains recent events, so a feed resumes on any of them.
type replica struct {
	// machine and unpublished belong to the Raft runtime's goroutine.
	machine          *journal.Machine
	unpublished      []journal.Events
	age              atomic.Uint64
	hasPendingPurges atomic.Bool
	history          atomic.Pointer[journalpb.History]
	formatVersion    atomic.Uint32

	needsMigrationStep atomic.Bool
	splits             atomic.Pointer[journal.SplitSummary]
	// applyTime is the total time.Duration of Apply.
	applyTime atomic.Int64
	damage    atomic.Pointer[string]

	mutex sync.Mutex
	// retained holds consecutive batches, of which the last has the feed position lastPosition.
	retained      []journal.Events
	retainedBytes int
	lastPosition  uint64
	isClosed      bool
	// changed is nil while no feed waits. It is closed at the next event.
	changed chan struct{}
}

func newReplica(machine *journal.Machine) *replica {
	created := &replica{machine: machine, lastPosition: machine.FeedPosition()}
	created.age.Store(machine.Age())
	created.hasPendingPurges.Store(machine.HasPendingPurges())
	created.history.Store(machine.History())
	created.formatVersion.Store(machine.GetFormatVersion())
	created.needsMigrationStep.Store(machine.NeedsMigrationStep())
	created.splits.Store(new(machine.GetSplitSummary()))
	return created
}

// getFormatVersion returns the version of the shard's state, or 0 for a nil replica.
func (r *replica) getFormatVersion() uint32 {
	if r == nil {
		return 0
	}
	return r.formatVersion.Load()
}

// Apply implements multiraft.StateMachine. It returns an appliedBatch.
func (r *replica) Apply(state kv.ReadWriter, _ uint64, entry []byte) any {
	startTime := time.Now()
	results, events := r.machine.Apply(state, entry)
	r.applyTime.Add(int64(time.Since(startTime)))
	for _, result := range results {
		r.recordRefusedDamage(result.Refusal)
	}
	if !events.IsEmpty() {
		r.unpublished = append(r.unpublished, events)
	}
	return appliedBatch{results, events.Frames}
}

// Publish implements multiraft.Observer.
func (r *replica) Publish(uint64) {
	r.age.Store(r.machine.Age())
	r.hasPendingPurges.Store(r.machine.HasPendingPurges())
	r.history.Store(r.machine.History())
	r.formatVersion.Store(r.machine.GetFormatVersion())
	r.needsMigrationStep.Store(r.machine.NeedsMigrationStep())
	splits := r.machine.GetSplitSummary()
	hasSplitChanged := !splits.Equal(*r.splits.Load())
	if len(r.unpublished) == 0 && !hasSplitChanged {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasSplitChanged {
		r.splits.Store(new(splits))
	}
	// Trimming first keeps new events available to a current feed, whatever their size.
	for r.retainedBytes > maxRetainedEventBytes {
		r.retainedBytes -= estimateMemory(r.retained[0])
		r.retained[0] = journal.Events{}
		r.retained = r.retained[1:]
	}
	for _, events := range r.unpublished {
		r.retained = append(r.retained, events)
		r.retainedBytes += estimateMemory(events)
	}
	r.lastPosition = r.machine.FeedPosition()
	clear(r.unpublished)
	r.unpublished = r.unpublished[:0]
	r.notifyFeedsLocked()
}

// Close implements multiraft.Observer.
func (r *replica) Close() {
	r.machine, r.unpublished = nil, nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed, r.retained = true, nil
	r.notifyFeedsLocked()
}

// isOpen returns false for a nil replica.
func (r *replica) isOpen() bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isClosed
}

func (r *replica) notifyFeedsLocked() {
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

func estimateMemory(events journal.Events) int {
	return cap(events.Frames) + (1+len(events.Removals)+len(events.Purges))*eventOverheadBytes
}

// readEvents returns the events after a feed position, or a reset if that is nil
// or not retained. changed is nil if more events follow the message.
func (r *replica) readEvents(afterPosition *uint64) (message *shardpb.FeedMessage, changed <-chan struct{}, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil, nil, errReplicaClosed
	}
	if afterPosition == nil || *afterPosition > r.lastPosition || r.lastPosition-*afterPosition > uint64(len(r.retained)) {
		message = &shardpb.FeedMessage{Position: r.lastPosition, IsReset: true}
	} else {
		message = &shardpb.FeedMessage{Position: *afterPosition}
	}
	for ; message.Position < r.lastPosition; message.Position++ {
		// A removal ends the message, whose position is then that of the removal.
		if len(message.Frames) >= maxFeedMessageBytes || len(message.Removals) > 0 {
			return message, nil, nil
		}
		appendEvents(message, r.retained[len(r.retained)-int(r.lastPosition-message.Position)])
	}
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	return message, r.changed, nil
}

func appendEvents(message *shardpb.FeedMessage, events journal.Events) {
	if message.Frames == nil {
		// The frames are shared with other feeds. Without spare capacity, a later append copies them.
		message.Frames = events.Frames[:len(events.Frames):len(events.Frames)]
	} else {
		message.Frames = append(message.Frames, events.Frames...)
	}
	for _, removal := range events.Removals {
		message.Removals = append(message.Removals, &shardpb.Removal{Namespace: uint64(removal.Namespace), User: removal.User, RemainsViewer: removal.RemainsViewer})
	}
	for _, purge := range events.Purges {
		message.Purges = append(message.Purges, &shardpb.Purge{Namespace: uint64(purge.Namespace), Seq: purge.Seq})
	}
}
