package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// findRecoveryCoordinator returns the address of the reachable metadata node with the lowest ID, and those of all reachable ones.
// Concurrent requests thus pick the same node, which runs them one at a time.
func findRecoveryCoordinator(ctx context.Context, pool *rpc.Pool, addresses []string) (address string, reachedAddressesByNode map[string]string, err error) {
	hosts := clusterstatus.DiscoverHosts(ctx, pool, addresses)
	if len(hosts) == 0 {
		return "", nil, rpc.Errorf(rpc.FailedPrecondition, "none of the metadata nodes at %v answers", addresses)
	}
	reachedAddressesByNode = make(map[string]string)
	for _, host := range hosts {
		reachedAddressesByNode[host.NodeId] = host.Address
	}
	return hosts[0].Address, reachedAddressesByNode, nil
}

// ForceRecover asks a reachable metadata node to rebuild every group that has no leader from the replicas that survive.
func ForceRecover(ctx context.Context, pool *rpc.Pool, addresses []string, options api.ForceRecoverRequest) (api.ForceRecoverResult, error) {
	return requestRecovery(ctx, pool, addresses, options, "")
}

func requestRecovery(ctx context.Context, pool *rpc.Pool, addresses []string, options api.ForceRecoverRequest, requestID string) (api.ForceRecoverResult, error) {
	address, reachedAddressesByNode, err := findRecoveryCoordinator(ctx, pool, addresses)
	if err != nil {
		return api.ForceRecoverResult{}, err
	}
	request := &controlpb.ForceRecoverRequest{
		Force: options.Force, AssumeStopped: options.AssumeStopped, Addresses: addresses, ReachedAddressesByNode: reachedAddressesByNode,
		RequestId: requestID, DiscardSplits: options.DiscardSplits,
	}
	var result controlpb.ForceRecoverResult
	err = pool.Call(ctx, address, control.MethodForceRecover, request, &result)
	return api.ForceRecoverResult{HistoryID: result.HistoryId, Groups: append([]uint32{}, result.Groups...)}, err
}

// ForceRecover is the function ForceRecover for the client's cluster. A retry with the same non-empty
// idempotencyKey returns the result of an earlier attempt, which may have continued without its caller.
func (c *Client) ForceRecover(ctx context.Context, idempotencyKey string, options api.ForceRecoverRequest) (api.ForceRecoverResult, error) {
	var requestID string
	if idempotencyKey != "" {
		requestID = fmt.Sprintf("%+q %+v", idempotencyKey, options)
	}
	return requestRecovery(ctx, c.agent.Pool(), slices.Concat(c.agent.ListGroupAddresses(control.GroupID), c.runtime.Seeds), options, requestID)
}

// BuildRecoveryCommands returns the encoded commands that the control group applies atomically with its forced
// recovery: its audit event, and the recent revocations that the survivors may lack.
func (c *Client) BuildRecoveryCommands(ctx context.Context, survey *clusterstatus.Survey) ([][]byte, error) {
	historyNumber := max(survey.Map.GetHistoryNumber()+1, mapedit.NewBuilder(survey.Map, time.Now()).GetClockVersion()>>clustermap.HistoryNumberShift)
	event := &accounts.AuditEvent{Action: "cluster.recover_control_group", Target: "cluster", Seq: accounts.GetAuditSeqFloor(historyNumber)}
	commands := []*controlpb.Command{{AuditEvent: event}}
	var encodedCommands [][]byte
	for _, command := range append(commands, c.agent.Accounts.ReadRecentRevocations(ctx, survey.Map)...) {
		command.FormatVersion, command.UnixMs = survey.Map.GetClusterVersion(), c.agent.Clock.Now().UnixMilli()
		encoded, err := command.MarshalVT()
		if err != nil {
			return nil, err
		}
		encodedCommands = append(encodedCommands, encoded)
	}
	return encodedCommands, nil
}

// RunDirectSurvey includes only the nodes that this one can call, which a recovery then does.
func (c *Client) RunDirectSurvey(ctx context.Context) *clusterstatus.Survey {
	return clusterstatus.RunDirectSurvey(ctx, c.agent.Pool(), c.agent.Map(), c.runtime.Seeds)
}

// RunRecoverySurvey is clusterstatus.RunRecoverySurvey from this node.
func (c *Client) RunRecoverySurvey(ctx context.Context, addresses []string) *clusterstatus.Survey {
	return clusterstatus.RunRecoverySurvey(ctx, c.agent.Pool(), c.agent.Map(), c.runtime.Seeds, addresses)
}
