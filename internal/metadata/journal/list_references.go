package journal

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// maxReferenceLimit bounds the items in one answer to GC or fsck.
const maxReferenceLimit = 1 << 18

func listReferences(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) *refusal {
	if fence := getShardState(state).Fence; fence < query.MinFence {
		return newRefusal(api.CodeInvalidState, "the shard's GC fence is %d, expected at least %d", fence, query.MinFence)
	}
	if len(query.Hashes) != 2*block.HashSize {
		return newRefusal(api.CodeInvalidRequest, "hashes has %d bytes, expected the first and the last hash", len(query.Hashes))
	}
	prefix := newKey(prefixBlockReference)
	maxBytes := getLimit(query, maxReferenceLimit) * block.PackedRefSize
	var ref block.Ref
	for key, value := range state.Scan(slices.Concat(prefix, query.Hashes[:block.HashSize]), kv.PrefixEnd(slices.Concat(prefix, query.Hashes[block.HashSize:]))) {
		hash := block.Hash(key[len(prefix):])
		if len(answer.Blocks) > 0 && hash == ref.Hash {
			continue
		}
		if answer.HasMore = len(answer.Blocks) == maxBytes; answer.HasMore {
			break
		}
		ref = block.Ref{Hash: hash, Size: decodeRecord[journalpb.BlockReference](value).Size}
		answer.Blocks = ref.AppendPacked(answer.Blocks)
	}
	return nil
}
