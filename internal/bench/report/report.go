package report

import "github.com/tessera-drive/tessera/internal/bench/history"

// Summary is the part of a Report that exists for the whole run and for each group.
type Summary struct {
	OfferedSavesPerSecond float64 `json:"offered_saves_per_s"`
	AckedSavesPerSecond   float64 `json:"acked_saves_per_s"`
	SavedMiBPerSecond     float64 `json:"saved_mib_per_s"`
	ConflictCount         int64   `json:"conflict_count"`
	AbandonedCount        int64   `json:"abandoned_count"`
	// ErrorCount counts failed saves, downloads and range reads.
	ErrorCount      int64 `json:"error_count"`
	FailedSaveCount int64 `json:"failed_save_count"`
	ViolationCount  int64 `json:"violation_count"`

	Save        Percentiles `json:"save_ms"`
	LargeSave   Percentiles `json:"large_save_ms,omitzero"`
	OfflineSave Percentiles `json:"offline_save_ms,omitzero"`
	Visible     Percentiles `json:"visible_ms"`
	Downloaded  Percentiles `json:"downloaded_ms"`

	AdjustedSave  Percentiles `json:"adjusted_save_ms,omitzero"`
	SmallDownload Percentiles `json:"small_download_ms"`
	Handover      Percentiles `json:"handover_ms,omitzero"`
	RangeRead     Percentiles `json:"range_read_ms,omitzero"`

	// SLOFailures has one sentence for each missed limit of the service level objective.
	SLOFailures []string `json:"slo_failures"`
}

// Second is one element of the timeline.
type Second struct {
	Second int `json:"second"`
	Summary
}

// RoleUsage is the resource use of all processes of one role during the measured interval.
type RoleUsage struct {
	ProcessCount           int     `json:"process_count"`
	Cores                  float64 `json:"cores"`
	SystemCores            float64 `json:"system_cores"`
	CPUMillisecondsPerSave float64 `json:"cpu_ms_per_save"`
	PeakResidentMiB        float64 `json:"peak_resident_mib"`
}

// WorkerRole is the key of the load generator's processes in Report.Roles.
const WorkerRole = "worker"

// Report is the outcome of a run. docs/contributors/benchmarking.md defines each key.
type Report struct {
	Parameters
	Summary
	Groups      map[string]Summary `json:"groups"`
	DeviceCount int                `json:"device_count"`
	// SecondsOutsideSLO counts the elements of Timeline that miss a limit.
	SecondsOutsideSLO int                    `json:"seconds_outside_slo"`
	Links             map[string]LinkTraffic `json:"links,omitempty"`
	// ServerCPUMillisecondsPerSave is nil if the servers are not local processes.
	ServerCPUMillisecondsPerSave *float64             `json:"server_cpu_ms_per_save"`
	Roles                        map[string]RoleUsage `json:"roles,omitempty"`
	// UnrelatedCores is the CPU use of this machine outside the servers and workers.
	UnrelatedCores float64 `json:"unrelated_cores"`
	// RepairSeconds is nil if no storage node was lost or the repair did not finish.
	RepairSeconds                *float64     `json:"repair_s"`
	MaxDeliveryDelayMilliseconds float64      `json:"max_delivery_delay_ms"`
	MaxStartDelayMilliseconds    float64      `json:"max_start_delay_ms"`
	SchedulingDelay              Percentiles  `json:"scheduling_delay_ms"`
	ReadBackCount                int64        `json:"read_back_count"`
	CheckedBlockCount            int          `json:"audited_block_count"`
	ElectionCount                *uint64      `json:"election_count,omitempty"`
	PurgeCount                   int64        `json:"purge_count,omitempty"`
	GCCycleCount                 int          `json:"gc_cycle_count,omitempty"`
	RevocationCount              int64        `json:"revocation_count,omitempty"`
	HealthCheckCount             int          `json:"health_check_count,omitempty"`
	Violations                   Tallies      `json:"violations"`
	Errors                       Tallies      `json:"errors"`
	Faults                       []FaultEvent `json:"faults,omitempty"`
	Timeline                     []Second     `json:"timeline"`
}

func (c *Counts) summarize(seconds float64) Summary {
	summary := Summary{
		OfferedSavesPerSecond: float64(c.Offered) / seconds,
		AckedSavesPerSecond:   float64(c.Acknowledged) / seconds,
		SavedMiBPerSecond:     float64(c.SavedBytes) / (1 << 20) / seconds,
		ConflictCount:         c.Conflicts,
		AbandonedCount:        c.Abandoned,
		ErrorCount:            c.FailedSaves + c.FailedReads,
		FailedSaveCount:       c.FailedSaves,
		ViolationCount:        c.Violations,
		Save:                  c.Save.ComputePercentiles(),
		LargeSave:             c.LargeSave.ComputePercentiles(),
		OfflineSave:           c.OfflineSave.ComputePercentiles(),
		Visible:               c.Visible.ComputePercentiles(),
		Downloaded:            c.Downloaded.ComputePercentiles(),
		AdjustedSave:          c.AdjustedSave.ComputePercentiles(),
		SmallDownload:         c.SmallDownload.ComputePercentiles(),
		Handover:              c.Handover.ComputePercentiles(),
		RangeRead:             c.RangeRead.ComputePercentiles(),
	}
	summary.SLOFailures = summary.listMissedLimits()
	return summary
}

// summarizeRun is summarize with the limit that applies only to the whole measured interval.
func (c *Counts) summarizeRun(seconds float64) Summary {
	summary := c.summarize(seconds)
	summary.SLOFailures = append(summary.SLOFailures, summary.checkAcknowledgedFraction()...)
	return summary
}

// New builds the report of a merged result.
func New(result *Result) *Report {
	report := &Report{
		Parameters:                   result.Parameters,
		Groups:                       map[string]Summary{},
		DeviceCount:                  result.DeviceCount,
		MaxDeliveryDelayMilliseconds: result.MaxDeliveryDelay.Seconds() * 1000,
		MaxStartDelayMilliseconds:    result.MaxStartDelay.Seconds() * 1000,
		SchedulingDelay:              result.SchedulingDelay.ComputePercentiles(),
		ReadBackCount:                result.ReadBackCount,
		PurgeCount:                   result.PurgeCount,
		Violations:                   result.Violations,
		Errors:                       result.Errors,
		Links:                        result.Links,
	}
	var total Counts
	for name, counts := range result.Groups {
		report.Groups[name] = counts.summarizeRun(result.DurationSeconds)
		total.merge(counts)
	}
	total.Violations = 0 // result.Violations also holds those that belong to no group.
	for _, tally := range result.Violations {
		total.Violations += tally.Count
	}
	report.Summary = total.summarizeRun(result.DurationSeconds)
	for second, counts := range result.Seconds {
		report.Timeline = append(report.Timeline, Second{Second: second, Summary: counts.summarize(1)})
		if report.Timeline[second].isOutsideSLO() {
			report.SecondsOutsideSLO++
		}
	}
	return report
}

// SetUsage stores roles and derives the CPU time per acknowledged save.
func (r *Report) SetUsage(roles map[string]RoleUsage, unrelatedCores float64) {
	r.Roles, r.UnrelatedCores = roles, unrelatedCores
	if r.AckedSavesPerSecond == 0 {
		return
	}
	serverMilliseconds := 0.0
	for role, usage := range roles {
		usage.CPUMillisecondsPerSave = usage.Cores * 1000 / r.AckedSavesPerSecond
		roles[role] = usage
		if role != WorkerRole {
			serverMilliseconds += usage.CPUMillisecondsPerSave
			r.ServerCPUMillisecondsPerSave = &serverMilliseconds
		}
	}
}

// HasSafetyViolation reports whether any promise other than P7, which overload alone can break, was violated.
func (r *Report) HasSafetyViolation() bool {
	return r.ViolationCount > r.Violations[string(history.TimelyDelivery)].Count
}
