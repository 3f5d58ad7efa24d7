package httpapi

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

type metrics struct {
	requestDuration *prometheus.HistogramVec
	problemCount    *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_duration_seconds", Help: "Time in the handler, by endpoint.", Buckets: files.DurationBuckets,
		}, []string{"endpoint"}),
		problemCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "problems_total", Help: "Error responses, by endpoint and problem code.",
		}, []string{"endpoint", "code"}),
	}
}

func (m *metrics) observeRequest(pattern string, problem *api.Problem, duration time.Duration) {
	m.requestDuration.WithLabelValues(pattern).Observe(duration.Seconds())
	if problem != nil {
		m.problemCount.WithLabelValues(pattern, string(problem.Code)).Inc()
	}
}
