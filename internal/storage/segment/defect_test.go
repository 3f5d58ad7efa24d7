//go:build faults

package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault"
)

func TestPowerLossSweepDetectsDeliberateDefects(t *testing.T) {
	for defect, expected := range map[fault.Defect]error{fault.SkipIndexReplay: ErrNotFound, fault.SkipIndexSync: ErrCorrupt} {
		fault.SetDefect(defect, true)
		var err error
		for seed := 0; seed < 12 && err == nil; seed++ {
			err = sweepPowerLosses(t, seed, largeBlockWorkload)
		}
		fault.SetDefect(defect, false)
		require.ErrorIs(t, err, expected, defect)
	}
}
