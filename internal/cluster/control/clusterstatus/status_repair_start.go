package clusterstatus

import (
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// estimateRepairStart returns SecondsUntilStart and IsSuspended of api.RepairProgress. The estimate is late by the lag of the map's counters.
func (s *Survey) estimateRepairStart() (seconds float64, isSuspended bool) {
	var store settings.Store
	_ = store.Replace(s.Map.Settings) // It skips the settings of a newer release.
	suspendsOnMassFailure := control.SuspendOnMassFailure.Get(&store)
	if suspendsOnMassFailure && s.Map.HasMassFailure() {
		return 0, true
	}
	for _, node := range s.Map.ListNodes(clustermap.RoleStorage) {
		report := s.Reports[node.ID]
		if node.State != placement.Down || (report.GetStats().GetIsOpening() && !report.GetIsDisconnected()) {
			continue
		}
		waitedFor := node.UnavailableFor
		if suspendsOnMassFailure {
			waitedFor = node.ReplaceableFor
		}
		if remaining := max(control.OutDelay.Get(&store)-waitedFor, time.Second).Seconds(); seconds == 0 || remaining < seconds {
			seconds = remaining
		}
	}
	return seconds, false
}
