package control

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Before a forced recovery every running node is a witness. It may reach metadata nodes that
// the coordinator does not, and may have cached a map that no surviving replica has.
const (
	methodReadWitnessReport rpc.Method = 275

	witnessTimeout = 3 * surveyTimeout
)

// WitnessReports is the union of the reports of all nodes that answered.
type WitnessReports struct {
	// ReachedAddressesByNode holds the metadata nodes that some witness reaches.
	ReachedAddressesByNode map[string]string
	Counters               *controlpb.HistoryCounters
	// KnowsGateways is false if the map lists no gateway, as when its entries are only in a Raft log.
	KnowsGateways bool
	// AbsentGateways did not answer.
	AbsentGateways []*clustermap.Node
	// AbsentStorageDomains holds the distinct failure domains of the storage nodes that did not answer.
	AbsentStorageDomains []string
}

// ReadWitnessReports asks every node in the map of survey.
func (c *Client) ReadWitnessReports(ctx context.Context, survey *Survey) WitnessReports {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	reports := WitnessReports{ReachedAddressesByNode: map[string]string{}, Counters: getHistoryCounters(survey.Map)}
	reports.KnowsGateways = len(survey.Map.ListNodes(clustermap.RoleGateway)) > 0
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, witness := range survey.Map.Nodes {
		if witness.State == placement.Removed {
			continue
		}
		calls.Go(func() {
			var report controlpb.WitnessReport
			err := c.pool.Call(ctx, witness.Address, methodReadWitnessReport, &controlpb.WitnessRequest{Addresses: survey.AbsentAddresses}, &report)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && witness.Role == clustermap.RoleGateway {
				reports.AbsentGateways = append(reports.AbsentGateways, witness)
			}
			if err != nil && witness.Role == clustermap.RoleStorage && !slices.Contains(reports.AbsentStorageDomains, witness.Domain) {
				reports.AbsentStorageDomains = append(reports.AbsentStorageDomains, witness.Domain)
			}
			maps.Copy(reports.ReachedAddressesByNode, report.ReachedAddressesByNode)
			reports.addCounters(report.Counters)
		})
	}
	calls.Wait()
	return reports
}

// addCounters raises r.Counters to observed, which may be nil.
func (r *WitnessReports) addCounters(observed *controlpb.HistoryCounters) {
	r.Counters.MapVersion = max(r.Counters.MapVersion, observed.GetMapVersion())
	r.Counters.GcEpoch = max(r.Counters.GcEpoch, observed.GetGcEpoch())
	r.Counters.RecoveryEpoch = max(r.Counters.RecoveryEpoch, observed.GetRecoveryEpoch())
}

func getHistoryCounters(current *clustermap.Map) *controlpb.HistoryCounters {
	recoveryEpoch := slices.Max(append([]uint64{current.RecoveryEpoch}, current.GroupEpochs...))
	return &controlpb.HistoryCounters{MapVersion: current.Version, GcEpoch: current.GCEpoch, RecoveryEpoch: recoveryEpoch}
}

func (c *Client) buildWitnessReport(ctx context.Context, request *controlpb.WitnessRequest) (*controlpb.WitnessReport, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	current := c.Map()
	report := &controlpb.WitnessReport{ReachedAddressesByNode: map[string]string{}, Counters: getHistoryCounters(current)}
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
