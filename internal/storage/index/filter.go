package index

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
)

const (
	// A line is one cache line, in which a key sets one bit of each 64-bit word.
	filterLineSize = 64
	// keysPerFilterLine spends 16 bits on a key, for 0.1% false positives.
	keysPerFilterLine = 32
)

// filter is a blocked Bloom filter. Its keys are hashes already, and their first 8 bytes order them.
type filter []byte

func getFilterSize(keyCount int) int { return (keyCount/keysPerFilterLine + 1) * filterLineSize }

func (f filter) findLine(hash *block.Hash) (line []byte, bitPositions uint64) {
	number := uint64(binary.LittleEndian.Uint32(hash[8:])) * uint64(len(f)/filterLineSize) >> 32
	return f[number*filterLineSize:][:filterLineSize], binary.LittleEndian.Uint64(hash[12:])
}

func (f filter) add(hash *block.Hash) {
	line, positions := f.findLine(hash)
	for ; len(line) > 0; line, positions = line[8:], positions>>6 {
		line[positions>>3&7] |= 1 << (positions & 7)
	}
}

func (f filter) mayContain(hash *block.Hash) bool {
	line, positions := f.findLine(hash)
	for ; len(line) > 0; line, positions = line[8:], positions>>6 {
		if line[positions>>3&7]&(1<<(positions&7)) == 0 {
			return false
		}
	}
	return true
}
