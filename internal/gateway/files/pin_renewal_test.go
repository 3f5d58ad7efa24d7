package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

type mapControl struct {
	Control
	clusterMap *clustermap.Map
}

func (c *mapControl) Map() *clustermap.Map { return c.clusterMap }

func (c *mapControl) setDiskID(diskID uint64) {
	c.clusterMap = &clustermap.Map{Nodes: map[string]*clustermap.Node{"storage-0": {Role: clustermap.RoleStorage, DiskID: diskID}}}
}

func TestSlowRoundsOfPinsAreRenewedUntilNoDiskIsLost(t *testing.T) {
	for _, scenario := range []struct {
		roundDuration            time.Duration
		lossCount, expectedCount int
		expectsError             bool
	}{
		{roundDuration: time.Second},
		{roundDuration: time.Minute, expectedCount: 1},
		{roundDuration: time.Minute, lossCount: 2, expectedCount: 3},
		{roundDuration: time.Minute, lossCount: 100, expectedCount: maxPinRenewals, expectsError: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			control := &mapControl{}
			control.setDiskID(0)
			service, renewalCount := &Service{control: control}, 0
			pinned := service.newPinSnapshot()
			time.Sleep(scenario.roundDuration)
			err := service.renewPins(pinned, func() error {
				renewalCount++
				control.setDiskID(uint64(min(renewalCount, scenario.lossCount)))
				time.Sleep(scenario.roundDuration)
				return nil
			})
			require.Equal(t, scenario.expectsError, err != nil, "%+v", scenario)
			require.Equal(t, scenario.expectedCount, renewalCount, "%+v", scenario)
		})
	}
}
