package cpuscale

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCountFallsSlowlyAndRisesQuickly(t *testing.T) {
	policy := controller{count: 6, maxCount: 6}
	for _, step := range []struct {
		latency                    time.Duration
		sampleCount, expectedCount int
	}{
		{0, quietSampleCount - 1, 6},
		{highLatency, 100, 6},
		{0, quietSampleCount, 4},
		{0, 100, 1},
		{time.Second, 1, 2},
		{time.Second, 2, 6},
	} {
		for range step.sampleCount {
			policy.selectCount(step.latency)
		}
		require.Equal(t, step.expectedCount, policy.count, "%+v", step)
	}
}

func TestRunRestoresTheProcessorCount(t *testing.T) {
	expectedCount := runtime.GOMAXPROCS(0)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		Run(ctx)
	})
	require.Equal(t, expectedCount, runtime.GOMAXPROCS(0))
}
