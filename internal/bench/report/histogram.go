package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxLatency        = time.Hour
	significantDigits = 2
)

// Histogram is a mergeable latency distribution. Quantiles are rounded up by
// less than 1%. The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

// Percentiles summarizes a Histogram in milliseconds.
type Percentiles struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

func (h *Histogram) getOrAllocate() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
	return h.microseconds
}

// Record adds one sample, clamped to between 0 and one hour.
func (h *Histogram) Record(latency time.Duration) {
	_ = h.getOrAllocate().RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // The value is in range.
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	if other.microseconds != nil {
		h.getOrAllocate().Merge(other.microseconds)
	}
}

// ComputePercentiles returns the summary of h, which is all zero if h is empty.
func (h *Histogram) ComputePercentiles() Percentiles {
	samples := h.microseconds
	if samples == nil || samples.TotalCount() == 0 {
		return Percentiles{}
	}
	return Percentiles{
		Count: samples.TotalCount(),
		P50:   float64(samples.ValueAtQuantile(50)) / 1000,
		P99:   float64(samples.ValueAtQuantile(99)) / 1000,
		P999:  float64(samples.ValueAtQuantile(99.9)) / 1000,
		Max:   float64(samples.Max()) / 1000,
	}
}

// MarshalText returns the compressed HdrHistogram encoding of h.
func (h *Histogram) MarshalText() ([]byte, error) {
	if h.microseconds == nil {
		return nil, nil
	}
	return h.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText is the inverse of MarshalText.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.microseconds, err = hdrhistogram.Decode(text)
	}
	return err
}
