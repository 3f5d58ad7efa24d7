package files

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

const saveLatencyWindow = time.Minute

type histogramSample struct {
	time      time.Time
	histogram *dto.Histogram
}

// newSaveLatencySource returns a source of heartbeat statistics that reports the growth of
// histogram during the last saveLatencyWindow. It adds no work to a save.
func newSaveLatencySource(histogram prometheus.Histogram) func(*controlpb.NodeStats) {
	readSample := func() histogramSample {
		var metric dto.Metric
		_ = histogram.Write(&metric) // A histogram never returns an error.
		return histogramSample{time.Now(), metric.Histogram}
	}
	var mutex sync.Mutex
	samples := []histogramSample{readSample()}
	return func(stats *controlpb.NodeStats) {
		mutex.Lock()
		defer mutex.Unlock()
		newest := readSample()
		for samples = append(samples, newest); newest.time.Sub(samples[0].time) > saveLatencyWindow; {
			samples = samples[1:]
		}
		oldest := samples[0].histogram
		if stats.RecentSaveCount = newest.histogram.GetSampleCount() - oldest.GetSampleCount(); stats.RecentSaveCount > 0 {
			stats.SaveP50Ms = 1000 * findUpperBound(oldest, newest.histogram, 0.50*float64(stats.RecentSaveCount))
			stats.SaveP99Ms = 1000 * findUpperBound(oldest, newest.histogram, 0.99*float64(stats.RecentSaveCount))
		}
	}
}

// findUpperBound returns the bound of the first bucket that grew by at least rank, or else of the last bucket.
func findUpperBound(oldest, newest *dto.Histogram, rank float64) (bound float64) {
	for index, bucket := range newest.Bucket {
		if bound = bucket.GetUpperBound(); float64(bucket.GetCumulativeCount()-oldest.Bucket[index].GetCumulativeCount()) >= rank {
			break
		}
	}
	return bound
}
