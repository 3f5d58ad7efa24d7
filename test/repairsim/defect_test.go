//go:build faults

package repairsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault"
)

func TestSimulationDetectsDeliberateDefects(t *testing.T) {
	for _, defect := range []fault.Defect{fault.SkipGCFence, fault.SkipFsync, fault.SkipIndexReplay} {
		t.Run(string(defect), func(t *testing.T) {
			fault.SetDefect(defect, true)
			defer fault.SetDefect(defect, false)
			var err error
			for seed := uint64(0); seed < 300 && err == nil; seed++ {
				_, err = runSeed(t, seed)
			}
			require.ErrorContains(t, err, "domains, expected at least")
			t.Log(err)
		})
	}
}
