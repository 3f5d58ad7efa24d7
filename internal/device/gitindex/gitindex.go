// Package gitindex tells a staged change to git's index from a refresh of its cached file metadata. It has no I/O.
// The file format is that of gitformat-index(5), versions 2 to 4, with SHA-1 or SHA-256 object names.
package gitindex

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // Only its size is used.
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// maxBytes is the size of the largest index that is read. It holds about 600,000 entries.
const maxBytes = 64 << 20

// Version is one content of a file. The zero value is an absent file.
type Version struct {
	Size int64
	// Read returns the bytes. isFound is false if they no longer exist.
	Read func() (data []byte, isFound bool, err error)
}

// IsRefresh reports whether changed is certain to stage what base does. They are versions of a file
// called name for which names.IsRepositoryCache holds. Such a change may yield to any other.
func IsRefresh(name string, base, changed Version) (bool, error) {
	if name != "index" {
		return true, nil
	}
	var indexes [2][]byte
	for position, version := range [...]Version{base, changed} {
		if version.Size > maxBytes {
			return false, nil
		} else if version.Size > 0 {
			data, isFound, err := version.Read()
			if indexes[position] = data; err != nil || !isFound {
				return false, err
			}
		}
	}
	return haveSameEntries(indexes[0], indexes[1]), nil
}

const (
	headerBytes = 12
	// statBytes is the size of the cached metadata at the start of an entry. It includes the mode, at modeOffset.
	statBytes    = 40
	modeOffset   = 24
	extendedFlag = 0x4000
)

// haveSameEntries reports whether two indexes stage the same paths, modes, objects and flags.
// An empty slice is an absent index. The result is false if either cannot be parsed.
func haveSameEntries(left, right []byte) bool {
	for _, hashBytes := range [...]int{sha1.Size, sha256.Size} {
		leftDigest, isLeftValid := computeDigest(left, hashBytes)
		if rightDigest, isRightValid := computeDigest(right, hashBytes); isLeftValid && isRightValid {
			return bytes.Equal(leftDigest, rightDigest)
		}
	}
	return false
}

// computeDigest covers the entries without their cached metadata, and the extensions that git may not ignore.
func computeDigest(index []byte, hashBytes int) (digest []byte, isValid bool) {
	hash := sha256.New()
	if len(index) == 0 {
		return hash.Sum(nil), true
	}
	if len(index) < headerBytes+hashBytes || string(index[:4]) != "DIRC" {
		return nil, false
	}
	version, entryCount := binary.BigEndian.Uint32(index[4:]), binary.BigEndian.Uint32(index[8:])
	if version < 2 || version > 4 {
		return nil, false
	}
	data := index[headerBytes : len(index)-hashBytes]
	var entryPath []byte
	for range entryCount {
		pathOffset := statBytes + hashBytes + 2
		if len(data) < pathOffset+2 {
			return nil, false
		}
		if binary.BigEndian.Uint16(data[pathOffset-2:])&extendedFlag != 0 {
			pathOffset += 2
		}
		hash.Write(data[modeOffset : modeOffset+4])
		hash.Write(data[statBytes:pathOffset])
		if entryPath, data, isValid = readPath(data, pathOffset, version, entryPath); !isValid {
			return nil, false
		}
		hash.Write(append(entryPath, 0))
	}
	for len(data) >= 8 {
		length := 8 + uint64(binary.BigEndian.Uint32(data[4:]))
		if length > uint64(len(data)) {
			break
		}
		if isOptional := data[0] >= 'A' && data[0] <= 'Z'; !isOptional {
			hash.Write(data[:length])
		}
		data = data[length:]
	}
	return hash.Sum(nil), len(data) == 0
}

// maxPathBytes keeps the time linear: in version 4, a short entry can repeat a long path.
const maxPathBytes = 4096

// readPath returns the path at offset of entry, and the data after the entry. It may overwrite previousPath.
func readPath(entry []byte, offset int, version uint32, previousPath []byte) (entryPath, remainder []byte, isValid bool) {
	removedCount := len(previousPath)
	if version == 4 {
		removedCount = -1
		for hasMore := true; hasMore; offset++ {
			if offset >= len(entry) || removedCount > maxPathBytes {
				return nil, nil, false
			}
			removedCount, hasMore = (removedCount+1)<<7|int(entry[offset]&0x7f), entry[offset]&0x80 != 0
		}
	}
	suffixBytes := slices.Index(entry[offset:], 0)
	end := offset + suffixBytes + 1
	if version < 4 {
		end = (end + 7) &^ 7
	}
	if suffixBytes < 0 || end > len(entry) || removedCount > len(previousPath) {
		return nil, nil, false
	}
	entryPath = append(previousPath[:len(previousPath)-removedCount], entry[offset:offset+suffixBytes]...)
	return entryPath, entry[end:], len(entryPath) <= maxPathBytes
}
