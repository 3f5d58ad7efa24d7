package storage

import (
	"container/heap"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// maxSelectedCount bounds the evictions in progress, so that they do not delay saves.
	maxSelectedCount = 256
	// evictionRetryDelay follows an attempt that found the file in use.
	evictionRetryDelay = 5 * time.Second
)

// disposableFile is complete, in sync and not required. It is a candidate, selected or postponed.
type disposableFile struct {
	node *tree.Node
	size int64
	rank stub.Rank
	// heapIndex is -1 unless it is a candidate.
	heapIndex int
}

// candidateHeap implements heap.Interface.
type candidateHeap []*disposableFile

func (h candidateHeap) Len() int           { return len(h) }
func (h candidateHeap) Less(i, j int) bool { return h[i].rank.IsBefore(h[j].rank) }

func (h candidateHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *candidateHeap) Push(element any) {
	element.(*disposableFile).heapIndex = len(*h)
	*h = append(*h, element.(*disposableFile))
}

func (h *candidateHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.heapIndex = (*h)[:len(*h)-1], -1
	return last
}

type evictionQueue struct {
	files      map[*tree.Node]*disposableFile
	candidates candidateHeap
	selected   tree.Set
	// postponed also holds the stubs whose renewal has failed. postponementTime is when it got its first member.
	postponed        tree.Set
	postponementTime time.Time
	// byteCount is the size of the files that are not selected.
	byteCount int64
}

func newEvictionQueue() evictionQueue {
	return evictionQueue{files: map[*tree.Node]*disposableFile{}, selected: tree.Set{}, postponed: tree.Set{}}
}

func (q *evictionQueue) isSelected(node *tree.Node) bool { return q.selected.Contains(node) }

func (q *evictionQueue) isPostponed(node *tree.Node) bool { return q.postponed.Contains(node) }

// addFile makes node a candidate, unless it is postponed.
func (q *evictionQueue) addFile(node *tree.Node, rank stub.Rank) {
	q.removeFile(node)
	file := &disposableFile{node: node, size: node.Local.Size, rank: rank, heapIndex: -1}
	if q.files[node], q.byteCount = file, q.byteCount+file.size; !q.isPostponed(node) {
		heap.Push(&q.candidates, file)
	}
}

func (q *evictionQueue) removeFile(node *tree.Node) {
	file := q.files[node]
	if file == nil {
		return
	}
	if !q.isSelected(node) {
		q.byteCount -= file.size
	}
	if file.heapIndex >= 0 {
		heap.Remove(&q.candidates, file.heapIndex)
	}
	delete(q.files, node)
	delete(q.selected, node)
}

// takeRetries ends all postponements once they are due at now.
func (q *evictionQueue) takeRetries(now time.Time) []*tree.Node {
	if len(q.postponed) == 0 || now.Sub(q.postponementTime).Abs() < evictionRetryDelay {
		return nil
	}
	nodes := tree.ListSortedNodes(q.postponed)
	clear(q.postponed)
	for _, node := range nodes {
		if file := q.files[node]; file != nil {
			q.addFile(node, file.rank)
		}
	}
	return nodes
}

// addDisposableFile takes the ctime for the last use of a file that is not yet tracked. It is that of its hydration or its last write.
func (p *Policy) addDisposableFile(node *tree.Node) {
	rank := stub.Rank{IsAuthoredHere: node.HasFlag(tree.AuthoredHere)}
	if file := p.evictions.files[node]; file != nil {
		if rank.UseTime = file.rank.UseTime; rank == file.rank && node.Local.Size == file.size {
			return
		}
	} else if info, err := p.Filesystem.Stat(node.GetPath(tree.Local)); err == nil {
		rank.UseTime = info.ChangeTime
	}
	p.evictions.addFile(node, rank)
}

// RecordUse takes each access of an application to the file node. It cancels an eviction that has not happened yet.
func (p *Policy) RecordUse(node *tree.Node) {
	if file := p.evictions.files[node]; file != nil {
		p.evictions.addFile(node, stub.Rank{IsAuthoredHere: file.rank.IsAuthoredHere, UseTime: p.Now().UnixNano()})
	}
}

// PostponeStub makes NeedsStub false for a while. Other files are evicted meanwhile.
func (p *Policy) PostponeStub(node *tree.Node) {
	if len(p.evictions.postponed) == 0 {
		p.evictions.postponementTime = p.Now()
	}
	p.evictions.postponed[node] = struct{}{}
	if file := p.evictions.files[node]; file != nil {
		p.evictions.addFile(node, file.rank)
	}
}

func (p *Policy) selectEvictions() {
	for queue := &p.evictions; p.Budget != nil; {
		if !p.Budget.UpdateShare(p.Namespace, p.describeShare(p.Wake), p.Now()) || len(queue.selected) >= maxSelectedCount {
			return
		}
		node := queue.candidates[0].node
		if p.Filesystem.IsOpen(node.GetPath(tree.Local), localfs.OpenForReading) {
			p.PostponeStub(node)
			continue
		}
		queue.byteCount -= heap.Pop(&queue.candidates).(*disposableFile).size
		queue.selected[node] = struct{}{}
		p.Queue.PushNode(node)
	}
}

func (p *Policy) describeShare(wake func()) stub.Share {
	share := stub.Share{ByteCount: p.evictions.byteCount, IsEvicting: len(p.evictions.selected) > 0, Wake: wake}
	if len(p.evictions.candidates) > 0 {
		share.Next = new(p.evictions.candidates[0].rank)
	}
	return share
}

// WithdrawCandidates runs while the engine cannot plan, as offline. Its files still count, and other directories evict instead.
func (p *Policy) WithdrawCandidates() {
	if p.Stubs != nil && p.Budget != nil {
		p.examineChanges()
		p.Budget.UpdateShare(p.Namespace, stub.Share{ByteCount: p.evictions.byteCount, Wake: p.Wake}, p.Now())
	}
}

// StoreShare runs when the engine stops. Its files count, also in the next process, and the budget starts it when they are the oldest.
func (p *Policy) StoreShare() {
	if p.Stubs == nil || p.Budget == nil {
		return
	}
	p.examineChanges()
	for node := range p.evictions.selected {
		p.evictions.addFile(node, p.evictions.files[node].rank)
	}
	share := p.describeShare(nil)
	if p.Budget.UpdateShare(p.Namespace, share, p.Now()); share.ByteCount == 0 {
		_ = p.Stubs.RemoveFile(stub.SharePath) // It is usually absent.
	} else if err := p.Stubs.StoreShare(share); err != nil {
		p.Store.Logger.Warn("cannot store the size of the cached files", "error", err)
	}
}
