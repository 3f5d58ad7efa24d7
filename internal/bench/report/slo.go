package report

import "fmt"

// The service level objective.
const (
	// MaxSmallSaveBytes is the size of the largest save that save_ms covers, and of the largest file that small_download_ms covers.
	MaxSmallSaveBytes = 1 << 20

	maxSaveP99Milliseconds          = 250
	maxVisibleP99Milliseconds       = 1000
	maxVisibleMilliseconds          = 5000
	maxSmallDownloadP99Milliseconds = 2000
	minAcknowledgedFraction         = 0.9
)

// listMissedLimits checks the limits that apply to a run, a group and a second alike.
func (s *Summary) listMissedLimits() []string {
	failures := []string{}
	requireAtMost := func(name string, value, limit float64) {
		if value > limit {
			failures = append(failures, fmt.Sprintf("%s is %.10g, the limit is %g", name, value, limit))
		}
	}
	if s.AdjustedSave.Count > 0 {
		requireAtMost("adjusted_save_ms.p99", s.AdjustedSave.P99, maxSaveP99Milliseconds)
	} else {
		requireAtMost("save_ms.p99", s.Save.P99, maxSaveP99Milliseconds)
	}
	requireAtMost("visible_ms.p99", s.Visible.P99, maxVisibleP99Milliseconds)
	requireAtMost("visible_ms.max", s.Visible.Max, maxVisibleMilliseconds)
	requireAtMost("small_download_ms.p99", s.SmallDownload.P99, maxSmallDownloadP99Milliseconds)
	requireAtMost("error_count", float64(s.ErrorCount), 0)
	requireAtMost("violation_count", float64(s.ViolationCount), 0)
	return failures
}

// checkAcknowledgedFraction does not apply to one second, because a save may be acknowledged in the next.
func (s *Summary) checkAcknowledgedFraction() []string {
	if minimum := minAcknowledgedFraction * s.OfferedSavesPerSecond; s.AckedSavesPerSecond < minimum {
		return []string{fmt.Sprintf("acked_saves_per_s is %.2f, the minimum is %.2f", s.AckedSavesPerSecond, minimum)}
	}
	return nil
}

func (s *Second) isOutsideSLO() bool { return len(s.listMissedLimits()) > 0 }
