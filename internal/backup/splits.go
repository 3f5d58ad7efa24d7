package backup

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

// A backup is whole only if each shard is exported with exactly the splits that the map had at its plan. The plan's
// history_id therefore ends with the number of those splits. A client of any release returns it with each request, and
// takes a change of it for the end of the plan.
const splitCountSeparator = "."

const (
	// A backup starts again up to maxPlanCount times.
	maxPlanCount = 20
	// replanDelay lets the map receive the split that a shard has reported.
	replanDelay = 250 * time.Millisecond
)

func formatPlanHistory(historyID string, splitCount int) string {
	if splitCount == 0 {
		return historyID
	}
	return fmt.Sprint(historyID, splitCountSeparator, splitCount)
}

// parsePlanHistory inverts formatPlanHistory. It returns any other text whole, so that it matches no history.
func parsePlanHistory(text string) (historyID string, splitCount int) {
	historyID, suffix, _ := strings.Cut(text, splitCountSeparator)
	if count, err := strconv.ParseUint(suffix, 10, 16); err == nil {
		return historyID, int(count)
	}
	return text, 0
}

// GetHistoryID returns the cluster's history ID at the time of plan.
func GetHistoryID(plan api.BackupPlan) string {
	historyID, _ := parsePlanHistory(plan.HistoryID)
	return historyID
}

// RunWithPlan calls run with first, and with a new plan whenever it gives api.CodeHistoryMismatch within one history, as after a split.
func RunWithPlan(ctx context.Context, source Source, first api.BackupPlan, run func(api.BackupPlan) error) error {
	for plan, planCount := first, 1; ; planCount++ {
		err := run(plan)
		if api.GetCode(err) != api.CodeHistoryMismatch || planCount == maxPlanCount || wait.Sleep(ctx, replanDelay) != nil {
			return err
		}
		var planError error
		if plan, planError = source.PlanBackup(ctx); planError != nil || GetHistoryID(plan) != GetHistoryID(first) {
			return err
		}
	}
}
