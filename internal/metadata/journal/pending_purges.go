package journal

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// Until its erasure has finished, a namespace still references the blocks and pages of a purged file, and cannot tell
// them from others. From version 4 on, it therefore answers no request that names content by its hash until then.

// CodePendingPurge refuses such a request. It is not recorded, and never reaches a device: the caller finishes the purges and repeats it.
const CodePendingPurge api.Code = "pending_purge"

func newPendingPurgeRefusal() *refusal {
	return newRefusal(CodePendingPurge, "the namespace is still erasing a purged file")
}

// HasPendingPurges reports whether the shard needs ExpirePages commands to finish a purge.
func (m *Machine) HasPendingPurges() bool { return len(m.shard.PurgingNamespaces) > 0 }

func (v *view) hasPendingPurge() bool {
	return slices.Contains(getShardState(v.state).PurgingNamespaces, v.namespace)
}

// startErasure changes the shard's state at once, so no refusal may follow it.
func (t *transaction) startErasure() {
	if !slices.Contains(t.shard.PurgingNamespaces, t.namespace) {
		t.shard.PurgingNamespaces = append(t.shard.PurgingNamespaces, t.namespace)
	}
}

// isBlockedByPurge reports whether command claims a block or names a page in a namespace with a pending purge.
func isBlockedByPurge(command *journalpb.Command, shard *journalpb.ShardState) bool {
	if !slices.Contains(shard.PurgingNamespaces, command.Namespace) {
		return false
	}
	return len(command.GetCommit().GetPins().GetClaimedBlocks())+len(command.GetStagePage().GetPins().GetClaimedBlocks()) > 0 ||
		slices.ContainsFunc(command.GetCommit().GetOperations(), func(step *operation) bool { return len(step.PageHashes) > 0 })
}
