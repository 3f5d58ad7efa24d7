package load

import (
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

// member is the state of one device in one of its namespaces.
type member struct {
	*device
	namespace *namespace
	cursor    atomic.Uint64
	// editedFiles maps each file that this device changed to the seq that it must
	// receive before it changes the file again. namespace.mutex guards it.
	editedFiles map[api.FileID]api.Seq
}

func (m *member) getCursor() api.Seq { return api.Seq(m.cursor.Load()) }

// receiveFrames runs for every delivery, so it does not decode or allocate.
func (m *member) receiveFrames(frames []wire.EntryFrame) error {
	if m.getCursor()+api.Seq(len(frames)) != frames[len(frames)-1].Seq || frames[0].Seq != m.getCursor()+1 {
		return client.ErrOutOfOrder
	}
	entries, err := m.namespace.resolveFrames(frames)
	if err != nil {
		return err
	}
	m.cursor.Add(uint64(len(frames)))
	now := readClock()
	m.recordVisibility(entries, now)
	for _, received := range entries {
		start := m.getDeliveryStart(received, now)
		// A delivery to another device proves the commit, also if its acknowledgement is late or lost.
		if dueSince := min(start, max(received.firstDeliveryAt, m.onlineSince)); now-dueSince > min(m.maxDeliveryDelay, history.MaxDeliveryDelay) {
			m.checkDeliveryDelay(received, dueSince, now)
		}
	}
	if m.isDownloader {
		m.startDownloads(entries, now)
	}
	return nil
}

func (m *member) recordVisibility(entries []*entry, now time.Duration) {
	recorder := m.generator.recorder
	recorder.updateCounts(m.namespace.group.Name, recorder.clampToEnd(now), func(counts *report.Counts) {
		for _, received := range entries {
			counts.Visible.Record(now - m.getDeliveryStart(received, now))
		}
	})
}

// getDeliveryStart returns the instant from which the delivery of received is
// timed. An entry that arrives before its acknowledgement has no delay.
func (m *member) getDeliveryStart(received *entry, now time.Duration) time.Duration {
	if acknowledgedAt := time.Duration(received.acknowledgedAt.Load()); acknowledgedAt != 0 {
		return max(acknowledgedAt, m.onlineSince)
	}
	return now
}

func (m *member) checkDeliveryDelay(received *entry, start, now time.Duration) {
	uptime := m.namespace.generator.Outages.MeasureLongestUptime(clockOrigin.Add(start), clockOrigin.Add(now))
	m.maxDeliveryDelay = max(m.maxDeliveryDelay, uptime)
	m.namespace.generator.recorder.updateResult(func(result *report.Result) { result.MaxDeliveryDelay = max(result.MaxDeliveryDelay, uptime) })
	if uptime > history.MaxDeliveryDelay {
		m.namespace.recordViolation(history.TimelyDelivery,
			"device %s received seq %d after %v, %v of it without an outage; last stream error: %v",
			m.id, received.decoded.Seq, now-start, uptime, m.lastConnectionError)
	}
}

// recordMissedEntries counts the entries that m never received as delivered now, and their downloads as failed. The watch must have ended.
func (m *member) recordMissedEntries(missed []*entry) {
	now := readClock()
	m.recordVisibility(missed, now)
	if m.isDownloader {
		m.recordDownloads(m.listDownloads(missed, now), errNeverDelivered)
	}
}
