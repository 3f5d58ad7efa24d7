package report

import (
	"fmt"
	"strings"
)

// FaultEvent is one injected fault.
type FaultEvent struct {
	AtSeconds float64  `json:"at_s"`
	Action    string   `json:"action"`
	Nodes     []string `json:"nodes"`
	// RecoveredAtSeconds is nil if the fault was never undone.
	RecoveredAtSeconds *float64 `json:"recovered_at_s"`
	// Alarm is the first alarm that named one of Nodes during the fault.
	Alarm             string   `json:"alarm,omitempty"`
	AlarmAfterSeconds *float64 `json:"alarm_after_s"`
	// The remaining fields cover the time from AtSeconds until the next fault that starts after the recovery.
	SecondsOutsideSLO int     `json:"seconds_outside_slo"`
	ErrorCount        int64   `json:"error_count"`
	WorstSaveP99      float64 `json:"worst_save_p99_ms"`
}

// SetFaults stores events, which are in order of time, with their effects on the timeline.
func (r *Report) SetFaults(events []FaultEvent) {
	r.Faults = events
	for index := range events {
		event, end := &events[index], len(r.Timeline)
		for _, later := range events[index+1:] {
			if event.RecoveredAtSeconds != nil && later.AtSeconds >= *event.RecoveredAtSeconds {
				end = min(end, max(int(later.AtSeconds), int(event.AtSeconds)+1))
			}
		}
		for _, second := range r.Timeline[min(max(int(event.AtSeconds), 0), end):end] {
			if second.isOutsideSLO() {
				event.SecondsOutsideSLO++
			}
			event.ErrorCount += second.ErrorCount
			event.WorstSaveP99 = max(event.WorstSaveP99, second.Save.P99)
		}
	}
}

// FormatFaults returns one line for each fault, and the number of elections.
func (r *Report) FormatFaults() string {
	text := &strings.Builder{}
	for _, event := range r.Faults {
		alarm := "no alarm"
		if event.AlarmAfterSeconds != nil {
			alarm = fmt.Sprintf("alarm after %.0f s", *event.AlarmAfterSeconds)
		}
		fmt.Fprintf(text, "%3.0f s %s %s: %d s outside the SLO, worst p99 %.0f, %d errors, %s\n",
			event.AtSeconds, event.Action, strings.Join(event.Nodes, ","), event.SecondsOutsideSLO, event.WorstSaveP99, event.ErrorCount, alarm)
	}
	if r.ElectionCount != nil {
		fmt.Fprintf(text, "elections: %d\n", *r.ElectionCount)
	}
	return text.String()
}
