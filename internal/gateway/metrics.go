package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

func (g *Gateway) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string, getValue func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("connections", "Open connections from devices.", g.listener.GetConnectionCount)
	addCounter("full_handshakes_total", "TLS handshakes with a certificate.", g.listener.FullHandshakeCount.Load)
	addCounter("resumed_handshakes_total", "TLS handshakes that resumed a session.", g.listener.ResumedHandshakeCount.Load)
	addCounter("shed_channels_total", "Requests to devices to move to another gateway.", g.channels.GoAwayCount.Load)
	addCounter("deferred_requests_total", "Requests on channels that wait on their devices for a retry.", g.channels.DeferralCount.Load)
	addGauge("channels", "Open device channels.", g.channels.CountConnections)
	addCounter("channel_heartbeats_total", "Writes to device channels that carried only a heartbeat.", g.channels.CountHeartbeats)
	addCounter("pushed_blocks_total", "Blocks sent after their entries, without a request.", g.channels.CountPushedBlocks)
	addCounter("announcement_frames_total", "Frames with announcements sent to devices.", g.announcements.SentCount.Load)
	addCounter("dropped_announcements_total", "Announcements not passed to a device or another gateway.", g.announcements.DroppedCount.Load)
	addGauge("requests_in_progress", "Requests that count toward gateway.max_requests.", g.admission.GetRequestCount)
	for kind, name := range map[admission.Kind]string{
		admission.KindNamespace: "namespace", admission.KindShard: "shard", admission.KindDisks: "disks", admission.KindCPU: "cpu",
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "admission_waiters", Help: "Requests, channels and handshakes that wait for credit, by resource.", ConstLabels: prometheus.Labels{"resource": name},
		}, func() float64 { return float64(g.admission.CountWaiters(kind)) })
	}
	addGauge("buffer_bytes", "Bytes that count toward gateway.buffer_size.", g.buffers.GetUsage)
	addGauge("watch_streams", "Open watch streams.", func() int64 { return g.hub.GetStats().StreamCount })
	addGauge("watch_ring_bytes", "Memory of recent journal entries.", func() int64 { return g.hub.GetStats().RingBytes })
	addCounter("watch_deliveries_total", "Entries sent on watch streams.", func() int64 { return g.hub.GetStats().DeliveryCount })
	addCounter("watch_writes_total", "Writes to watch streams, including the heartbeats of those over HTTP.", func() int64 { return g.hub.GetStats().WriteCount })
	addCounter("watch_page_reads_total", "Journal reads for lagging watch streams.", func() int64 { return g.hub.GetStats().PageReadCount })

}
