package repair

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
)

const (
	// blocksPerBucket trades digest size (8 bytes per bucket) against the references that are
	// listed for one differing block (36 bytes each).
	blocksPerBucket = 32
	maxBucketCount  = 1 << 17
	// differencePageLength is the number of references after which a difference page ends.
	differencePageLength = 2 * defaultWindowLength
)

// The partition is chosen by bytes 0 to 3 of a hash, so buckets and digests use other bytes.
func findBucket(hash *block.Hash, bucketCount int) int {
	return int(uint64(binary.BigEndian.Uint32(hash[8:])) * uint64(bucketCount) >> 32)
}

func chooseBucketCount(blockCount uint64) int {
	return int(min(blockCount/blocksPerBucket+1, maxBucketCount))
}

// computeDigests returns an order-independent digest of each bucket of refs.
func computeDigests(refs block.List, bucketCount int) []uint64 {
	digests := make([]uint64, bucketCount)
	for index := range refs {
		hash := &refs[index].Hash
		digests[findBucket(hash, bucketCount)] += binary.BigEndian.Uint64(hash[16:])
	}
	return digests
}

// listDifference returns the refs in the buckets [firstBucket, nextBucket) whose digests differ from
// peerDigests. The page ends with the bucket in which it reaches pageLength references.
func listDifference(refs block.List, peerDigests []uint64, firstBucket, pageLength int) (page block.List, nextBucket int) {
	bucketCount := len(peerDigests)
	digests := computeDigests(refs, bucketCount)
	lengths := make([]int, bucketCount)
	for index := range refs {
		lengths[findBucket(&refs[index].Hash, bucketCount)]++
	}
	length := 0
	for nextBucket = firstBucket; nextBucket < bucketCount && length < pageLength; nextBucket++ {
		if digests[nextBucket] != peerDigests[nextBucket] {
			length += lengths[nextBucket]
		}
	}
	page = make(block.List, 0, length)
	for index := range refs {
		bucket := findBucket(&refs[index].Hash, bucketCount)
		if bucket >= firstBucket && bucket < nextBucket && digests[bucket] != peerDigests[bucket] {
			page = append(page, refs[index])
		}
	}
	return page, nextBucket
}
