package nameindex

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
)

const (
	// A segment covers segmentLength consecutive file IDs, in blockCount blocks.
	blockCount    = 64
	blockLength   = 64
	segmentLength = blockCount * blockLength
	// textBytesPerMask makes the trigram filter a sixth of the size of the names.
	textBytesPerMask = 48
	// A segment is rebuilt once it has more than maxAddedNames added names, or a search finds as many stale ones.
	maxAddedNames = 128
	// These approximate the memory besides names and masks.
	segmentOverheadBytes   = 512
	addedNameOverheadBytes = 64
)

var terminator = []byte{0}

// segment holds a superset of the current names in one range of file IDs.
type segment struct {
	// text has one folded, NUL-terminated name per file ID, up to the last that exists. An absent ID has an empty name.
	text         []byte
	blockOffsets [blockCount + 1]uint32
	// masks maps the hash of a trigram to the set of blocks that may contain it.
	masks []uint64
	// addedNames holds the names that were assigned after text was read.
	addedNames []addedName
	// nextEndID is the exclusive upper bound of the IDs that are assigned below this segment. IDs have gaps after a restore.
	nextEndID uint64
	sizeBytes int64
}

type addedName struct {
	offset     int
	foldedName []byte
}

// getFirstID returns the first file ID of the segment that has fileID.
func getFirstID(fileID uint64) uint64 { return fileID - fileID%segmentLength }

// readSegment uses *buffer as temporary storage.
func readSegment(source Source, firstID uint64, buffer *[]byte) *segment {
	created, text, nameCount := &segment{nextEndID: firstID}, (*buffer)[:0], 0
	for fileID, name := range source.ScanNames(firstID, firstID+segmentLength) {
		for ; nameCount < int(fileID-firstID); nameCount++ {
			text = append(text, 0)
		}
		text, nameCount = append(appendFolded(text, name), 0), nameCount+1
	}
	if nameCount == 0 {
		created.nextEndID = source.FindEndID(firstID)
	}
	*buffer, created.text, created.masks = text, bytes.Clone(text), make([]uint64, len(text)/textBytesPerMask+1)
	created.sizeBytes = int64(segmentOverheadBytes + cap(created.text) + 8*len(created.masks))
	created.indexTrigrams()
	return created
}

func (s *segment) indexTrigrams() {
	remaining := s.text
	for block := range blockCount {
		for range blockLength {
			var name []byte
			name, remaining, _ = bytes.Cut(remaining, terminator)
			for offset := range len(name) - 2 {
				*s.getMask(hashTrigram(name[offset:])) |= 1 << block
			}
		}
		s.blockOffsets[block+1] = uint32(len(s.text) - len(remaining))
	}
}

func (s *segment) getMask(trigramHash uint32) *uint64 {
	return &s.masks[uint64(trigramHash)*uint64(len(s.masks))>>32]
}

// addName returns the growth of sizeBytes.
func (s *segment) addName(offset int, name string) int64 {
	foldedName := appendFolded(nil, name)
	s.addedNames = append(s.addedNames, addedName{offset, foldedName})
	addedBytes := int64(addedNameOverheadBytes + cap(foldedName))
	s.sizeBytes += addedBytes
	return addedBytes
}

// findCandidates returns the distinct offsets from the first file ID that have a matching name, in descending order.
func (s *segment) findCandidates(pattern Pattern) (offsets []int, scannedBytes int) {
	blocks := uint64(math.MaxUint64)
	for _, hash := range pattern.trigramHashes {
		if blocks &= *s.getMask(hash); blocks == 0 {
			break
		}
	}
	for ; blocks != 0; blocks &= blocks - 1 {
		block := bits.TrailingZeros64(blocks)
		text := s.text[s.blockOffsets[block]:s.blockOffsets[block+1]]
		offsets, scannedBytes = appendMatches(offsets, block*blockLength, text, pattern), scannedBytes+len(text)
	}
	for _, added := range s.addedNames {
		if pattern.matchesFolded(added.foldedName) {
			offsets = append(offsets, added.offset)
		}
	}
	slices.Sort(offsets)
	slices.Reverse(offsets)
	return slices.Compact(offsets), scannedBytes
}

// appendMatches appends the offset of each matching name in text, whose first name has offset.
func appendMatches(offsets []int, offset int, text []byte, pattern Pattern) []int {
	if !pattern.matchesFolded(text) {
		return offsets
	}
	for ; len(text) > 0; offset++ {
		length := bytes.IndexByte(text, 0)
		if pattern.matchesFolded(text[:length]) {
			offsets = append(offsets, offset)
		}
		text = text[length+1:]
	}
	return offsets
}
