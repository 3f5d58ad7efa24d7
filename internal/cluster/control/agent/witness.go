package agent

import (
	"context"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func (c *Client) buildWitnessReport(ctx context.Context, request *controlpb.WitnessRequest) (*controlpb.WitnessReport, error) {
	ctx, cancel := context.WithTimeout(ctx, control.SurveyTimeout)
	defer cancel()
	current := c.Map()
	report := &controlpb.WitnessReport{ReachedAddressesByNode: map[string]string{}, Counters: control.GetHistoryCounters(current)}
	report.Counters.ShardCount = max(report.Counters.ShardCount, uint32(c.readMapFloor().ShardCount))
	newGateways, err := c.announcements.listAnnouncements(request.MapVersion)
	if report.NewGateways, report.HasUnreadableGateways = newGateways, err != nil; err != nil {
		c.runtime.Logger.Error("reading the announced gateways failed", "error", err)
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	addresses := slices.Concat(request.Addresses, current.ListAddresses(clustermap.RoleMetadata), c.runtime.Seeds)
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		calls.Go(func() {
			// The pool retains the address, which aliases the request's buffer.
			description, err := node.RequestDescription(ctx, c.pool, clustermap.InternString(address))
			if err == nil && description.Role == clustermap.RoleMetadata {
				mutex.Lock()
				defer mutex.Unlock()
				report.ReachedAddressesByNode[description.NodeId] = description.Address
			}
		})
	}
	calls.Wait()
	return report, nil
}
