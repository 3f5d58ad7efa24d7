package stub

import "sync"

// Rank orders the evictions. Content that was authored here comes last, because devices resubmit it after a restore of the cluster.
type Rank struct {
	IsAuthoredHere bool
	// UseTime is that of the last access, in Unix nanoseconds.
	UseTime int64
}

// IsBefore reports whether a file with r is evicted before one with other.
func (r Rank) IsBefore(other Rank) bool {
	if r.IsAuthoredHere != other.IsAuthoredHere {
		return other.IsAuthoredHere
	}
	return r.UseTime < other.UseTime
}

// Share is the part of a Budget that one directory uses.
type Share struct {
	// ByteCount is the size of its complete files that are in sync and not pinned, apart from those being evicted.
	ByteCount int64
	// Next is the rank of the file that it would evict next, or nil if it cannot evict one now.
	Next *Rank
	// Wake makes its engine run a step. It does not block.
	Wake func()
}

// Budget bounds the disposable files of all on-demand directories of a process. It is safe for concurrent use.
type Budget struct {
	limitBytes int64

	mutex     sync.Mutex
	shares    map[*Filesystem]Share
	usedBytes int64
}

// NewBudget returns a budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes, shares: map[*Filesystem]Share{}}
}

// GetLimitBytes returns the limit of NewBudget.
func (b *Budget) GetLimitBytes() int64 { return b.limitBytes }

// GetUsedBytes returns the sum of all shares.
func (b *Budget) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

// UpdateShare replaces the share of directory, and reports whether that is to evict its next file. If another directory is, it wakes that one.
func (b *Budget) UpdateShare(directory *Filesystem, share Share) (mustEvict bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes += share.ByteCount - b.shares[directory].ByteCount
	if b.shares[directory] = share; share.ByteCount == 0 {
		delete(b.shares, directory)
	}
	if b.usedBytes <= b.limitBytes {
		return false
	}
	first := share
	for _, other := range b.shares {
		if other.Next != nil && (first.Next == nil || other.Next.IsBefore(*first.Next)) {
			first = other
		}
	}
	if first.Next != share.Next {
		first.Wake()
		return false
	}
	return share.Next != nil
}
