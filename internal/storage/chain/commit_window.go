package chain

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

const (
	maxCommitWindow      = 64 * time.Millisecond
	windowSampleDuration = time.Second
	// windowLead lets a save reach the next round of a busy metadata node, which starts at a multiple of 16 ms.
	windowLead = 8 * time.Millisecond
	// Windows start once the mean number of small writes in each reaches minNodeWrites on this node, below
	// which they save little, and minClusterWrites on all nodes. A few senders that await each reply,
	// whose throughput a window would lower, cannot reach the latter.
	minNodeWrites    = 1.5
	minClusterWrites = 160
	// The blocks of a larger call do not count, because one import would otherwise start windows.
	maxUnbatchedWrites = 8
	// Windows stop below windowStopFraction of those limits.
	windowStopFraction = 2.0 / 3
)

// CommitWindow trades the latency of small saves for CPU time and fsyncs. At 9,000 saves/s on 400 nodes the default
// has no effect, and 32ms saves 30% of the nodes' CPU time and 56% of their fsyncs for 20 ms of median latency.
// Raise it where those limit the cluster. See journal/small-saves-on-storage-machines.md.
var CommitWindow = settings.Declare("storage.commit_window", 16*time.Millisecond,
	"How long small writes may wait in a busy cluster to share a storage node's wake-up and fsync. 0s disables the wait.", parseCommitWindow)

func parseCommitWindow(text string) (time.Duration, error) {
	window, err := time.ParseDuration(text)
	if err == nil && window != 0 && (window < time.Millisecond || window > maxCommitWindow) {
		err = fmt.Errorf("expected 0s, or 1ms to %v", maxCommitWindow)
	}
	return window, err
}

// windowPolicy decides from the rate of small writes whether a node uses CommitWindow. It is safe for concurrent use.
type windowPolicy struct {
	cluster    Cluster
	settings   *settings.Store
	writeCount atomic.Int64

	mutex       sync.Mutex
	sampleStart time.Time
	length      time.Duration
}

// getLength returns the length of the next window, or 0.
func (p *windowPolicy) getLength() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := time.Since(p.sampleStart)
	if elapsed < windowSampleDuration {
		return p.length
	}
	configured, fraction := CommitWindow.Get(p.settings), 1.0
	if p.length > 0 {
		fraction = windowStopFraction
	}
	writesPerWindow := float64(p.writeCount.Swap(0)) * configured.Seconds() / elapsed.Seconds()
	p.sampleStart, p.length = time.Now(), 0
	if writesPerWindow >= fraction*minNodeWrites &&
		writesPerWindow*float64(len(p.cluster.Map().ListNodes(clustermap.RoleStorage))) >= fraction*minClusterWrites {
		p.length = configured
	}
	return p.length
}
