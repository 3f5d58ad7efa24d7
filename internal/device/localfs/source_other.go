//go:build !linux

package localfs

// probeMappedWrites finds nothing, because only Linux has a fast probe for writers.
func probeMappedWrites(SourceFile) (needsWriteback, needsChecksum bool) { return false, false }
