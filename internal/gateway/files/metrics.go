package files

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/gateway/blockcache"
)

// DurationBuckets are the bounds, in seconds, of the gateway's latency histograms.
var DurationBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30}

type metrics struct {
	saveDuration    prometheus.Histogram
	blockPhase      prometheus.Observer
	commitPhase     prometheus.Observer
	fenceRetryCount prometheus.Counter
	uploadedBytes   prometheus.Counter
	downloadedBytes prometheus.Counter
}

func registerMetrics(registerer prometheus.Registerer, cache *blockcache.Cache) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tessera_gateway_", registerer))
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "cache_hits_total", Help: "Block reads served from memory or by a shared fetch."},
		func() float64 { return float64(cache.GetHitCount()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "cache_misses_total", Help: "Block reads from storage nodes."},
		func() float64 { return float64(cache.GetMissCount()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "fetched_bytes_total", Help: "Verified bytes that downloads have read from storage nodes."},
		func() float64 { return float64(cache.GetFetchedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cache_bytes", Help: "Memory of the cached blocks that no download is using."},
		func() float64 { return float64(cache.GetIdleBytes()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	phases := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "save_phase_seconds", Help: "Time that a commit spends storing and pinning its blocks, and at its shard.",
		Buckets: prometheus.ExponentialBuckets(0.001, math.Sqrt2, 26),
	}, []string{"phase"})
	return &metrics{
		blockPhase:  phases.WithLabelValues("blocks"),
		commitPhase: phases.WithLabelValues("commit"),
		saveDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "save_duration_seconds", Help: "Time from the end of a commit's request to its acknowledgement.", Buckets: DurationBuckets,
		}),
		fenceRetryCount: newCounter("fence_retries_total", "Commits and pages that were pinned again because their pins were stale."),
		uploadedBytes:   newCounter("uploaded_bytes_total", "Block bytes written to storage for devices."),
		downloadedBytes: newCounter("downloaded_bytes_total", "Block bytes read for devices."),
	}
}
