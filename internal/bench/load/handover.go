package load

import (
	"strings"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

// handover times one large save from its intended start until one other device has all the files that it uploaded.
type handover struct {
	start time.Duration

	mutex              sync.Mutex
	remainingFileCount int
	end                time.Duration
}

func isUpload(change *api.Change) bool {
	return change.Op == api.ChangeUpdate || change.Op == api.ChangeCreate && !strings.HasPrefix(change.Path, copyPrefix)
}

// newHandover returns nil unless received is a large save. See prepareUpload for its start.
func (m *member) newHandover(received *entry) *handover {
	fileCount, byteCount, modifiedTime := 0, int64(0), time.Time{}
	for index := range received.decoded.Changes {
		if change := &received.decoded.Changes[index]; isUpload(change) {
			fileCount, byteCount, modifiedTime = fileCount+1, byteCount+change.Size, change.ModifiedTime
		}
	}
	if !isLarge(byteCount) {
		return nil
	}
	start := modifiedTime.Sub(clockOrigin)
	if m.namespace.IsRemote { // Each of the two workers may differ from a metadata node by the offset.
		start -= 2 * m.generator.options.Split.MaxClockOffset
	}
	start = max(start, m.onlineSince)
	return &handover{start: start, end: start, remainingFileCount: fileCount}
}

// finishHandoverFile records transfer once the download of its last file has ended. Like a save, it counts in the second of its start.
func (n *namespace) finishHandoverFile(transfer *handover, end time.Duration) {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	transfer.end = max(transfer.end, end)
	if transfer.remainingFileCount--; transfer.remainingFileCount == 0 {
		n.generator.recorder.updateCounts(n.group.Name, transfer.start, func(counts *report.Counts) { counts.Handover.Record(transfer.end - transfer.start) })
	}
}
