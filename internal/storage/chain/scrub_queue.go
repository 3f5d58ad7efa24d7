package chain

import (
	"maps"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/block"
)

// maxScrubQueueLength is 1 TiB of 4 MiB blocks. Further blocks wait for the periodic scrub.
const maxScrubQueueLength = 256 << 10

// ScrubQueue is a bounded set of blocks to verify soon. Its zero value is empty.
type ScrubQueue struct {
	mutex sync.Mutex
	refs  map[block.Ref]struct{}
}

func (q *ScrubQueue) add(ref block.Ref) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.refs == nil {
		q.refs = map[block.Ref]struct{}{}
	}
	if len(q.refs) < maxScrubQueueLength {
		q.refs[ref] = struct{}{}
	}
}

// TakeBlocks empties the queue and returns its blocks.
func (q *ScrubQueue) TakeBlocks() block.List {
	q.mutex.Lock()
	taken := q.refs
	q.refs = nil
	q.mutex.Unlock()
	return slices.Collect(maps.Keys(taken))
}
