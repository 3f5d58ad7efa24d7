package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

// runRangeRead reads and verifies a range of a file that m knows. It does nothing if there is none with content.
func (m *member) runRangeRead(ctx context.Context, seed uint64, intendedStart time.Duration) {
	if m.waitUntilOnline() {
		intendedStart = readClock()
	}
	space, random := m.namespace, rand.New(rand.NewPCG(seed, 0))
	space.mutex.Lock()
	source := m.chooseFileLocked(random, nil)
	space.mutex.Unlock()
	if source.body == nil || source.body.content.Size() == 0 {
		return
	}
	offset, length := space.group.SampleRange(random, source.body.content.Size())
	info := api.FileInfo{FileState: api.FileState{FileID: source.fileID, ContentID: source.body.id}, Revision: source.seq}
	err := m.runRequest(ctx, length, isLarge(length), func(ctx context.Context) error {
		data := bufferpool.Get(int(length))
		if err := m.client.ReadRange(ctx, space.id, info, data, offset); err != nil {
			return err
		}
		defer bufferpool.Put(data)
		return source.body.content.VerifyAt(data, offset)
	})
	if err != nil {
		if space.isPurged(source.fileID) {
			return
		}
		err = fmt.Errorf("read %d bytes at offset %d of revision %d of file %d: %w", length, offset, source.seq, source.fileID, err)
	}
	space.recordRangeRead(intendedStart, err)
}

func (n *namespace) recordRangeRead(intendedStart time.Duration, err error) {
	latency := readClock() - intendedStart
	if err != nil {
		n.recordReadError("range read", intendedStart, err)
		latency = max(latency, requestTimeout)
	}
	n.generator.recorder.updateCounts(n.group.Name, intendedStart, func(counts *report.Counts) {
		if counts.RangeRead.Record(latency); err != nil {
			counts.FailedReads++
		}
	})
}
