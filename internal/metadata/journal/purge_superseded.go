package journal

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A version is a revision that gave a file its content, together with the following revisions that inherit that content,
// such as moves. The next version supersedes it. LIST_SUPERSEDED plans a purge, and PurgeSuperseded checks each version
// again and releases its blocks. Invariants:
//
//  1. The last version of a file that some seq shows is never purged, even if the file is deleted.
//  2. Only the content becomes unreadable. The journal and the listings at earlier seqs do not change, so no device takes a purge for a deletion.
//  3. The revision that holds the references is purged last, and stays recognizable, so the order of purges does not matter.
//  4. A gateway omits the versions of a file from PurgeSuperseded unless it has just verified the blocks of the last one.
//
// journal/purge-of-superseded-versions.md has the alternatives.

const (
	// A command starts no further revision once it has this many writes, and a plan once it has this many lookups.
	maxSupersededWrites  = 4096
	maxSupersededLookups = 1 << 15
	// maxOpenConflictCount bounds the conflicts and marks that each command reads while the shard's saves wait.
	maxOpenConflictCount = 20_000
	// maxLastVersionBlockCount bounds one answer to LIST_LAST_VERSION_BLOCKS.
	maxLastVersionBlockCount = 16 << 10
	// timeCheckModulus is a prime whose residues take two bytes as varints.
	timeCheckModulus = 16381
)

// listSuperseded adds the first revision of each purgeable version at or beneath query.Path. A deleted file is where it last was.
// A position is the ID of the entry at that path, and the file ID and revision with which the page starts.
func (v *view) listSuperseded(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	_, token, reason := v.parsePageToken(query)
	if reason != nil {
		return reason
	}
	if query.PageToken == "" {
		selected, reason := v.selectEntry(query.FileId, query.Path)
		if reason != nil {
			return reason
		}
		token.position = string(appendInteger(nil, selected.FileId))
	} else if len(token.position) != 3*integerSize {
		return newRefusal(api.CodeInvalidRequest, "page_token is not the next_page_token of a list of superseded versions")
	}
	selectedID, prefix := binary.BigEndian.Uint64([]byte(token.position)), newKey(prefixOldNode, v.namespace)
	lower, upper := append(slices.Clone(prefix), token.position[integerSize:]...), kv.PrefixEnd(prefix)
	if selected := v.getNode(selectedID); selected != nil && selected.Kind != kindDirectory {
		if upper = newKey(prefixOldNode, v.namespace, selectedID+1); query.PageToken == "" {
			lower = newKey(prefixOldNode, v.namespace, selectedID)
		} else if string(lower) >= string(upper) {
			return nil
		}
	}
	rules := v.newSupersessionRules(query.TimeUnixNano)
	if reason := rules.loadConflicts(skipDeletedCopy); reason != nil {
		return reason
	}
	mayHaveLostBlocks, isLastVersionLost := v.mayHaveLostBlocks(), false
	lookupLimit := v.state.lookupCount + maxSupersededLookups
	var file *entry
	for key, first := range decodeRecords[node](v.state.Scan(lower, upper)) {
		if v.state.lookupCount > lookupLimit || len(answer.Entries) == getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = pageToken{seq: v.seq, position: token.position[:integerSize] + string(key[len(prefix):])}.String()
			break
		}
		if !first.HoldsReferences {
			continue
		}
		if file == nil || file.FileId != first.FileId {
			file = v.findLastState(first.FileId)
			isLastVersionLost = mayHaveLostBlocks && file.isWithin(selectedID) && rules.isLastVersionLost(file.node)
		}
		if file.isWithin(selectedID) && !isLastVersionLost && rules.findPurgeableRevisions(first) != nil {
			first.Name, first.ParentId, first.Blocks, first.ContentId = file.Name, file.ParentId, nil, nil
			appendFileInfo(answer, &entry{node: first, parent: file.parent}, first.Op)
		}
	}
	return nil
}

// listLastVersionBlocks adds the blocks from query.Offset of the version of query.FileId that a purge keeps, and sets answer.Seq
// to its revision. It refuses with api.CodePurged if the shard lacks a part of that block list.
func (v *view) listLastVersionBlocks(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	version := v.withSeq(cmp.Or(query.Seq, v.seq)).getNode(query.FileId)
	if version != nil && !version.IsPurged {
		version = v.newSupersessionRules(0).findLastVersion(version)
	}
	if version == nil || version.IsPurged || version.Kind != kindFile {
		return nil
	}
	answer.Seq = version.Revision
	endOffset, maxBytes := query.Offset, int(min(cmp.Or(query.Limit, maxLastVersionBlockCount), maxLastVersionBlockCount))*block.PackedRefSize
	for _, ref := range v.iterateBlocks(version, query.Offset) {
		if answer.HasMore = len(answer.Blocks) == maxBytes; answer.HasMore {
			return nil
		}
		answer.Blocks, endOffset = ref.AppendPacked(answer.Blocks), endOffset+uint64(ref.Size)
	}
	if endOffset != uint64(version.Size) {
		return newRefusal(api.CodePurged, "the block list of revision %d of %q has %d of %d bytes", version.Revision, version.Name, endOffset, version.Size)
	}
	return checkContentNotPurged(version)
}

func getTimeCheck(revision *node) uint32 {
	return uint32(uint64(revision.TimeUnixNano)%timeCheckModulus) + 1
}

// purgeSuperseded skips the versions that must be kept or are purged. It sets HasMore if it must be repeated.
func (t *transaction) purgeSuperseded(purge *journalpb.PurgeSuperseded) *refusal {
	if !t.command.IsAdministrator {
		return newAdministratorRequired(t.command.User)
	}
	rules, reason := t.loadSupersessionRules(purge.BeforeUnixNano)
	if t.isRepeatedPurge = t.result.HasMore; reason != nil || t.result.HasMore {
		return reason
	}
	var purged []*journalpb.SupersededVersion
	for _, version := range purge.Versions {
		first := getRecord[node](t.state, newKey(prefixOldNode, t.namespace, version.FileId, version.Revision))
		revisions := rules.findPurgeableRevisions(first)
		if revisions == nil || version.TimeCheck != 0 && version.TimeCheck != getTimeCheck(first) {
			continue
		}
		if t.result.HasMore = !t.purgeVersion(revisions); t.result.HasMore {
			break
		}
		t.addFileResult(first)
		purged = append(purged, &journalpb.SupersededVersion{FileId: first.FileId, Revision: first.Revision, TimeCheck: getTimeCheck(first)})
	}
	if t.isRepeatedPurge = len(purged) == 0; !t.isRepeatedPurge && t.command.User != "" {
		t.revocation = &journalpb.Revocation{PurgedVersions: packVersions(purged), RevisionUnixNano: purge.BeforeUnixNano}
	}
	return nil
}

// purgeVersion returns false if the command has reached its bound before the first of revisions.
func (t *transaction) purgeVersion(revisions []*node) (isComplete bool) {
	for _, revision := range slices.Backward(revisions) {
		if len(t.buffer.writes) >= maxSupersededWrites {
			return false
		}
		if revision.IsContentPurged = true; revision.HoldsReferences {
			t.adjustContentReferences(revision, -1)
			revision.HoldsReferences, revision.HasReleasedReferences = false, true
			if isPaged(revision) || t.hasMarkedBlocks {
				t.startErasure()
			}
		}
		t.storeNode(newKey(prefixOldNode, t.namespace, revision.FileId, revision.Revision), revision)
	}
	return true
}

// packVersions encodes each version as three varints: the differences from the previous file ID and revision, and the time check.
func packVersions(versions []*journalpb.SupersededVersion) (packed []byte) {
	var previous *journalpb.SupersededVersion
	for _, version := range versions {
		packed = binary.AppendVarint(packed, int64(version.FileId-previous.GetFileId()))
		packed = binary.AppendVarint(packed, int64(version.Revision-previous.GetRevision()))
		packed, previous = binary.AppendUvarint(packed, uint64(version.TimeCheck)), version
	}
	return packed
}

// UnpackVersions decodes Revocation.PurgedVersions. It returns nil for malformed input.
func UnpackVersions(packed []byte) (versions []*journalpb.SupersededVersion) {
	var previous *journalpb.SupersededVersion
	for len(packed) > 0 {
		fileDelta, fileSize := binary.Varint(packed)
		revisionDelta, revisionSize := binary.Varint(packed[max(fileSize, 0):])
		timeCheck, checkSize := binary.Uvarint(packed[max(fileSize, 0)+max(revisionSize, 0):])
		if min(fileSize, revisionSize, checkSize) <= 0 || timeCheck == 0 || timeCheck > timeCheckModulus {
			return nil
		}
		previous = &journalpb.SupersededVersion{
			FileId: previous.GetFileId() + uint64(fileDelta), Revision: previous.GetRevision() + uint64(revisionDelta), TimeCheck: uint32(timeCheck),
		}
		versions, packed = append(versions, previous), packed[fileSize+revisionSize+checkSize:]
	}
	return versions
}

func checkContentNotPurged(file *node) *refusal {
	if file.IsContentPurged {
		return newRefusal(api.CodePurged, "the content of revision %d of %q was purged by an administrator", file.Revision, file.Name)
	}
	return nil
}
