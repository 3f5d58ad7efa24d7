package gc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
)

func TestDeferredPartitionsAreCollectedAgain(t *testing.T) {
	for name, testCase := range map[string]struct {
		gracePeriod                          time.Duration
		deferredCount, expectedDeferredCount int
	}{
		"no deferred partition":                  {0, 0, 0},
		"short repetitions end at repeatTimeout": {0, 100, 80},
		"grace period above repeatTimeout":       {6 * time.Second, 2, 0},
		"long repetitions end at minRepeatCount": {6 * time.Second, 100, 97},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				latest := api.GCReport{DeferredPartitions: testCase.deferredCount}
				report, err := repeatWhileDeferred(t.Context(), jobs.NewEnvironment(nil, nil), latest, func() (api.GCReport, error) {
					time.Sleep(testCase.gracePeriod)
					latest.DeferredPartitions--
					return latest, nil
				})
				require.NoError(t, err)
				require.Equal(t, testCase.expectedDeferredCount, report.DeferredPartitions)
			})
		})
	}
}
