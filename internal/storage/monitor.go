package storage

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/heaptuning"
	"github.com/tessera-drive/tessera/internal/segment"
)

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
	heap      heaptuning.StorageTuner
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
	m.metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "tessera_storage_trash_reads_total", Help: "Reads that restored a block from the trash.",
	}, func() float64 { return float64(service.CountTrashReads()) })
}

func (m *monitor) fillNodeStats(nodeStats *control.NodeStats) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.store == nil {
		nodeStats.Alarms = append(nodeStats.Alarms, "the block store is not open")
		return
	}
	stats := m.store.Stats()
	m.heap.AdjustHeap(stats.BlockCount + stats.TrashedCount)
	nodeStats.UsedBytes, nodeStats.CapacityBytes = uint64(stats.DiskBytes), uint64(stats.DiskBytes+stats.AvailableBytes)
	nodeStats.BlockCount, nodeStats.IsFull = uint64(stats.BlockCount), stats.IsFull
	if stats.WriteError != nil {
		nodeStats.Alarms = append(nodeStats.Alarms, fmt.Sprintf("the latest disk write failed: %v", stats.WriteError))
	}
	if count := m.service.CountTrashReads(); count > 0 {
		nodeStats.Alarms = append(nodeStats.Alarms, fmt.Sprintf("reads restored %d blocks from the trash; run tessera fsck", count))
	}
}
