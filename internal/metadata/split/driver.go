// Package split drives the splits of a shard from its leader. It has no goroutine, clock or I/O of its own.
//
// All progress is in the replicated state of the parent and the child, and every command states the progress that it
// continues. A driver may therefore stop at any point, and a deposed leader's driver may run beside its successor's.
package split

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// DefaultLimits keep the apply time of a chunk or of a pruning command near 10 ms.
var DefaultLimits = journal.ChunkLimits{KeyCount: 8192, ByteCount: 1 << 20}

// ErrCopyDiffers stops a split before its pruning.
var ErrCopyDiffers = errors.New("the child's import differs from the parent's copy, which is therefore kept")

// Shards sends requests to the leaders of shards. It is a subset of shard.Transport.
type Shards interface {
	Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error)
	Query(ctx context.Context, shard int, query *journalpb.Query) (*journalpb.Answer, error)
}

// Environment connects a Driver to the parent's local replica and to the child.
type Environment interface {
	Shards
	// ViewParent calls read with a snapshot of the local replica, which may be stale. It fails after a storage error.
	ViewParent(read func(kv.Reader) error) error
	// ProposeInParent applies command without waiting in the admission queue.
	ProposeInParent(ctx context.Context, command *journalpb.Command) (*journalpb.Result, error)
	// QueryVoters returns the answer of each voter of shard from its local state. It fails if one does not answer.
	QueryVoters(ctx context.Context, shard int, query *journalpb.Query) ([]*journalpb.Answer, error)
	// ThrottleRange lets the commands in the range of child write about keyCount more keys, and then delays them until
	// the next call or a timeout. A nil child ends that.
	ThrottleRange(child *journalpb.ChildRecord, keyCount int)
	// Now returns the time that the parent gives its entries.
	Now() time.Time
}

// Driver advances the splits of one parent. It is not safe for concurrent use.
type Driver struct {
	Environment Environment
	Limits      journal.ChunkLimits

	// origin is the child's state after this driver's last command, or nil. It saves a read in each step.
	origin *journalpb.Origin
	// digest belongs to the parent's copy for digestSplitID in digestAttempt.
	digest                       journal.DigestProgress
	digestSplitID, digestAttempt uint64
}

// RunStep sends at most one command. Unless hasProgressed is set, the caller waits briefly before the next step.
func (d *Driver) RunStep(ctx context.Context) (hasProgressed bool, err error) {
	origin := d.origin
	d.origin = nil
	// The range may change by half a chunk for each chunk that is copied, so the copy catches up under any load.
	var throttledRange *journalpb.ChildRecord
	defer func() { d.Environment.ThrottleRange(throttledRange, d.Limits.KeyCount/2) }()
	var source journal.SplitSource
	var chunk *journalpb.ImportChunk
	err = d.Environment.ViewParent(func(state kv.Reader) error {
		source = journal.NewSplitSource(state)
		if isCurrentImport(origin, source.Split) {
			chunk = source.ReadChunk(origin.Position, d.Limits)
		}
		return nil
	})
	split := source.Split
	switch {
	case err != nil || split == nil:
		return false, err
	case split.Phase == journalpb.Split_PRUNING:
		return true, d.pruneParent(ctx, source)
	case !isCurrentImport(origin, split):
		return d.inspectChild(ctx, source)
	case split.Phase == journalpb.Split_COPYING && d.shouldFreeze(split, origin.Position):
		d.origin = origin
		return true, d.executeInParent(ctx, source, &journalpb.SplitCommand{Action: &journalpb.SplitCommand_Freeze{Freeze: true}})
	case chunk != nil:
		if split.Phase == journalpb.Split_COPYING && !journal.IsWithinFreeze(split, d.Environment.Now().UnixNano(), journal.FreezeDuration) {
			throttledRange = split.Child
		}
		return true, d.executeInChild(ctx, source, &journalpb.SplitCommand{Action: &journalpb.SplitCommand_ImportChunk{ImportChunk: chunk}})
	case !origin.Position.HasAllChanges(split.ChangeCount):
		return false, nil // The snapshot is stale.
	case split.Phase == journalpb.Split_COPYING:
		d.origin = origin
		return true, d.executeInParent(ctx, source, &journalpb.SplitCommand{Action: &journalpb.SplitCommand_Cut{Cut: origin.Position.ChangeNumber}})
	default:
		activation := &journalpb.Activation{ChangeCount: split.ChangeCount, Inherited: split.Inherited}
		return true, d.executeInChild(ctx, source, &journalpb.SplitCommand{Action: &journalpb.SplitCommand_Activate{Activate: activation}})
	}
}

// isCurrentImport reports whether the child with origin imports from the current attempt of split, which may be nil.
func isCurrentImport(origin *journalpb.Origin, split *journalpb.Split) bool {
	return split != nil && split.Phase != journalpb.Split_PRUNING && origin != nil && !origin.IsActive &&
		origin.Record.GetSplitId() == split.Child.SplitId && origin.Attempt == split.Attempt
}

// inspectChild continues a split whose child is active, belongs to another attempt, or is in an unknown state.
func (d *Driver) inspectChild(ctx context.Context, source journal.SplitSource) (hasProgressed bool, err error) {
	split := source.Split
	status, err := readStatus(ctx, d.Environment, int(split.Child.Shard), source.HistoryID)
	switch {
	case err != nil:
		return false, err
	case isCurrentImport(status.GetOrigin(), split):
		d.origin = status.Origin
		return true, nil
	case !isActiveChild(status, split.Child):
		err := d.executeInChild(ctx, source, &journalpb.SplitCommand{Action: &journalpb.SplitCommand_ResetImport{ResetImport: split.Child}})
		return isCurrentImport(d.origin, split), err
	case split.Phase == journalpb.Split_COPYING:
		return false, nil // The snapshot is stale.
	}
	if isEqual, err := d.compareDigests(split, status.Origin); !isEqual {
		return err == nil, err
	}
	// A forced recovery may keep any one voter of the child. If that is not active, the parent's copy is needed again.
	answers, err := d.Environment.QueryVoters(ctx, int(split.Child.Shard), newStatusQuery(source.HistoryID))
	if err != nil || slices.ContainsFunc(answers, func(answer *journalpb.Answer) bool { return !isActiveChild(answer.SplitStatus, split.Child) }) {
		return false, err
	}
	return true, d.pruneParent(ctx, source)
}

// compareDigests examines a part of the parent's copy, and reports whether that copy is now known to equal what the child imported.
// The comparison is omitted after a change of history, which may have discarded a part of the parent's copy.
func (d *Driver) compareDigests(split *journalpb.Split, origin *journalpb.Origin) (isEqual bool, err error) {
	if origin.Digest == nil || origin.Attempt != split.Attempt {
		return true, nil
	}
	if d.digestSplitID != split.Child.SplitId || d.digestAttempt != split.Attempt {
		d.digest, d.digestSplitID, d.digestAttempt = journal.DigestProgress{}, split.Child.SplitId, split.Attempt
	}
	progress := d.digest
	if err := d.Environment.ViewParent(func(state kv.Reader) error {
		source := journal.NewSplitSource(state)
		if current := source.Split; !progress.IsComplete && current.GetPhase() == journalpb.Split_CUT && current.Child.SplitId == d.digestSplitID && current.Attempt == d.digestAttempt {
			progress = source.AdvanceDigest(progress, d.Limits.KeyCount)
		}
		return nil
	}); err != nil {
		return false, err
	}
	if d.digest = progress; progress.IsComplete && progress.Digest != *origin.Digest {
		return false, fmt.Errorf("split %d to shard %d: %w", split.Child.SplitId, split.Child.Shard, ErrCopyDiffers)
	}
	return progress.IsComplete, nil
}

func (d *Driver) shouldFreeze(split *journalpb.Split, position *journalpb.ImportPosition) bool {
	if !position.IsScanComplete || position.ChangeNumber >= split.ChangeCount || journal.IsWithinFreeze(split, d.Environment.Now().UnixNano(), journal.FreezeInterval) {
		return false
	}
	return split.ChangeCount-position.ChangeNumber <= uint64(d.Limits.KeyCount)
}

func (d *Driver) pruneParent(ctx context.Context, source journal.SplitSource) error {
	return d.executeInParent(ctx, source, &journalpb.SplitCommand{Action: &journalpb.SplitCommand_Prune{Prune: uint32(d.Limits.KeyCount)}})
}

func (d *Driver) executeInParent(ctx context.Context, source journal.SplitSource, step *journalpb.SplitCommand) error {
	_, err := getResultStatus(d.Environment.ProposeInParent(ctx, newCommand(source, step)))
	return err
}

func (d *Driver) executeInChild(ctx context.Context, source journal.SplitSource, step *journalpb.SplitCommand) error {
	status, err := getResultStatus(d.Environment.Execute(ctx, int(source.Split.Child.Shard), newCommand(source, step)))
	d.origin = status.GetOrigin()
	return err
}

// newCommand states the parent's history. A child that has taken a later one thus refuses the replicas that a forced recovery left out.
func newCommand(source journal.SplitSource, step *journalpb.SplitCommand) *journalpb.Command {
	step.SplitId, step.Attempt = source.Split.Child.SplitId, source.Split.Attempt
	return &journalpb.Command{HistoryId: source.HistoryID, Action: &journalpb.Command_Split{Split: step}}
}

func getResultStatus(result *journalpb.Result, err error) (*journalpb.SplitStatus, error) {
	if err != nil {
		return nil, err
	}
	if result.Refusal != nil {
		return nil, result.Refusal.ToAPI()
	}
	return result.SplitStatus, nil
}

func newStatusQuery(historyID string) *journalpb.Query {
	return &journalpb.Query{Type: journalpb.Query_GET_SPLIT_STATUS, HistoryId: historyID}
}

func readStatus(ctx context.Context, shards Shards, shard int, historyID string) (*journalpb.SplitStatus, error) {
	answer, err := shards.Query(ctx, shard, newStatusQuery(historyID))
	if err != nil {
		return nil, err
	}
	if answer.Refusal != nil {
		return nil, answer.Refusal.ToAPI()
	}
	return answer.SplitStatus, nil
}

func isActiveChild(status *journalpb.SplitStatus, child *journalpb.ChildRecord) bool {
	return status.GetOrigin().GetIsActive() && status.Origin.Record.SplitId == child.SplitId
}
