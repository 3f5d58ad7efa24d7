package names

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"
)

// An AppleDouble file (RFC 1740) holds the extended attributes and the resource fork of its sibling.
const (
	appleDoublePrefix                             = "._"
	appleDoubleMagic                              = 0x00051607
	entryCountOffset, entryTableOffset, entrySize = 24, 26, 12
	resourceForkID, finderInfoID                  = 2, 9
	// emptyForkSize is that of a resource fork with a header, a map and no resource.
	emptyForkSize = 286
	// AppleDoubleHeaderSize covers the two entries that macOS writes.
	AppleDoubleHeaderSize = entryTableOffset + 2*entrySize
)

// IsAppleDouble reports whether filePath has the name of such a file.
func IsAppleDouble(filePath string) bool {
	return strings.HasPrefix(path.Base(filePath), appleDoublePrefix)
}

// LacksResourceFork reports whether header starts one that has only attributes. On other volumes, those are deleted with their file.
func LacksResourceFork(header []byte) bool {
	if len(header) < AppleDoubleHeaderSize || binary.BigEndian.Uint32(header) != appleDoubleMagic || binary.BigEndian.Uint16(header[entryCountOffset:]) != 2 {
		return false
	}
	for entry := range slices.Chunk(header[entryTableOffset:AppleDoubleHeaderSize], entrySize) {
		if id, length := binary.BigEndian.Uint32(entry), binary.BigEndian.Uint32(entry[8:]); id != finderInfoID && (id != resourceForkID || length > emptyForkSize) {
			return false
		}
	}
	return true
}
