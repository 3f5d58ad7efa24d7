package localfs

import "maps"

// WriteEvidence is what a WriteWatch has seen of a file.
type WriteEvidence uint8

// Values of WriteEvidence, in increasing order.
const (
	// NoWriteSeen is also the result where the platform or the volume reports no writes.
	NoWriteSeen WriteEvidence = iota
	// WriterClosed means that a process had the file open for writing. It may have written through a mapping.
	WriterClosed
	Written
)

// WriteWatch detects the writes that timestamps cannot show: the writer has reset the mtime, and a rename or link has set the ctime.
// It follows files and directories across renames.
type WriteWatch interface {
	// GetEvidence takes the path that a file had when the watch started. That path or its parent must be watched.
	GetEvidence(path string) WriteEvidence
	Close()
}

// EmptyWriteWatch is a WriteWatch that detects nothing.
type EmptyWriteWatch struct{}

// GetEvidence implements WriteWatch.
func (EmptyWriteWatch) GetEvidence(string) WriteEvidence { return NoWriteSeen }

// Close implements WriteWatch.
func (EmptyWriteWatch) Close() {}

func (p *portableRoot) WatchWrites([]string) WriteWatch { return EmptyWriteWatch{} }

// aliasedWriteWatch resolves the paths of GetEvidence.
type aliasedWriteWatch struct {
	WriteWatch
	aliases *AliasedFilesystem
}

func (w aliasedWriteWatch) GetEvidence(filePath string) WriteEvidence {
	return w.WriteWatch.GetEvidence(w.aliases.resolvePath(filePath))
}

// WatchWrites implements Filesystem.
func (a *AliasedFilesystem) WatchWrites(paths []string) WriteWatch {
	a.mutex.RLock()
	initialAliases := &AliasedFilesystem{swappedNames: maps.Clone(a.swappedNames)} // A rename moves the aliases of a.
	a.mutex.RUnlock()
	realPaths := make([]string, len(paths))
	for index, shownPath := range paths {
		realPaths[index] = initialAliases.resolvePath(shownPath)
	}
	return aliasedWriteWatch{a.inner.WatchWrites(realPaths), initialAliases}
}
