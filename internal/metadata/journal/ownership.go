package journal

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// These refusals change nothing, are not recorded under an idempotency key, and never reach a device.
const (
	// CodeWrongOwner refuses a request for a namespace that a split has moved. The caller follows Refusal.Children.
	CodeWrongOwner api.Code = "wrong_owner"
	// CodeFrozen refuses a request during the last steps of a split. The caller repeats it in the same shard.
	CodeFrozen api.Code = "frozen"
	// CodeStaleCoverage refuses a shard-wide request whose Coverage is not the shard's. The caller
	// refreshes its map, and starts again with the first shard.
	CodeStaleCoverage api.Code = "stale_coverage"
)

// needsCoverage reports whether command changes all namespaces of a shard. Its Namespace then only selects an admission queue.
func needsCoverage(command *journalpb.Command) bool {
	switch command.Action.(type) {
	case *journalpb.Command_RaiseFence, *journalpb.Command_ExpirePages, *journalpb.Command_RecordLostBlocks, *journalpb.Command_RaiseAccountVersion:
		return true
	}
	return false
}

// checkCommandOwnership precedes the checks of the idempotency key and of the role, whose records are stale in a former owner.
func checkCommandOwnership(status *journalpb.SplitStatus, command *journalpb.Command, leaderTime int64) *refusal {
	switch command.Action.(type) {
	case *journalpb.Command_Split, *journalpb.Command_DeleteAuditRecords:
		return nil
	case *journalpb.Command_AdvanceAge:
		return checkActive(status)
	case *journalpb.Command_RaiseFence:
		return checkCoverage(status, command.Coverage) // The cut passes the fence on, so the range need not be unfrozen.
	}
	isShardWide := needsCoverage(command)
	var reason *refusal
	if isShardWide {
		reason = checkCoverage(status, command.Coverage)
	} else {
		reason = checkOwner(status, command.Namespace)
	}
	if split := findUncutSplit(status); reason == nil && isFrozen(split, leaderTime) && (isShardWide || split.Child.ContainsID(command.Namespace)) {
		return newRefusal(CodeFrozen, "split %d has frozen its range", split.Child.SplitId)
	}
	return reason
}

func checkQueryOwnership(status *journalpb.SplitStatus, query *journalpb.Query) *refusal {
	switch query.GetType() {
	case journalpb.Query_UNSPECIFIED, journalpb.Query_GET_SPLIT_STATUS, journalpb.Query_LIST_AUDIT_RECORDS:
		return nil
	case journalpb.Query_GET_ACCOUNT_VERSION, journalpb.Query_GET_HEADS:
		return checkActive(status)
	case journalpb.Query_LIST_NAMESPACES, journalpb.Query_LIST_ALL_NAMESPACES, journalpb.Query_LIST_REFERENCES, journalpb.Query_FIND_REVISIONS,
		journalpb.Query_FILTER_REFERENCED_BLOCKS, journalpb.Query_LIST_LOST_BLOCKS:
		return checkCoverage(status, query.Coverage)
	case journalpb.Query_PREVIEW_COMMIT:
		return checkOwner(status, query.Command.GetNamespace())
	default:
		return checkOwner(status, query.Namespace)
	}
}

func checkActive(status *journalpb.SplitStatus) *refusal {
	if status.IsImporting() {
		return newRefusal(CodeFrozen, "the shard is the child of a split, and is not active yet")
	}
	return nil
}

// isOwner does not check the choice among initial shards, which never changes.
func isOwner(status *journalpb.SplitStatus, namespace uint64) bool {
	origin := status.GetOrigin()
	return (origin == nil || origin.IsActive && origin.Record.ContainsID(namespace)) && journalpb.FindChild(status.GetChildren(), namespace) == nil
}

func checkOwner(status *journalpb.SplitStatus, namespace uint64) *refusal {
	if reason := checkActive(status); reason != nil {
		return reason
	}
	if isOwner(status, namespace) {
		return nil
	}
	reason := newRefusal(CodeWrongOwner, "namespace %016x belongs to another shard", namespace)
	reason.Children = status.Children
	return reason
}

// CheckCoverage refuses a read of the whole state of a shard unless coverage describes that state.
func CheckCoverage(state kv.Reader, coverage *journalpb.Coverage) *journalpb.Refusal {
	return checkCoverage(ReadSplitStatus(state), coverage)
}

func checkCoverage(status *journalpb.SplitStatus, coverage *journalpb.Coverage) *refusal {
	if reason := checkActive(status); reason != nil {
		return reason
	}
	actual := status.GetCoverage()
	if coverage.GetChildCount() == actual.GetChildCount() && coverage.GetSplitId() == actual.GetSplitId() {
		return nil
	}
	reason := newRefusal(CodeStaleCoverage, "the request states %d children and split ID %d, and the shard has %d and %d",
		coverage.GetChildCount(), coverage.GetSplitId(), actual.GetChildCount(), actual.GetSplitId())
	reason.Children = status.GetChildren()
	return reason
}

// ReadSplitStatus returns nil for an initial shard that has never begun a split.
func ReadSplitStatus(state kv.Reader) *journalpb.SplitStatus {
	return getShardState(&writeBuffer{Reader: state}).SplitStatus
}

// ownedReader omits from forward scans the keys that a parent keeps between a cut and the end of pruning.
type ownedReader struct {
	kv.Reader
	movedRanges []*journalpb.ChildRecord
}

func hideMovedKeys(state kv.Reader, status *journalpb.SplitStatus) kv.Reader {
	var movedRanges []*journalpb.ChildRecord
	for _, split := range status.GetSplits() {
		if split.Phase != journalpb.Split_COPYING {
			movedRanges = append(movedRanges, split.Child)
		}
	}
	if movedRanges == nil {
		return state
	}
	return &ownedReader{Reader: state, movedRanges: movedRanges}
}

// Scan implements kv.Reader. It seeks past the keys of a range where they are contiguous.
func (r *ownedReader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	lower, upper = bytes.Clone(lower), bytes.Clone(upper)
	return func(yield func(key, value []byte) bool) {
		for start, hasMore := lower, true; hasMore; {
			hasMore = false
			for key, value := range r.Reader.Scan(start, upper) {
				index := slices.IndexFunc(r.movedRanges, func(moved *journalpb.ChildRecord) bool { return isKeyInRange(key, moved) })
				if index < 0 {
					if !yield(key, value) {
						return
					}
				} else if keyScopes[key[0]] == scopeLeadingNamespace {
					_, start = getKeyBounds(key[0], r.movedRanges[index])
					hasMore = upper == nil || bytes.Compare(start, upper) < 0
					break
				}
			}
		}
	}
}
