package stub

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// SharePath has the Share of a directory when its engine last stopped.
const SharePath = Directory + "/share.json"

// startTimeout is how long the others wait for a stopped engine to evict its older files.
const startTimeout = 30 * time.Second

// Rank orders the evictions. Content that was authored here comes last, because devices resubmit it after a restore of the cluster.
type Rank struct {
	IsAuthoredHere bool `json:"authored_here"`
	// UseTime is that of the last access, in Unix nanoseconds.
	UseTime int64 `json:"use_time"`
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
	// IsEvicting means that the engine has selected files, which ByteCount omits, and is writing their stubs.
	IsEvicting bool `json:"-"`
	// ByteCount is the size of its complete files that are in sync and not pinned, apart from those being evicted.
	ByteCount int64 `json:"byte_count"`
	// Next is the rank of the file that it would evict next, or nil if it cannot evict one now.
	Next *Rank `json:"next"`
	// Wake makes its engine run a step, and does not block. It is nil if no engine runs.
	Wake func() `json:"-"`
}

// StoreShare writes SharePath.
func (f *Filesystem) StoreShare(share Share) error {
	encoded, err := json.Marshal(share)
	if err != nil {
		return err
	}
	return writeFile(f.Filesystem, SharePath, encoded)
}

type account struct {
	Share
	startEngine func()
	// startTime is when startEngine was called since the last UpdateShare, or zero.
	startTime time.Time
}

// Budget bounds the disposable files of all on-demand directories of a process. It is safe for concurrent use.
type Budget struct {
	mutex      sync.Mutex
	limitBytes int64
	accounts   map[api.NamespaceID]*account
	usedBytes  int64
}

// NewBudget returns a budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes, accounts: map[api.NamespaceID]*account{}}
}

// GetLimitBytes returns the current limit.
func (b *Budget) GetLimitBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.limitBytes
}

// SetLimitBytes replaces the limit, and wakes the directory that is to evict a file.
func (b *Budget) SetLimitBytes(limitBytes int64, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.limitBytes = limitBytes
	b.selectAccountLocked(nil, now)
}

// GetUsedBytes returns the sum of all shares.
func (b *Budget) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

// IsEvicting reports whether any share has Share.IsEvicting.
func (b *Budget) IsEvicting() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, current := range b.accounts {
		if current.IsEvicting {
			return true
		}
	}
	return false
}

// GetShareBytes returns the Share.ByteCount of namespace.
func (b *Budget) GetShareBytes(namespace api.NamespaceID) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current := b.accounts[namespace]; current != nil {
		return current.ByteCount
	}
	return 0
}

// AddDirectory counts a directory whose engine starts only when it is used. storedShare is the data of its SharePath, if it has one.
// startEngine does not block, and is called when the directory has the next file to evict.
func (b *Budget) AddDirectory(namespace api.NamespaceID, storedShare []byte, startEngine func(), now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.accounts[namespace] == nil {
		var share Share
		if json.Unmarshal(storedShare, &share) != nil || share.ByteCount < 0 { // The engine reports it when it next runs.
			share = Share{}
		}
		b.setShareLocked(namespace, share)
	}
	b.accounts[namespace].startEngine = startEngine
	b.selectAccountLocked(nil, now)
}

// RemoveDirectory undoes AddDirectory, after the engine has stopped.
func (b *Budget) RemoveDirectory(namespace api.NamespaceID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.setShareLocked(namespace, Share{})
	delete(b.accounts, namespace)
}

// UpdateShare replaces the share of namespace, and reports whether that is to evict its next file. If another directory is, it wakes that one.
func (b *Budget) UpdateShare(namespace api.NamespaceID, share Share, now time.Time) (mustEvict bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	caller := b.setShareLocked(namespace, share)
	return b.selectAccountLocked(caller, now) == caller
}

func (b *Budget) setShareLocked(namespace api.NamespaceID, share Share) *account {
	if b.accounts[namespace] == nil {
		b.accounts[namespace] = &account{}
	}
	updated := b.accounts[namespace]
	b.usedBytes += share.ByteCount - updated.ByteCount
	updated.Share, updated.startTime = share, time.Time{}
	return updated
}

func (a *account) canEvict(now time.Time) bool {
	return a.Next != nil && (a.Wake != nil || a.startEngine != nil && (a.startTime.IsZero() || now.Sub(a.startTime).Abs() < startTimeout))
}

// selectAccountLocked returns the account that is to evict a file, or nil. It wakes or starts its engine unless that is caller, which may be nil.
func (b *Budget) selectAccountLocked(caller *account, now time.Time) (selected *account) {
	if b.usedBytes <= b.limitBytes {
		return nil
	}
	if caller != nil && caller.canEvict(now) { // It wins a tie.
		selected = caller
	}
	for _, other := range b.accounts {
		if other.canEvict(now) && (selected == nil || other.Next.IsBefore(*selected.Next)) {
			selected = other
		}
	}
	switch {
	case selected == nil || selected == caller:
	case selected.Wake != nil:
		selected.Wake()
	case selected.startTime.IsZero():
		selected.startTime = now
		selected.startEngine()
	}
	return selected
}
