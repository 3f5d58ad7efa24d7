package journal

import (
	"iter"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

// maxReferenceLimit bounds the items in one answer to GC or fsck.
const maxReferenceLimit = 1 << 18

func listReferences(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) *refusal {
	if fence := getShardState(state).Fence; fence < query.MinFence {
		return newRefusal(api.CodeInvalidState, "the shard's GC fence is %d, expected at least %d", fence, query.MinFence)
	}
	prefix := newKey(prefixBlockReference)
	maxBytes := getLimit(query, maxReferenceLimit) * block.PackedRefSize
	var ref block.Ref
	for key, value := range state.Scan(slices.Concat(prefix, query.Hashes), kv.PrefixEnd(prefix)) {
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

func findRevisions(state *writeBuffer, hashes []block.Hash, limit int) (uses []*journalpb.BlockUse) {
	isRequested := map[block.Hash]bool{}
	isAffected := map[uint64]bool{}
	for _, hash := range hashes {
		isRequested[hash] = true
		for key := range scanPrefix(state, newBlockReferencePrefix(hash)) {
			_, namespace := cutLastInteger(key)
			isAffected[namespace] = true
		}
	}
	for _, namespace := range slices.Sorted(maps.Keys(isAffected)) {
		current := view{state: state, namespace: namespace}
		if current.loadHead() != nil {
			continue
		}
		for revision := range current.scanRevisions() {
			for _, hash := range current.filterBlocks(revision, isRequested) {
				uses = append(uses, &journalpb.BlockUse{
					Namespace: namespace, NamespaceName: current.head.Name, FileId: revision.FileId, Revision: revision.Revision,
					Path: current.withSeq(revision.Revision).locateNode(revision).getPath(), Hash: hash[:],
				})
				if len(uses) == limit {
					return uses
				}
			}
		}
	}
	return uses
}

// scanRevisions yields the last revision of every node and then all superseded ones.
func (v *view) scanRevisions() iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for _, prefix := range [...]byte{prefixNode, prefixOldNode} {
			for _, revision := range decodeRecords[node](scanPrefix(v.state, newKey(prefix, v.namespace))) {
				if !yield(revision) {
					return
				}
			}
		}
	}
}

// filterBlocks returns the distinct hashes of revision that are in isRequested.
func (v *view) filterBlocks(revision *node, isRequested map[block.Hash]bool) (hashes []block.Hash) {
	isListed := map[block.Hash]bool{}
	addBlocks := func(packed []byte) {
		for ref := range unpackRefs(packed) {
			if isRequested[ref.Hash] && !isListed[ref.Hash] {
				isListed[ref.Hash] = true
				hashes = append(hashes, ref.Hash)
			}
		}
	}
	addBlocks(revision.Blocks)
	if isPaged(revision) {
		for pageHash := range slices.Chunk(v.getPagedContent(revision.ContentId).GetPageHashes(), block.HashSize) {
			addBlocks(v.getPageBlocks(pageHash))
		}
	}
	return hashes
}
