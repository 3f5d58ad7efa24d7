package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// findRecoveryCoordinator returns the address of the reachable metadata node with the lowest ID, and those of all reachable ones.
// Concurrent requests thus pick the same node, which runs them one at a time.
func findRecoveryCoordinator(ctx context.Context, pool *rpc.Pool, addresses []string) (address string, reachedAddressesByNode map[string]string, err error) {
	hosts := discoverHosts(ctx, &hostReader{pool: pool}, nil, addresses)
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
		RequestId: requestID,
	}
	var result controlpb.ForceRecoverResult
	err = pool.Call(ctx, address, MethodForceRecover, request, &result)
	return api.ForceRecoverResult{HistoryID: result.HistoryId, Groups: append([]uint32{}, result.Groups...)}, err
}

// ForceRecover is the function ForceRecover for the client's cluster. A retry with the same non-empty
// idempotencyKey returns the result of an earlier attempt, which may have continued without its caller.
func (c *Client) ForceRecover(ctx context.Context, idempotencyKey string, options api.ForceRecoverRequest) (api.ForceRecoverResult, error) {
	var requestID string
	if idempotencyKey != "" {
		requestID = fmt.Sprintf("%+q %+v", idempotencyKey, options)
	}
	return requestRecovery(ctx, c.pool, slices.Concat(c.ListGroupAddresses(GroupID), c.runtime.Seeds), options, requestID)
}

// BuildRecoveryCommands returns the encoded commands that the control group applies atomically with its forced
// recovery: its audit event, and the recent revocations that the survivors may lack.
func (c *Client) BuildRecoveryCommands(ctx context.Context, survey *Survey) ([][]byte, error) {
	commands := []*controlpb.Command{{AuditEvent: &accounts.AuditEvent{Action: "cluster.recover_control_group", Target: "cluster"}}}
	var encodedCommands [][]byte
	for _, command := range append(commands, c.Accounts.ReadRecentRevocations(ctx, survey.Map)...) {
		command.FormatVersion, command.UnixMs = survey.Map.GetClusterVersion(), c.Clock.Now().UnixMilli()
		encoded, err := command.MarshalVT()
		if err != nil {
			return nil, err
		}
		encodedCommands = append(encodedCommands, encoded)
	}
	return encodedCommands, nil
}

// RunRecoverySurvey asks the nodes at addresses, and every metadata node that a seed, a map or an answer names.
// It includes only the nodes that this one can call, which a recovery then does.
func (c *Client) RunRecoverySurvey(ctx context.Context, addresses []string) *Survey {
	s, reader := &Survey{Map: c.Map(), IsStale: true}, &hostReader{pool: c.pool}
	addresses = slices.Concat(c.ListGroupAddresses(GroupID), c.runtime.Seeds, addresses)
	s.Hosts = discoverHosts(ctx, reader, nil, addresses)
	s.readMap(ctx, reader)
	mapAddresses := s.Map.ListAddresses(clustermap.RoleMetadata)
	if slices.ContainsFunc(mapAddresses, func(address string) bool { return !slices.Contains(addresses, address) }) {
		s.Hosts = discoverHosts(ctx, reader, s.Hosts, mapAddresses)
	}
	addresses = append(addresses, mapAddresses...)
	for _, host := range s.Hosts {
		addresses = append(addresses, host.PeerAddresses...)
	}
	for host, path := range reader.paths {
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == path.address || address == host.Address })
	}
	s.AbsentAddresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return s
}
