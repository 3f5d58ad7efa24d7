package journal

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
)

// Each key starts with one of these bytes. Integers are 8 bytes, big-endian.
// Names are folded with api.FoldName; neither they nor users contain NUL.
//
// Current records are separate from superseded ones, so that a commit needs
// only point lookups and a current listing never scans history.
const (
	prefixShardState      = 'A' //                                             ShardState
	prefixHead            = 'B' // namespace                                   Head
	prefixMember          = 'C' // namespace, principal                        role; with an expiry: role, NUL, Unix nanoseconds
	prefixUserNamespace   = 'D' // user, NUL, namespace                        Join
	prefixNode            = 'E' // namespace, file ID                          Node
	prefixLink            = 'F' // namespace, directory ID, incarnation, name  Link
	prefixSubtreeSeq      = 'G' // namespace, directory ID, incarnation        seq of the last change beneath it
	prefixOldNode         = 'H' // namespace, file ID, revision                Node
	prefixOldLink         = 'I' // namespace, directory ID, incarnation, name, NUL, end seq (exclusive)  Link
	prefixEntry           = 'J' // namespace, seq                              wire.JournalEntry
	prefixConflict        = 'K' // namespace, file ID                          empty
	prefixLock            = 'L' // namespace, file ID                          Lock
	prefixDeletion        = 'M' // namespace, seq, file ID                     empty, or formerChildren
	prefixPagedContent    = 'N' // namespace, content ID                       PagedContent
	prefixPageHeader      = 'O' // namespace, page hash                        PageHeader
	prefixPageBlocks      = 'P' // namespace, page hash                        packed block list
	prefixStagedPage      = 'Q' // namespace, page hash                        staging time in Unix nanoseconds
	prefixBlockReference  = 'R' // block hash, namespace                       BlockReference
	prefixIdempotency     = 'S' // generation, idempotency ID                  IdempotencyRecord
	prefixHistory         = 'T' //                                             History
	prefixPendingPurge    = 'U' // namespace, file ID                          first revision that is not erased
	prefixAuditRecord     = 'V' // record number                               AuditRecord
	prefixChildCounts     = 'W' // namespace, directory ID, incarnation        childCounts, as varints
	prefixPurgedBlock     = 'X' // namespace, block hash                       empty; without the hash: the next page hash of the sweep
	prefixSpelling        = 'Y' // namespace, directory ID, incarnation, name by cherokee.CompleteFolding  last spelling
	prefixLostBlock       = 'Z' // block hash                                  packed block reference
	prefixRoleVersions    = 'r' // namespace, user                             RoleVersions
	prefixUploadLink      = 'u' // namespace, link ID                          UploadLinkUsage
	prefixMark            = 's' // namespace, superseded file ID, revision     Mark
	prefixWebDAV          = 'w' // namespace, file ID                          WebDAVState
	prefixAccountVersion  = 'v' //                                             history ID, account version
	prefixEarlierSpelling = 'y' // as prefixSpelling, NUL, folded name or nothing  the next folded name, or empty
	prefixFork            = 'f' // namespace, history number                   seq before the namespace's first entry in that history
	prefixGroupIDs        = 'g' // namespace                                   IDs of its groups, ascending
	prefixExpiry          = 'e' // Unix nanoseconds, principal, namespace      empty
	prefixHistoryID       = 'h' // history number                              history ID
	prefixReservation     = 'q' // namespace, page hash                        bytes that the quota is charged until the page is counted
	prefixChangeLog       = 'c' // number of the change after its last one    changed keys of a split's range
)

const (
	integerSize = 8
	// keyCapacity avoids reallocation for all keys except those with long names.
	keyCapacity = 64
)

func newKey(prefix byte, integers ...uint64) []byte {
	key := append(make([]byte, 0, keyCapacity), prefix)
	for _, integer := range integers {
		key = appendInteger(key, integer)
	}
	return key
}

func appendInteger(buffer []byte, integer uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, integer)
}

// cutLastInteger splits the last integer off a key or value. A shorter input gives 0.
func cutLastInteger(encoded []byte) (remainder []byte, integer uint64) {
	offset := len(encoded) - integerSize
	if offset < 0 {
		return encoded, 0
	}
	return encoded[:offset], binary.BigEndian.Uint64(encoded[offset:])
}

func newMemberKey(namespace uint64, user string) []byte {
	return append(newKey(prefixMember, namespace), user...)
}

func newJoinKey(user string, namespace uint64) []byte {
	return appendInteger(newUserNamespacePrefix(user), namespace)
}

func newUserNamespacePrefix(user string) []byte {
	return append(append(newKey(prefixUserNamespace), user...), 0)
}

func newLinkKey(prefix byte, namespace uint64, directory *node, foldedName string) []byte {
	return append(newKey(prefix, namespace, directory.FileId, directory.Incarnation), foldedName...)
}

func newSubtreeSeqKey(namespace uint64, directory *node) []byte {
	return newKey(prefixSubtreeSeq, namespace, directory.FileId, directory.Incarnation)
}

func newOldLinkPrefix(namespace uint64, directory *node, foldedName string) []byte {
	return append(newLinkKey(prefixOldLink, namespace, directory, foldedName), 0)
}

func newHashKey(prefix byte, namespace uint64, hash []byte) []byte {
	return append(newKey(prefix, namespace), hash...)
}

func newBlockReferencePrefix(hash block.Hash) []byte {
	return append(newKey(prefixBlockReference), hash[:]...)
}

func newBlockReferenceKey(hash block.Hash, namespace uint64) []byte {
	return appendInteger(newBlockReferencePrefix(hash), namespace)
}
