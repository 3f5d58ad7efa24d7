package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// String returns "p50 / p99 / p999 / max", or "-" if there are no samples.
func (p Percentiles) String() string {
	if p.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f / %.1f / %.0f / %.0f", p.P50, p.P99, p.P999, p.Max)
}

// FormatText returns the report for a terminal, without the timeline.
func (r *Report) FormatText() string {
	text := &strings.Builder{}
	fmt.Fprintf(text, "%s: %d devices, %d workers, %g s, seed %d; latencies are p50 / p99 / p99.9 / max in ms\n",
		r.Workload, r.DeviceCount, r.WorkerCount, r.DurationSeconds, r.Seed)
	fmt.Fprintf(text, "%-10s %9s %9s %9s %7s  %-30s %-30s %s\n",
		"group", "offered/s", "acked/s", "conflicts", "errors", "save", "visible", "downloaded")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		writeSummaryRow(text, name, r.Groups[name])
	}
	writeSummaryRow(text, "total", r.Summary)
	if r.LargeSave.Count+r.OfflineSave.Count > 0 {
		fmt.Fprintf(text, "saves above 1 MiB: %v; saves queued offline: %v\n", r.LargeSave, r.OfflineSave)
	}
	r.writeTransfers(text)
	var worst Second
	for _, second := range r.Timeline {
		if second.Save.P99 > worst.Save.P99 {
			worst = second
		}
	}
	fmt.Fprintf(text, "worst second: %d, save p99 %.1f; %.0f deliveries/s; %.1f MiB/s saved; generator scheduling delay: %v\n",
		worst.Second, worst.Save.P99, float64(r.Visible.Count)/r.DurationSeconds, r.SavedMiBPerSecond, r.SchedulingDelay)
	r.writeUsage(text)
	if outage := r.DeclaredOutageSeconds; outage[0] < outage[1] {
		fmt.Fprintf(text, "P7 was not checked from %g s to %g s\n", outage[0], outage[1])
	}
	fmt.Fprintf(text, "slowest delivery outside outages: %.0f ms; %d s outside the SLO\n", r.MaxDeliveryDelayMilliseconds, r.SecondsOutsideSLO)
	if r.RepairSeconds != nil {
		fmt.Fprintf(text, "repair: %.1f s\n", *r.RepairSeconds)
	}
	fmt.Fprintf(text, "%d faults, %d GC cycles, %d purges, %d revisions read back, %d blocks checked on disk, %d violations\n",
		len(r.Faults), r.GCCycleCount, r.PurgeCount, r.ReadBackCount, r.CheckedBlockCount, r.ViolationCount)
	if r.RevocationCount+int64(r.HealthCheckCount) > 0 {
		fmt.Fprintf(text, "%d revocations checked at every gateway, %d healthy states checked on disk\n", r.RevocationCount, r.HealthCheckCount)
	}
	writeTallies(text, "error", r.Errors, 1)
	writeTallies(text, "VIOLATION", r.Violations, maxExamples)
	return text.String()
}

// FormatSLO returns one line that says whether the run met the service level objective.
func (r *Report) FormatSLO() string {
	if len(r.SLOFailures) == 0 {
		return "SLO met"
	}
	return "SLO missed: " + strings.Join(r.SLOFailures, "; ")
}

func writeSummaryRow(text *strings.Builder, name string, s Summary) {
	fmt.Fprintf(text, "%-10s %9.1f %9.1f %9d %7d  %-30v %-30v %v\n",
		name, s.OfferedSavesPerSecond, s.AckedSavesPerSecond, s.ConflictCount, s.ErrorCount, s.Save, s.Visible, s.Downloaded)
}

func (r *Report) writeTransfers(text *strings.Builder) {
	writeLatency := func(label string, latency Percentiles) {
		if latency.Count > 0 {
			fmt.Fprintf(text, "%s: %v (%d samples)\n", label, latency, latency.Count)
		}
	}
	writeLatency("saves less the injected round trips", r.AdjustedSave)
	writeLatency("downloads of up to 1 MiB", r.SmallDownload)
	writeLatency("start of a large save until a collaborator has it", r.Handover)
	writeLatency("range reads", r.RangeRead)
	for _, name := range slices.Sorted(maps.Keys(r.Links)) {
		traffic := r.Links[name]
		fmt.Fprintf(text, "link %s: %.1f MiB up, %.1f MiB down\n", name, float64(traffic.UplinkBytes)/(1<<20), float64(traffic.DownlinkBytes)/(1<<20))
	}
}

func (r *Report) writeUsage(text *strings.Builder) {
	for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
		usage := r.Roles[role]
		fmt.Fprintf(text, "%-10s %3d processes %6.2f cores (%5.2f system) %7.3f CPU ms/save %7.0f MiB\n",
			role, usage.ProcessCount, usage.Cores, usage.SystemCores, usage.CPUMillisecondsPerSave, usage.PeakResidentMiB)
	}
	if r.ServerCPUMillisecondsPerSave != nil {
		fmt.Fprintf(text, "server CPU: %.3f ms/save; unrelated load on this machine: %.1f cores\n",
			*r.ServerCPUMillisecondsPerSave, r.UnrelatedCores)
	}
}

func writeTallies(text *strings.Builder, label string, tallies Tallies, exampleCount int) {
	for _, category := range slices.Sorted(maps.Keys(tallies)) {
		tally := tallies[category]
		for _, example := range tally.Examples[:min(len(tally.Examples), exampleCount)] {
			fmt.Fprintf(text, "%s %s (%d in total): %s\n", label, category, tally.Count, example)
		}
	}
}
