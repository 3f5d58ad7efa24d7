// Package report holds the compact, mergeable result of a load worker and
// turns merged results into the benchmark report.
package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/tessera-drive/tessera/internal/bench/history"
)

// maxExamples bounds the details that a Tally keeps.
const maxExamples = 5

// Tally counts the events of one category and keeps the first few details.
type Tally struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// Tallies maps categories to their Tally.
type Tallies map[string]Tally

// Add counts one event.
func (t Tallies) Add(category, detail string) {
	t.merge(Tallies{category: {Count: 1, Examples: []string{detail}}})
}

func (t Tallies) merge(other Tallies) {
	for category, addition := range other {
		tally := t[category]
		tally.Count += addition.Count
		tally.Examples = append(tally.Examples, addition.Examples[:min(len(addition.Examples), maxExamples-len(tally.Examples))]...)
		t[category] = tally
	}
}

// Counts holds the measurements of one group or one second.
type Counts struct {
	Offered      int64 `json:"offered,omitempty"`
	Acknowledged int64 `json:"acknowledged,omitempty"`
	Conflicts    int64 `json:"conflicts,omitempty"`
	Abandoned    int64 `json:"abandoned,omitempty"`
	FailedSaves  int64 `json:"failed_saves,omitempty"`
	FailedReads  int64 `json:"failed_reads,omitempty"`
	Violations   int64 `json:"violations,omitempty"`
	SavedBytes   int64 `json:"saved_bytes,omitempty"`

	Save        Histogram `json:"save,omitzero"`
	LargeSave   Histogram `json:"large_save,omitzero"`
	OfflineSave Histogram `json:"offline_save,omitzero"`
	Visible     Histogram `json:"visible,omitzero"`
	Downloaded  Histogram `json:"downloaded,omitzero"`

	// AdjustedSave has the samples of Save less their injected round trips. It is empty if the workload injects none.
	AdjustedSave  Histogram `json:"adjusted_save,omitzero"`
	SmallDownload Histogram `json:"small_download,omitzero"`
	Handover      Histogram `json:"handover,omitzero"`
	RangeRead     Histogram `json:"range_read,omitzero"`
}

func (c *Counts) merge(other *Counts) {
	c.Offered += other.Offered
	c.Acknowledged += other.Acknowledged
	c.Conflicts += other.Conflicts
	c.Abandoned += other.Abandoned
	c.FailedSaves += other.FailedSaves
	c.FailedReads += other.FailedReads
	c.Violations += other.Violations
	c.SavedBytes += other.SavedBytes
	c.Save.Merge(other.Save)
	c.LargeSave.Merge(other.LargeSave)
	c.OfflineSave.Merge(other.OfflineSave)
	c.Visible.Merge(other.Visible)
	c.Downloaded.Merge(other.Downloaded)
	c.AdjustedSave.Merge(other.AdjustedSave)
	c.SmallDownload.Merge(other.SmallDownload)
	c.Handover.Merge(other.Handover)
	c.RangeRead.Merge(other.RangeRead)
}

// LinkTraffic is what crossed a link from the end of the warm-up until the last download, with TLS and without packet headers.
type LinkTraffic struct {
	UplinkBytes   int64 `json:"uplink_bytes"`
	DownlinkBytes int64 `json:"downlink_bytes"`
}

// Parameters identifies a run. Only results with equal Parameters can be merged.
type Parameters struct {
	Workload        string  `json:"workload"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_s"`
	SavesPerSecond  float64 `json:"configured_saves_per_s"`
	WorkerCount     int     `json:"worker_count"`
	// DeclaredOutageSeconds is the start and end of the interval that --outage exempts from P7.
	DeclaredOutageSeconds [2]float64 `json:"declared_outage_s,omitzero"`
	// ClockErrorMilliseconds is the value of --split-watchers. Without that flag, both
	// ends of each interval are read from the monotonic clock of one worker.
	ClockErrorMilliseconds float64 `json:"clock_error_ms"`
}

// Result is the output of one worker, or the sum of several. Its size depends
// on the duration of the run (about 1 KiB per second), not on the load.
type Result struct {
	Parameters
	WorkerIndexes []int `json:"worker_indexes"`
	DeviceCount   int   `json:"device_count"`
	// MaxDeliveryDelay is the largest value that was compared with the deadline of P7.
	MaxDeliveryDelay time.Duration `json:"max_delivery_delay_ns"`
	// MaxStartDelay is how long after the agreed start time the last worker started.
	MaxStartDelay time.Duration      `json:"max_start_delay_ns"`
	Groups        map[string]*Counts `json:"groups"`
	Seconds       []*Counts          `json:"seconds"`
	// SchedulingDelay runs from a save's intended start to its dispatch inside the generator.
	SchedulingDelay Histogram `json:"scheduling_delay"`
	ReadBackCount   int64     `json:"read_back_count"`
	PurgeCount      int64     `json:"purge_count"`
	Violations      Tallies   `json:"violations"`
	Errors          Tallies   `json:"errors"`
	// Links has the links of the worker's devices by name. Each link belongs to one worker.
	Links map[string]LinkTraffic `json:"links,omitempty"`
	// SampledBlocks is a packed block.List: a sample of acknowledged blocks for the check of copies.
	SampledBlocks []byte `json:"sampled_blocks"`
}

// NewResult returns an empty Result.
func NewResult(parameters Parameters) *Result {
	return &Result{Parameters: parameters, Groups: map[string]*Counts{}, Violations: Tallies{}, Errors: Tallies{}, Links: map[string]LinkTraffic{}}
}

// GetGroup returns the counts of the named group, adding them if necessary.
func (r *Result) GetGroup(name string) *Counts {
	if r.Groups[name] == nil {
		r.Groups[name] = &Counts{}
	}
	return r.Groups[name]
}

// GetSecond returns the counts of a second after warm-up, extending the timeline if necessary.
func (r *Result) GetSecond(second int) *Counts {
	for len(r.Seconds) <= second {
		r.Seconds = append(r.Seconds, &Counts{})
	}
	return r.Seconds[second]
}

// AddViolations records violations at the top level.
func (r *Result) AddViolations(violations ...history.Violation) {
	for _, violation := range violations {
		r.Violations.Add(string(violation.Promise), violation.Detail)
	}
}

// Merge returns the sum of results, which must hold every worker of one run exactly once.
func Merge(results []*Result) (*Result, error) {
	sum := NewResult(results[0].Parameters)
	isMerged := map[int]bool{}
	for _, result := range results {
		if result.Parameters != sum.Parameters {
			return nil, fmt.Errorf("results have different parameters: %+v and %+v", sum.Parameters, result.Parameters)
		}
		for _, index := range result.WorkerIndexes {
			if isMerged[index] {
				return nil, fmt.Errorf("worker %d has more than one result", index)
			}
			isMerged[index] = true
		}
		sum.Add(result)
	}
	for index := range sum.WorkerCount {
		if !isMerged[index] {
			return nil, fmt.Errorf("the result of worker %d of %d is missing", index, sum.WorkerCount)
		}
	}
	return sum, nil
}

// Add adds the measurements of other to r.
func (r *Result) Add(other *Result) {
	r.WorkerIndexes = append(r.WorkerIndexes, other.WorkerIndexes...)
	r.DeviceCount += other.DeviceCount
	r.MaxDeliveryDelay = max(r.MaxDeliveryDelay, other.MaxDeliveryDelay)
	r.MaxStartDelay = max(r.MaxStartDelay, other.MaxStartDelay)
	for name, counts := range other.Groups {
		r.GetGroup(name).merge(counts)
	}
	for second, counts := range other.Seconds {
		r.GetSecond(second).merge(counts)
	}
	r.SchedulingDelay.Merge(other.SchedulingDelay)
	r.ReadBackCount += other.ReadBackCount
	r.PurgeCount += other.PurgeCount
	r.Violations.merge(other.Violations)
	r.Errors.merge(other.Errors)
	maps.Copy(r.Links, other.Links)
	r.SampledBlocks = append(r.SampledBlocks, other.SampledBlocks...)
}

// MergeFiles reads the results at paths and merges them.
func MergeFiles(paths []string) (*Result, error) {
	results := make([]*Result, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		results[index] = &Result{}
		if err := json.Unmarshal(data, results[index]); err != nil {
			return nil, fmt.Errorf("worker result %s: %w", path, err)
		}
	}
	return Merge(results)
}

// WriteJSON writes value to path as indented JSON.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
