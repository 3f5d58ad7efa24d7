package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serviceMetrics struct {
	batchCommands prometheus.Histogram
	batchSeconds  prometheus.Histogram
	queries       prometheus.Counter
	shedRequests  prometheus.Counter
	feeds         prometheus.Gauge
}

func newServiceMetrics(registerer prometheus.Registerer) *serviceMetrics {
	factory := promauto.With(registerer)
	return &serviceMetrics{
		batchCommands: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tessera_shard_batch_commands", Help: "Commands in each applied Raft entry that this node proposed.",
			Buckets: prometheus.ExponentialBuckets(1, 2, 10),
		}),
		batchSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tessera_shard_batch_duration_seconds", Help: "Time from proposing a Raft entry to applying it.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13),
		}),
		queries: factory.NewCounter(prometheus.CounterOpts{
			Name: "tessera_shard_queries_total", Help: "Reads of shards that this node admitted.",
		}),
		shedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "tessera_shard_shed_requests_total", Help: "Commands and reads refused because a queue was full.",
		}),
		feeds: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tessera_shard_feeds", Help: "Open feeds from this node to gateways.",
		}),
	}
}
