package server

import (
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/base/datadir"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// maxUnflushedCount changes of the index are in memory only if several flushes have failed.
const maxUnflushedCount = 1 << 20

// monitor reports the state of the store in metrics and heartbeats.
type monitor struct {
	metrics      promauto.Factory
	damageCount  prometheus.Counter
	writeLatency prometheus.Histogram

	// Heartbeats start before the store is open.
	mutex     sync.Mutex
	openError error
	store     *segment.Store
	service   *chain.Service
	fileLoss  segment.FileLoss
}

func newMonitor(registerer prometheus.Registerer) *monitor {
	metrics := promauto.With(registerer)
	return &monitor{
		metrics: metrics,
		damageCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tessera_storage_quarantined_blocks_total", Help: "Copies found to be corrupt or unreadable.",
		}),
		writeLatency: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "tessera_storage_write_seconds", Help: "Longest wait for the disk in each batch of block writes.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
}

func (m *monitor) setOpenError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.openError = err
}

func (m *monitor) addFileLoss(loss segment.FileLoss) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fileLoss.SegmentCount += loss.SegmentCount
	m.fileLoss.BlockCount += loss.BlockCount
}

// getDiskErrors returns the errors of the latest attempt to open the store and of its latest write.
func (m *monitor) getDiskErrors() (openError, writeError error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.store == nil {
		return m.openError, nil
	}
	return nil, m.store.GetWriteError()
}

func (m *monitor) attach(store *segment.Store, service *chain.Service) {
	m.mutex.Lock()
	m.store, m.service = store, service
	m.mutex.Unlock()
	addGauge := func(name, help string, getValue func(segment.Stats) int64) {
		m.metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(store.Stats())) })
	}
	addGauge("tessera_storage_blocks", "Live blocks.", func(stats segment.Stats) int64 { return stats.BlockCount })
	addGauge("tessera_storage_disk_bytes", "Size of all segments.", func(stats segment.Stats) int64 { return stats.DiskBytes })
	addGauge("tessera_storage_trashed_bytes", "Size of trashed blocks.", func(stats segment.Stats) int64 { return stats.TrashedBytes })
	addGauge("tessera_storage_dead_bytes", "Space that compaction can reclaim.", func(stats segment.Stats) int64 { return stats.DeadBytes })
	addGauge("tessera_storage_available_bytes", "Space left for new blocks.", func(stats segment.Stats) int64 { return stats.AvailableBytes })
	m.registerIndexMetrics(store)
	m.metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessera_storage_commit_window_seconds", Help: "How long small writes currently wait to share an fsync.",
	}, func() float64 { return service.GetCommitWindow().Seconds() })
	m.metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "tessera_storage_trash_reads_total", Help: "Reads that restored a block from the trash.",
	}, func() float64 { return float64(service.CountTrashReads()) })
	m.metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "tessera_storage_syncs_total", Help: "Fsyncs of segments, for saves and for background work.",
	}, func() float64 { return float64(store.CountSyncs()) })
}

func (m *monitor) registerIndexMetrics(store *segment.Store) {
	addGauge := func(name, help string, getValue func(index.Stats) int64) {
		m.metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(store.GetIndexStats())) })
	}
	addCounter := func(name, help string, getValue func(index.Stats) int64) {
		m.metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue(store.GetIndexStats())) })
	}
	addGauge("tessera_storage_index_runs", "Files of the block index. Merges keep them few.", func(stats index.Stats) int64 { return stats.RunCount })
	addGauge("tessera_storage_index_disk_bytes", "Size of the block index.", func(stats index.Stats) int64 { return stats.DiskBytes })
	addGauge("tessera_storage_index_memory_bytes", "Memory of the block index.", func(stats index.Stats) int64 { return stats.MemoryBytes })
	addGauge("tessera_storage_index_unflushed_entries", "Changes of the block index that are only in memory.", func(stats index.Stats) int64 { return stats.UnflushedCount })
	addCounter("tessera_storage_index_page_reads_total", "Pages that lookups read from the block index.", func(stats index.Stats) int64 { return stats.PageReadCount })
	addCounter("tessera_storage_index_written_bytes_total", "Output of flushes and merges of the block index.", func(stats index.Stats) int64 { return stats.WrittenBytes })
}

func (m *monitor) fillNodeStats(nodeStats *control.NodeStats, isDraining bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.store == nil {
		nodeStats.IsOpening = m.openError == nil
		nodeStats.Alarms = append(nodeStats.Alarms, "the block store is not open")
		return
	}
	stats := m.store.Stats()
	nodeStats.UsedBytes, nodeStats.CapacityBytes = uint64(stats.DiskBytes), uint64(stats.DiskBytes+stats.AvailableBytes)
	nodeStats.BlockCount, nodeStats.IsFull = uint64(stats.BlockCount), stats.IsFull
	if isDraining { // The drain waits for the handoff of the trash.
		nodeStats.BlockCount += uint64(stats.TrashedCount)
	}
	nodeStats.IsUnusable = errors.Is(stats.WriteError, datadir.ErrMoved)
	if stats.WriteError != nil {
		nodeStats.Alarms = append(nodeStats.Alarms, fmt.Sprintf("the latest disk write failed: %v", stats.WriteError))
	}
	if count := m.store.GetIndexStats().UnflushedCount; count > maxUnflushedCount {
		nodeStats.Alarms = append(nodeStats.Alarms, fmt.Sprintf("%d changes of the block index are only in memory; check the space and health of its disk", count))
	}
	if loss := m.fileLoss; loss.SegmentCount > 0 {
		nodeStats.Alarms = append(nodeStats.Alarms, fmt.Sprintf(
			"%d segment files with %d blocks were deleted, replaced or truncated while the node ran; find the cause and restart the node", loss.SegmentCount, loss.BlockCount))
	}
	if count := m.service.CountTrashReads(); count > 0 {
		nodeStats.Alarms = append(nodeStats.Alarms, fmt.Sprintf("reads restored %d blocks from the trash; run tessera fsck", count))
	}
}
