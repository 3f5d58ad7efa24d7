package report

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondsOutsideSLOBelongToTheFaultThatPrecedesThem(t *testing.T) {
	report := &Report{Timeline: make([]Second, 10)}
	report.Timeline[0].Save.P99 = 900 // before any fault
	report.Timeline[2].Save.P99 = 251
	report.Timeline[4].Visible.Max = 5001 // after the first recovery
	report.Timeline[6].ErrorCount = 3
	report.Timeline[7].Save.P99 = 250
	report.SetFaults([]FaultEvent{{AtSeconds: 2.1, RecoveredAtSeconds: new(3.5)}, {AtSeconds: 6}, {AtSeconds: 12}})
	require.Equal(t, []int{2, 1, 0}, []int{report.Faults[0].SecondsOutsideSLO, report.Faults[1].SecondsOutsideSLO, report.Faults[2].SecondsOutsideSLO})
	require.EqualValues(t, 3, report.Faults[1].ErrorCount)
	require.InDelta(t, 251, report.Faults[0].WorstSaveP99, 0)
}
