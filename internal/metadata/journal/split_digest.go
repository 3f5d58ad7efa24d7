package journal

import (
	"bytes"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// The digest of a range is the sum of the checksums of its pairs. A child maintains it while it imports, and the parent
// computes it from its own copy, which does not change between the cut and the pruning.

// digestVersion is the first format version in which a child maintains Origin.Digest.
const digestVersion = 5

// getDigestTerm returns 0 for a shared key, which may change without a log record.
func getDigestTerm(key, value []byte, child *journalpb.ChildRecord) uint64 {
	if !isKeyInRange(key, child) {
		return 0
	}
	return uint64(computeChecksum(key, value))
}

// DigestProgress is a partial computation of the digest of a parent's copy. Its zero value is the start.
type DigestProgress struct {
	Digest     uint64
	IsComplete bool

	nextKey []byte
}

// AdvanceDigest examines up to keyCount more keys. The split must be in the phase Split_CUT.
func (s SplitSource) AdvanceDigest(progress DigestProgress, keyCount int) DigestProgress {
	for key, value := range scanFromKey(s.state, listPrefixes(scopeLeadingNamespace, scopeTrailingNamespace), s.Split.Child, progress.nextKey) {
		if keyCount--; keyCount < 0 {
			progress.nextKey = bytes.Clone(key)
			return progress
		}
		progress.Digest += getDigestTerm(key, value, s.Split.Child)
	}
	return DigestProgress{Digest: progress.Digest, IsComplete: true}
}
