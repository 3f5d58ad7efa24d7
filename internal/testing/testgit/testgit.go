// Package testgit builds the files of a git repository for simulations.
package testgit

import "encoding/binary"

// EncodeIndex returns a version 2 index of git with an entry for each of paths, all with the cached modifiedTime.
func EncodeIndex(paths []string, modifiedTime uint32) string {
	index := binary.BigEndian.AppendUint32([]byte("DIRC\x00\x00\x00\x02"), uint32(len(paths))) //nolint:gosec // A few hundred.
	for _, entryPath := range paths {
		entry := make([]byte, (62+len(entryPath)+8)&^7)
		binary.BigEndian.PutUint32(entry[8:], modifiedTime)
		entry[61] = byte(len(entryPath))
		copy(entry[62:], entryPath)
		index = append(index, entry...)
	}
	return string(append(index, make([]byte, 20)...))
}
