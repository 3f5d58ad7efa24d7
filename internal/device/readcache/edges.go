package readcache

// maxEdgeSize bounds what counts as a header or an index. A program that reads more from the start is playing the file.
const maxEdgeSize = 2 << 20

// edges are the bytes at both ends of a file that a parser of its container reads.
type edges struct{ headSize, tailSize int64 }

// defaultEdges apply until a file of the same directory has been sampled.
var defaultEdges = edges{128 << 10, 128 << 10}

// recordRead extends the nearer edge of a file of fileSize bytes. The head may exceed maxEdgeSize.
func (e *edges) recordRead(read span, fileSize int64) {
	if tailSize := fileSize - read.start; tailSize < read.end && tailSize <= maxEdgeSize && read.start > e.headSize {
		e.tailSize = max(e.tailSize, tailSize)
	} else if read.start <= e.headSize+pieceSize {
		e.headSize = max(e.headSize, read.end)
	}
}

// isSample reports whether the edges are what a parser has read of a file of fileSize bytes.
func (e edges) isSample(fileSize int64) bool {
	return fileSize >= minSampledSize && e.headSize > 0 && e.headSize <= maxEdgeSize && e.headSize+e.tailSize < fileSize/2
}
