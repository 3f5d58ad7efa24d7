package importer

import (
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const (
	// A batch of this size takes a small share of its shard's time, and of the link of each device that receives it.
	maxBatchLength = 256
	maxBatchBytes  = 4 << 20
)

// commitSize is an upper bound of what members add to a commit.
type commitSize struct {
	operationCount, refCount  int
	attachedBytes, totalBytes int64
}

func (s *commitSize) addMember(current *member, chunking block.Chunking) {
	if current.isUnchanged {
		return
	}
	s.operationCount++
	s.refCount += int(min(block.PageLength, 1+2*current.getSize()/int64(chunking.BlockSize)))
	if s.totalBytes += current.getSize(); current.isSmall() {
		s.attachedBytes += current.getSize()
	}
}

// fitsOneCommit leaves half of each limit to the other documents of a batch.
func (s *commitSize) fitsOneCommit() bool {
	return s.operationCount <= api.MaxOperationsPerCommit/2 && s.refCount <= api.MaxBlocksPerRequest/2 && s.attachedBytes <= api.MaxBlockBytesPerBatch/2
}

// batcher collects the documents of any directories. A large one gets a batch of its own.
type batcher struct {
	submit func(documents []*document)

	mutex       sync.Mutex
	documents   []*document
	memberCount int
	byteCount   int64
}

func (b *batcher) addDocument(next *document) {
	var byteCount int64
	for _, current := range next.members {
		byteCount += current.getSize()
	}
	if len(next.members) > maxBatchLength || byteCount > maxBatchBytes {
		b.submit([]*document{next})
		return
	}
	b.mutex.Lock()
	b.documents, b.memberCount, b.byteCount = append(b.documents, next), b.memberCount+len(next.members), b.byteCount+byteCount
	isFull := b.memberCount >= maxBatchLength || b.byteCount >= maxBatchBytes
	b.mutex.Unlock()
	if isFull {
		b.flush()
	}
}

func (b *batcher) flush() {
	b.mutex.Lock()
	documents := b.documents
	b.documents, b.memberCount, b.byteCount = nil, 0, 0
	b.mutex.Unlock()
	if len(documents) > 0 {
		b.submit(documents)
	}
}
