package syncer

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
)

// minVerifiedBytes is what the opening of a file counts as.
const minVerifiedBytes = 64 << 10

// verificationPacer bounds the average rate of verification reads. A file of any size is admitted
// whole, and delays the next ones, so that no job slot is held by a read that waits.
type verificationPacer struct {
	bytesPerSecond int64

	mutex   sync.Mutex
	dueTime time.Time
}

func (p *verificationPacer) admit(now time.Time, byteCount int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.dueTime) {
		return false
	}
	// An idle engine asks once in each MaxIdleTime, so that much credit may accumulate.
	if earliest := now.Add(-workqueue.MaxIdleTime); p.dueTime.Before(earliest) {
		p.dueTime = earliest
	}
	p.dueTime = p.dueTime.Add(time.Duration(float64(max(byteCount, minVerifiedBytes)) / float64(p.bytesPerSecond) * float64(time.Second)))
	return true
}
