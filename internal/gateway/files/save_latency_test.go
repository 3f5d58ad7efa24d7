package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

func TestSaveLatencyCoversOnlyTheLastWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "duration", Buckets: []float64{0.005, 0.05, 0.5}})
		fillStats := newSaveLatencySource(histogram)
		for _, seconds := range []float64{0.001, 0.002, 0.004, 0.3} {
			histogram.Observe(seconds)
		}
		var stats controlpb.NodeStats
		fillStats(&stats)
		require.Equal(t, []float64{4, 5, 500}, []float64{float64(stats.RecentSaveCount), stats.SaveP50Ms, stats.SaveP99Ms})

		time.Sleep(saveLatencyWindow)
		fillStats(&stats)
		histogram.Observe(0.02)
		time.Sleep(time.Second)
		fillStats(&stats)
		require.Equal(t, []float64{1, 50, 50}, []float64{float64(stats.RecentSaveCount), stats.SaveP50Ms, stats.SaveP99Ms})
	})
}
