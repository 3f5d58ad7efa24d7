package admin

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// Before a forced recovery every running node is a witness. It may reach metadata nodes that
// the coordinator does not, and may have cached a map that no surviving replica has.
const witnessTimeout = 3 * control.SurveyTimeout

// WitnessReports is the union of the reports of all nodes that answered.
type WitnessReports struct {
	// ReachedAddressesByNode holds the metadata nodes that some witness reaches.
	ReachedAddressesByNode map[string]string
	Counters               *controlpb.HistoryCounters
	// KnowsGateways is false if the map lists no gateway, as when its entries are only in a Raft log.
	KnowsGateways bool
	// MayLackGateways is set if a running node could not report the gateways that were announced to it.
	MayLackGateways bool
	// AbsentGateways did not answer.
	AbsentGateways []*clustermap.Node
	// AbsentStorageDomains holds the distinct failure domains of the storage nodes that did not answer.
	AbsentStorageDomains []string
}

// ReadWitnessReports asks every node in survey, and then every new gateway that an answer names.
func (c *Client) ReadWitnessReports(ctx context.Context, survey *clusterstatus.Survey) WitnessReports {
	reports := WitnessReports{ReachedAddressesByNode: map[string]string{}, Counters: control.GetHistoryCounters(survey.Map)}
	reports.KnowsGateways = len(survey.Map.ListNodes(clustermap.RoleGateway)) > 0
	witnesses, isKnown := slices.Collect(maps.Values(survey.Map.Nodes)), map[string]bool{}
	for _, host := range survey.Hosts {
		if survey.Map.Nodes[host.NodeId] == nil {
			witnesses = append(witnesses, &clustermap.Node{Node: placement.Node{ID: host.NodeId}, Role: clustermap.RoleMetadata, Address: host.Address})
		}
	}
	for len(witnesses) > 0 {
		newGateways := c.askWitnesses(ctx, survey, witnesses, &reports)
		witnesses = nil
		for _, gateway := range newGateways {
			if nodeID := gateway.NodeId; survey.Map.Nodes[nodeID] == nil && !isKnown[nodeID] {
				isKnown[nodeID] = true
				witnesses = append(witnesses, &clustermap.Node{Node: placement.Node{ID: nodeID}, Role: clustermap.RoleGateway, Address: clustermap.InternString(gateway.Address)})
			}
		}
	}
	return reports
}

// askWitnesses adds the answers of witnesses to reports.
func (c *Client) askWitnesses(ctx context.Context, survey *clusterstatus.Survey, witnesses []*clustermap.Node, reports *WitnessReports) (newGateways []*controlpb.GatewayAnnouncement) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, witness := range witnesses {
		if witness.State == placement.Removed {
			continue
		}
		calls.Go(func() {
			var report controlpb.WitnessReport
			request := &controlpb.WitnessRequest{Addresses: survey.AbsentAddresses, MapVersion: survey.Map.Version}
			err := c.agent.Pool().Call(ctx, witness.Address, control.MethodReadWitnessReport, request, &report)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && witness.Role == clustermap.RoleGateway {
				reports.AbsentGateways = append(reports.AbsentGateways, witness)
			}
			if err != nil && witness.Role == clustermap.RoleStorage && !slices.Contains(reports.AbsentStorageDomains, witness.Domain) {
				reports.AbsentStorageDomains = append(reports.AbsentStorageDomains, witness.Domain)
			}
			hasAnsweredSurvey := slices.ContainsFunc(survey.Hosts, func(host *controlpb.HostStatus) bool { return host.NodeId == witness.ID })
			reports.MayLackGateways = reports.MayLackGateways || report.HasUnreadableGateways || err != nil && hasAnsweredSurvey
			maps.Copy(reports.ReachedAddressesByNode, report.ReachedAddressesByNode)
			reports.addCounters(report.Counters)
			newGateways = append(newGateways, report.NewGateways...)
		})
	}
	calls.Wait()
	return newGateways
}

// addCounters raises r.Counters to observed, which may be nil.
func (r *WitnessReports) addCounters(observed *controlpb.HistoryCounters) {
	r.Counters.MapVersion = max(r.Counters.MapVersion, observed.GetMapVersion())
	r.Counters.GcEpoch = max(r.Counters.GcEpoch, observed.GetGcEpoch())
	r.Counters.RecoveryEpoch = max(r.Counters.RecoveryEpoch, observed.GetRecoveryEpoch())
	r.Counters.ShardCount = max(r.Counters.ShardCount, observed.GetShardCount())
}
