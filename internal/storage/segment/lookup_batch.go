package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// scannedEntriesPerLookup entries of a scan cost about as much as one lookup, which reads a page for itself.
const scannedEntriesPerLookup = 16

// FindLiveSizes returns the size of the live block with the hash of each ref, or 0. It reads the index
// once, if refs are in hash order and are much of what the store holds in their range.
func (s *Store) FindLiveSizes(refs block.List) ([]uint32, error) {
	sizes := make([]uint32, len(refs))
	if !s.isDense(refs) {
		for position, ref := range refs {
			if stored, isFound := s.Lookup(ref.Hash); isFound && !stored.IsTrashed {
				sizes[position] = stored.Size
			}
		}
		return sizes, s.GetIndexError()
	}
	position := 0
	return sizes, s.Scan(index.Range{First: refs[0].Hash, Last: refs[len(refs)-1].Hash}, func(stored Info) bool {
		for ; position < len(refs) && bytes.Compare(refs[position].Hash[:], stored.Hash[:]) <= 0; position++ {
			if refs[position].Hash == stored.Hash && !stored.IsUnreadable {
				sizes[position] = stored.Size
			}
		}
		return true
	})
}

// isDense assumes that the hashes of a partition are uniform.
func (s *Store) isDense(refs block.List) bool {
	if len(refs) < 2 || !slices.IsSortedFunc(refs, func(a, b block.Ref) int { return bytes.Compare(a.Hash[:], b.Hash[:]) }) {
		return false
	}
	first, last := refs[0].Hash, refs[len(refs)-1].Hash
	partition := placement.FindPartition(first, s.options.PartitionCount)
	share := float64(binary.BigEndian.Uint64(last[:])-binary.BigEndian.Uint64(first[:])) / (1 << 64) * float64(s.options.PartitionCount)
	return partition == placement.FindPartition(last, s.options.PartitionCount) && share*float64(s.Count(partition)) <= float64(scannedEntriesPerLookup*len(refs))
}
