package report

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/bench/history"
)

func newWorkerResult(index, saveCount int, latency time.Duration) *Result {
	result := NewResult(Parameters{Workload: "test", DurationSeconds: 10, WorkerCount: 2})
	result.WorkerIndexes = []int{index}
	for _, counts := range []*Counts{result.GetGroup("group"), result.GetSecond(index)} {
		counts.Offered, counts.Acknowledged = int64(saveCount), int64(saveCount)
		for range saveCount {
			counts.Save.Record(latency)
		}
	}
	return result
}

func TestMergedFilesGivePercentilesOfAllSamples(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
	require.NoError(t, WriteJSON(paths[0], newWorkerResult(0, 995, 10*time.Millisecond)))
	require.NoError(t, WriteJSON(paths[1], newWorkerResult(1, 5, time.Second)))
	merged, err := MergeFiles(paths)
	require.NoError(t, err)
	report := New(merged)
	require.InDelta(t, 100, report.AckedSavesPerSecond, 1e-9)
	require.InEpsilon(t, 10, report.Save.P99, 0.01)
	require.InEpsilon(t, 1000, report.Groups["group"].Save.P999, 0.01)
	require.InEpsilon(t, 1000, report.Timeline[1].Save.P50, 0.01)
	require.Empty(t, report.SLOFailures)

	report.SetUsage(map[string]RoleUsage{"storage": {Cores: 0.1}, "gateway": {Cores: 0.2}, WorkerRole: {Cores: 1}}, 0)
	require.InDelta(t, 3, *report.ServerCPUMillisecondsPerSave, 1e-9)
}

func TestMergeRequiresEachWorkerOfOneRun(t *testing.T) {
	first, second := newWorkerResult(0, 1, 0), newWorkerResult(1, 1, 0)
	_, err := Merge([]*Result{first})
	require.ErrorContains(t, err, "worker 1 of 2 is missing")
	_, err = Merge([]*Result{first, first})
	require.ErrorContains(t, err, "more than one result")
	second.Seed++
	_, err = Merge([]*Result{first, second})
	require.ErrorContains(t, err, "different parameters")
}

func TestEachSLOLimitIsEnforced(t *testing.T) {
	result := newWorkerResult(0, 100, 300*time.Millisecond)
	result.GetGroup("group").Acknowledged = 89
	result.GetGroup("group").Visible.Record(6 * time.Second)
	result.AddViolations(history.NewViolation(history.TimelyDelivery, "late"))
	report := New(result)
	require.Len(t, report.SLOFailures, 5)
	require.False(t, report.HasSafetyViolation())
	require.Contains(t, report.FormatText(), "VIOLATION P7")
}

func TestReportHasTheDocumentedKeys(t *testing.T) {
	encoded, err := json.Marshal(New(newWorkerResult(0, 1, 0)))
	require.NoError(t, err)
	var decoded map[string]any
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	for _, key := range []string{
		"offered_saves_per_s", "acked_saves_per_s", "conflict_count", "error_count", "violation_count", "save_ms", "visible_ms", "downloaded_ms",
	} {
		require.Contains(t, decoded, key)
		require.Contains(t, decoded["groups"].(map[string]any)["group"], key)
	}
	for _, key := range []string{"device_count", "server_cpu_ms_per_save", "repair_s", "timeline"} {
		require.Contains(t, decoded, key)
	}
}

func TestEachLimitAloneFailsTheRunItsGroupAndItsSecond(t *testing.T) {
	for expected, missLimit := range map[string]func(*Counts){
		"save_ms.p99":           func(counts *Counts) { counts.Save.Record(260 * time.Millisecond) },
		"adjusted_save_ms.p99":  func(counts *Counts) { counts.AdjustedSave.Record(260 * time.Millisecond) },
		"visible_ms.p99":        func(counts *Counts) { counts.Visible.Record(1100 * time.Millisecond) },
		"small_download_ms.p99": func(counts *Counts) { counts.SmallDownload.Record(2100 * time.Millisecond) },
		"error_count is 1":      func(counts *Counts) { counts.FailedSaves++ },
		"error_count is 2":      func(counts *Counts) { counts.FailedReads += 2 },
	} {
		result := newWorkerResult(0, 1, 0)
		within := result.GetGroup("within")
		within.SmallDownload.Record(1900 * time.Millisecond)
		within.Downloaded.Record(time.Minute)
		within.LargeSave.Record(time.Minute)
		missLimit(result.GetGroup("group"))
		missLimit(result.GetSecond(3))
		report := New(result)
		report.SetFaults([]FaultEvent{{AtSeconds: 1}})
		require.Len(t, report.SLOFailures, 1, expected)
		require.Contains(t, report.FormatSLO(), "SLO missed: "+expected)
		require.Equal(t, report.SLOFailures, report.Groups["group"].SLOFailures)
		require.Equal(t, report.SLOFailures, report.Timeline[3].SLOFailures)
		require.Empty(t, report.Groups["within"].SLOFailures)
		require.Equal(t, []int{1, 1}, []int{report.SecondsOutsideSLO, report.Faults[0].SecondsOutsideSLO})
	}
}
