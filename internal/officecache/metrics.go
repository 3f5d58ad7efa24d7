package officecache

import (
	"io"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	servedBytes, fetchedBytes, filledBytes        prometheus.Counter
	discardedBlocks, fetchFailures, writeFailures prometheus.Counter
	refusals                                      *prometheus.CounterVec
}

func (c *Cache) registerMetrics(registerer prometheus.Registerer, capacity int64) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tessera_cache_", registerer))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	c.metrics = metrics{
		servedBytes:     newCounter("served_bytes_total", "Bytes of blocks sent to devices."),
		fetchedBytes:    newCounter("fetched_bytes_total", "Bytes of blocks received from gateways."),
		filledBytes:     newCounter("filled_bytes_total", "Bytes of new blocks received from the devices that uploaded them."),
		discardedBlocks: newCounter("discarded_blocks_total", "Stored blocks that a device reported as corrupt."),
		fetchFailures:   newCounter("fetch_failures_total", "Requests for blocks that no gateway completed."),
		writeFailures:   newCounter("write_failures_total", "Blocks that could not be written to the disk."),
		refusals:        factory.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Requests that were refused, by problem code."}, []string{"code"}),
	}
	registerGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	registerGauge("capacity_bytes", "The value of --size.", func() int64 { return capacity })
	registerGauge("used_bytes", "Disk space of the stored blocks.", func() int64 {
		_, usedBytes := c.store.GetUsage()
		return usedBytes
	})
	registerGauge("blocks", "Number of stored blocks.", func() int64 {
		blockCount, _ := c.store.GetUsage()
		return int64(blockCount)
	})
}

type countingReader struct {
	source  io.Reader
	counter prometheus.Counter
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.counter.Add(float64(count))
	return count, err
}
