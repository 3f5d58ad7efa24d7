package leader

import (
	"time"
)

const (
	growthSampleInterval = 10 * time.Second
	// A whole day of samples evens out the working hours.
	maxGrowthSamples = int(24 * time.Hour / growthSampleInterval)
)

// growthHistory holds the size of one copy of all partitions at intervals of growthSampleInterval.
type growthHistory []float64

func (h growthHistory) withSample(storedBytes float64) growthHistory {
	return append(h[max(len(h)+1-maxGrowthSamples, 0):], storedBytes)
}

func (h growthHistory) computeBytesPerSecond() float64 {
	if len(h) < 2 {
		return 0
	}
	return max(h[len(h)-1]-h[0], 0) / (float64(len(h)-1) * growthSampleInterval.Seconds())
}
