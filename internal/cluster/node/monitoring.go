package node

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// NewMonitoringServer sets runtime.Metrics and runtime.SetReady, and returns
// the server for metrics, health, readiness and profiles. It has no
// authentication, so it never shares a listener with devices.
func NewMonitoringServer(runtime *Runtime) *http.Server {
	var readiness atomic.Int32
	runtime.SetReady = func(isReady bool) {
		if isReady {
			readiness.Store(1)
		} else {
			readiness.Store(0)
		}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tessera_node_ready", Help: "1 if the node is ready to serve.",
			ConstLabels: prometheus.Labels{"node": runtime.NodeID, "role": string(runtime.Role), "domain": runtime.Domain},
		}, func() float64 { return float64(readiness.Load()) }),
	)
	runtime.Metrics = registry

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if readiness.Load() == 0 {
			http.Error(response, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ready")
	})
	// pprof.Cmdline is omitted because the command line may hold a join token.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}
