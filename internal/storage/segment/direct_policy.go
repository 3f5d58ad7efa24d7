package segment

import "slices"

// Batches bypass the page cache while the recent ones average at least these sizes. Small blocks
// stay cached, because reading one from the disk costs far more than caching it did.
const (
	minDirectBatchSize  = 256 << 10
	minDirectRecordSize = 48 << 10
	// directPolicyWindow is the approximate number of recent batches that the means reflect.
	directPolicyWindow = 16
)

// directPolicy selects the batches that are written with direct I/O. See journal/block-path-cpu.md.
type directPolicy struct {
	meanByteCount, meanRecordCount float64
}

// observeBatch records batch and reports whether it should bypass the page cache.
func (p *directPolicy) observeBatch(batch []*writeRequest) bool {
	byteCount, recordCount := int64(0), 0
	for _, request := range batch {
		recordCount += len(request.blocks)
		if !slices.ContainsFunc(request.blocks, func(written Block) bool { return written.IsReadExpected }) {
			byteCount += request.getDiskSize()
		}
	}
	p.meanByteCount += (float64(byteCount) - p.meanByteCount) / directPolicyWindow
	p.meanRecordCount += (float64(recordCount) - p.meanRecordCount) / directPolicyWindow
	return p.meanByteCount >= max(minDirectBatchSize, minDirectRecordSize*p.meanRecordCount)
}
