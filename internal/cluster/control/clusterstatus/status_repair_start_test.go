package clusterstatus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestWaitingRepairReportsItsStart(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		h.SetOutDelay(2 * time.Minute)
		require.Zero(t, h.NewSurvey().DescribeCluster().Repair.SecondsUntilStart)
		h.Storage[0].Stop()
		h.RequireStateAfter(30*time.Second, placement.Down, "storage-0")
		seconds := h.NewSurvey().DescribeCluster().Repair.SecondsUntilStart
		h.RequireStateAfter(time.Duration(seconds-5)*time.Second, placement.Down, "storage-0")
		h.RequireStateAfter(10*time.Second, placement.Out, "storage-0")
		require.Zero(t, h.NewSurvey().DescribeCluster().Repair.SecondsUntilStart)
	})
}

func TestRepairHasNoStartDuringAMassFailure(t *testing.T) {
	controltest.RunCluster(t, 9, 9, func(t *testing.T, h *controltest.Harness) {
		for _, process := range h.Storage[:3] {
			process.Stop()
		}
		time.Sleep(30 * time.Second)
		repair := h.NewSurvey().DescribeCluster().Repair
		require.True(t, repair.IsSuspended)
		require.Zero(t, repair.SecondsUntilStart)
	})
}
