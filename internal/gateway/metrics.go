package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/api"
)

type metrics struct {
	requestDuration *prometheus.HistogramVec
	problemCount    *prometheus.CounterVec
	saveDuration    prometheus.Histogram
	fenceRetryCount prometheus.Counter
	uploadedBytes   prometheus.Counter
	downloadedBytes prometheus.Counter
}

func (g *Gateway) registerMetrics() *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tessera_gateway_", g.runtime.Metrics))
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string, getValue func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	addGauge("connections", "Open connections from devices.", g.listener.GetConnectionCount)
	addGauge("requests_in_progress", "Requests that count toward gateway.max_requests.", g.requestLimiter.GetUsage)
	addGauge("buffer_bytes", "Bytes that count toward gateway.buffer_size.", g.bufferLimiter.GetUsage)
	addCounter("cache_hits_total", "Block reads served from memory or by a shared fetch.", g.cache.GetHitCount)
	addCounter("cache_misses_total", "Block reads from storage nodes.", g.cache.GetMissCount)
	addGauge("watch_streams", "Open watch streams.", func() int64 { return g.hub.GetStats().StreamCount })
	addGauge("watch_ring_bytes", "Memory of recent journal entries.", func() int64 { return g.hub.GetStats().RingBytes })
	addCounter("watch_deliveries_total", "Entries sent on watch streams.", func() int64 { return g.hub.GetStats().DeliveryCount })
	addCounter("watch_writes_total", "Writes to watch streams, heartbeats included.", func() int64 { return g.hub.GetStats().WriteCount })
	addCounter("watch_page_reads_total", "Journal reads for lagging watch streams.", func() int64 { return g.hub.GetStats().PageReadCount })

	buckets := []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30}
	return &metrics{
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_duration_seconds", Help: "Time in the handler, by endpoint.", Buckets: buckets,
		}, []string{"endpoint"}),
		problemCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "problems_total", Help: "Error responses, by endpoint and problem code.",
		}, []string{"endpoint", "code"}),
		saveDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "save_duration_seconds", Help: "Time from the end of a commit's request to its acknowledgement.", Buckets: buckets,
		}),
		fenceRetryCount: newCounter("fence_retries_total", "Commits and pages that were pinned again because their pins were stale."),
		uploadedBytes:   newCounter("uploaded_bytes_total", "Block bytes written to storage for devices."),
		downloadedBytes: newCounter("downloaded_bytes_total", "Block bytes read for devices."),
	}
}

func (m *metrics) observeRequest(pattern string, problem *api.Problem, duration time.Duration) {
	m.requestDuration.WithLabelValues(pattern).Observe(duration.Seconds())
	if problem != nil {
		m.problemCount.WithLabelValues(pattern, string(problem.Code)).Inc()
	}
}
