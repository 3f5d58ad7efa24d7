package journal

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// This file has the parent's steps of a split. docs/contributors/shard-splits.md describes the protocol.
//
// Only the first of SplitStatus.Splits makes progress. There are several only if a forced recovery has lost several
// cuts, and then all are cut. The cut is safe because it compares change numbers; the freeze only lets it succeed.

const (
	// FreezeDuration is the time after which a freeze ends by itself, so that a failed leader leaves no range frozen.
	FreezeDuration = 500 * time.Millisecond
	// FreezeInterval separates the starts of two freezes, so that waiting commands are applied in between.
	FreezeInterval = 2 * FreezeDuration
	// maxPrunedKeyCount bounds the keys that one command examines.
	maxPrunedKeyCount = 1 << 14
)

// SplitSummary is the part of the split status that changes only a few times in a split. It is immutable.
type SplitSummary struct {
	Children                        []*journalpb.ChildRecord
	OriginSplitID                   uint64
	IsImporting, HasUnfinishedSplit bool
}

// Equal reports whether s and other, which describe one shard, are the same.
func (s SplitSummary) Equal(other SplitSummary) bool {
	return len(s.Children) == len(other.Children) && s.OriginSplitID == other.OriginSplitID &&
		s.IsImporting == other.IsImporting && s.HasUnfinishedSplit == other.HasUnfinishedSplit
}

// GetSplitSummary does not allocate.
func (m *Machine) GetSplitSummary() SplitSummary {
	status := m.shard.SplitStatus
	return SplitSummary{
		Children: status.GetChildren(), OriginSplitID: status.GetOrigin().GetRecord().GetSplitId(),
		IsImporting: status.IsImporting(), HasUnfinishedSplit: len(status.GetSplits()) > 0,
	}
}

func (m *Machine) initializeSplitStatus() *journalpb.SplitStatus {
	if m.shard.SplitStatus == nil {
		m.shard.SplitStatus = &journalpb.SplitStatus{}
	}
	return m.shard.SplitStatus
}

func findUncutSplit(status *journalpb.SplitStatus) *journalpb.Split {
	if splits := status.GetSplits(); len(splits) > 0 && splits[0].Phase == journalpb.Split_COPYING {
		return splits[0]
	}
	return nil
}

// isFrozen is false for a nil split.
func isFrozen(split *journalpb.Split, leaderTime int64) bool {
	return IsWithinFreeze(split, leaderTime, FreezeDuration)
}

// IsWithinFreeze reports whether the last freeze of split started less than duration before leaderTime.
// It is false for a leader whose clock is behind that start.
func IsWithinFreeze(split *journalpb.Split, leaderTime int64, duration time.Duration) bool {
	start := split.GetFreezeUnixNano()
	return start != 0 && start <= leaderTime && leaderTime-start < int64(duration)
}

func (m *Machine) executeSplitCommand(command *journalpb.Command, leaderTime int64) *journalpb.Result {
	if command.HistoryId == "" {
		return &journalpb.Result{Refusal: newRefusal(api.CodeInvalidRequest, "a split command requires history_id")}
	}
	step := command.GetSplit()
	var reason *refusal
	switch action := step.Action.(type) {
	case *journalpb.SplitCommand_Begin:
		reason = m.beginSplit(action.Begin)
	case *journalpb.SplitCommand_Abort:
		m.abortSplit(step.SplitId)
	case *journalpb.SplitCommand_Freeze, *journalpb.SplitCommand_Cut, *journalpb.SplitCommand_Prune:
		m.advanceSplit(step, leaderTime)
	case *journalpb.SplitCommand_ResetImport:
		reason = m.resetImport(action.ResetImport, step.Attempt)
	case *journalpb.SplitCommand_ImportChunk, *journalpb.SplitCommand_Activate:
		reason = m.advanceImport(step)
	default:
		reason = newRefusal(api.CodeInvalidRequest, "the split command has no action")
	}
	if reason != nil {
		return &journalpb.Result{Refusal: reason}
	}
	return &journalpb.Result{SplitStatus: proto.CloneOf(m.shard.SplitStatus)}
}

func (m *Machine) beginSplit(child *journalpb.ChildRecord) *refusal {
	status := m.shard.SplitStatus
	switch {
	case child.GetSplitId() == 0 || child.FirstId > child.LastId:
		return newRefusal(api.CodeInvalidRequest, "the split has ID %d and the range %016x to %016x", child.GetSplitId(), child.GetFirstId(), child.GetLastId())
	case status.IsCut(child.SplitId) || status.FindSplit(child.SplitId) != nil:
		return nil
	case child.SplitId <= status.GetAbortedSplitId():
		return newRefusal(api.CodeInvalidState, "split %d was aborted", child.SplitId)
	case len(status.GetChildren()) >= routing.MaxChildCount:
		return newRefusal(api.CodeInvalidState, "the shard has %d children, which is the limit", routing.MaxChildCount)
	case status.IsImporting() || len(status.GetSplits()) > 0 || !m.shard.IsMigrated:
		return newRefusal(CodeFrozen, "the shard has not finished an earlier split or its migration to version 4")
	}
	m.initializeSplitStatus().Splits = []*journalpb.Split{{Child: child, Attempt: m.history.MapVersion}}
	return nil
}

func (m *Machine) abortSplit(splitID uint64) {
	status := m.initializeSplitStatus()
	if status.IsCut(splitID) {
		return
	}
	status.AbortedSplitId = max(status.AbortedSplitId, splitID)
	if split := findUncutSplit(status); split != nil && split.Child.SplitId <= splitID {
		status.Splits = nil
		m.deleteChangeLog()
	}
}

// advanceSplit ignores a delayed command, and one whose condition does not hold. The sender learns that from the status.
func (m *Machine) advanceSplit(step *journalpb.SplitCommand, leaderTime int64) {
	splits := m.shard.SplitStatus.GetSplits()
	if len(splits) == 0 || splits[0].Child.SplitId != step.SplitId || splits[0].Attempt != step.Attempt {
		return
	}
	split := splits[0]
	isCut := split.Phase != journalpb.Split_COPYING
	switch action := step.Action.(type) {
	case *journalpb.SplitCommand_Freeze:
		if !isCut && !IsWithinFreeze(split, leaderTime, FreezeInterval) {
			split.FreezeUnixNano = leaderTime
		}
	case *journalpb.SplitCommand_Cut:
		if !isCut && action.Cut == split.ChangeCount {
			m.cutSplit(split)
		}
	case *journalpb.SplitCommand_Prune:
		if isCut {
			m.pruneSplit(split, min(max(int(action.Prune), 1), maxPrunedKeyCount))
		}
	}
}

// cutSplit is the commit point of a split.
func (m *Machine) cutSplit(split *journalpb.Split) {
	inherited := &journalpb.InheritedState{Fence: m.shard.Fence, Age: m.shard.Age, FileIdFloor: m.shard.FileIdFloor, HistoryCount: m.shard.HistoryCount}
	m.shard.PurgingNamespaces = slices.DeleteFunc(m.shard.PurgingNamespaces, func(namespace uint64) bool {
		isMoved := split.Child.ContainsID(namespace)
		if isMoved {
			inherited.PurgingNamespaces = append(inherited.PurgingNamespaces, namespace)
		}
		return isMoved
	})
	split.Phase, split.Inherited = journalpb.Split_CUT, inherited
	m.shard.SplitStatus.Children = append(m.shard.SplitStatus.Children, split.Child)
}

// pruneSplit deletes the contiguous keys of the range in its first call, and examines keyCount of the others in each call.
func (m *Machine) pruneSplit(split *journalpb.Split, keyCount int) {
	state := &m.checked
	if split.Phase == journalpb.Split_CUT {
		split.Phase = journalpb.Split_PRUNING
		m.deleteChangeLog()
		for _, prefix := range listPrefixes(scopeLeadingNamespace) {
			lower, upper := getKeyBounds(prefix, split.Child)
			deleteKeyRange(state, lower, upper)
		}
		m.cache.discardRecords()
	}
	for key := range scanFromKey(state, listPrefixes(scopeTrailingNamespace), split.Child, split.PruneCursor) {
		if keyCount--; keyCount < 0 {
			split.PruneCursor = bytes.Clone(key)
			return
		}
		if isKeyInRange(key, split.Child) {
			m.cache.Delete(key)
		}
	}
	m.shard.SplitStatus.Splits = m.shard.SplitStatus.Splits[1:]
}

// restartSplits runs when the shard takes a new history. A forced recovery may have discarded entries of this shard
// or of a child, so change numbers may repeat, and the shard may lack the cuts of adoptedChildren.
func (m *Machine) restartSplits(adoptedChildren []*journalpb.ChildRecord) {
	if m.shard.SplitStatus == nil && len(adoptedChildren) == 0 {
		return
	}
	status := m.initializeSplitStatus()
	if findUncutSplit(status) != nil {
		status.Splits = nil
	}
	m.deleteChangeLog()
	for _, child := range adoptedChildren {
		if !status.IsCut(child.SplitId) {
			split := &journalpb.Split{Child: child}
			status.Splits = append(status.Splits, split)
			m.cutSplit(split)
		}
	}
	for _, split := range status.Splits {
		split.Attempt, split.ChangeCount, split.Inherited.HistoryCount = m.history.MapVersion, 0, m.shard.HistoryCount
	}
}
