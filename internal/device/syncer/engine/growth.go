package engine

import (
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Each revision of a file is read whole by its sender and written whole by its receivers. A large
// file that is appended to again and again therefore waits for a pause, or until it has tripled.
const (
	growthFactor = 3
	// A file waits for appends that are up to one second apart for each gapRate bytes that it has, and at most maxAppendGap.
	gapRate      = 16 << 20
	maxAppendGap = time.Minute
)

// growth is the history of a large file since it last shrank or was replaced.
type growth struct {
	identity         uint64
	size, hashedSize int64
	// appendGap is the longest recent time between two appends.
	appendGap            time.Duration
	changeTime, hashTime time.Time
	// isAppending means that the last hash found the previous content unchanged at the start.
	isAppending bool
}

func (s *jobScheduler) trackGrowth(node *tree.Node) {
	current := s.growths[node]
	switch {
	case current == nil:
	case node.Local == nil || node.Fingerprint.Identity != current.identity || node.Local.Size < current.size:
		delete(s.growths, node)
	case node.Local.Size > current.size:
		now := s.config.Now()
		if current.appendGap = max(current.appendGap, now.Sub(current.changeTime)); current.appendGap > min(maxAppendGap, time.Duration(node.Local.Size/gapRate)*time.Second) {
			current.appendGap = 0
		}
		current.size, current.changeTime = node.Local.Size, now
	}
}

func (s *jobScheduler) recordHashedSize(node *tree.Node, file *transfer.File) {
	if file.Content.Size < gapRate {
		return
	}
	if s.growths[node] == nil {
		s.growths[node] = &growth{identity: file.Fingerprint.Identity, size: file.Content.Size, changeTime: s.config.Now()}
	}
	current := s.growths[node]
	current.hashedSize, current.hashTime, current.isAppending = file.Content.Size, s.config.Now(), file.IsAppended
}

// checkGrowth returns a transfer.UnsettledError while another append to node is likely.
func (s *jobScheduler) checkGrowth(node *tree.Node) error {
	current, now := s.growths[node], s.config.Now()
	if current == nil || !current.isAppending || current.size == current.hashedSize || current.size >= growthFactor*current.hashedSize {
		return nil
	}
	if dueTime := getEarlier(current.changeTime.Add(2*current.appendGap), current.hashTime.Add(s.config.OpenFileTimeout)); now.Before(dueTime) {
		return transfer.UnsettledError{Remaining: dueTime.Sub(now)}
	}
	return nil
}
