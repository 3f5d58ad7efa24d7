package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/gateway/offices"
)

const clusterStatusPattern = "GET /v1/cluster"

func init() {
	for _, route := range []endpoint{
		{pattern: clusterStatusPattern, handle: bindHandler(clusterEndpoints.getCluster), isUnlimited: true},
		{pattern: "GET /v1/cluster/partitions", handle: bindHandler(clusterEndpoints.listPartitions)},
		{pattern: "GET /v1/cluster/settings", handle: bindHandler(clusterEndpoints.listSettings)},
		{pattern: "PATCH /v1/cluster/settings", handle: bindHandler(clusterEndpoints.updateSettings), isUnlimited: true},
		{pattern: "PATCH /v1/cluster/nodes/{node}", handle: bindHandler(clusterEndpoints.updateNode)},
		{pattern: "DELETE /v1/cluster/nodes/{node}", parameters: []string{"force"}, handle: bindHandler(clusterEndpoints.removeNode)},
		{pattern: "POST /v1/cluster/finalize", handle: bindHandler(clusterEndpoints.finalizeUpgrade), isLongRunning: true, hasNoBody: true},
		{pattern: "POST /v1/cluster/force-recover", handle: bindHandler(clusterEndpoints.forceRecover), isLongRunning: true, isUnlimited: true},
	} {
		route.access = accessAdministrator
		registerEndpoint(route)
	}
}

func (h clusterEndpoints) getCluster(ctx context.Context, call *call) error {
	return call.writeResult(h.control.RunSurvey(ctx).DescribeCluster(), nil)
}

func (h clusterEndpoints) listPartitions(ctx context.Context, call *call) error {
	current, err := h.control.Refresh(ctx)
	if err != nil {
		return err
	}
	list := api.PartitionList{Partitions: make([]api.Partition, len(current.Table))}
	for index, partition := range current.Table {
		list.Partitions[index] = api.Partition{
			ID: index, Version: partition.Version, Members: partition.Members, Standbys: partition.Standbys, Intake: partition.Intake,
			FormerMembers: partition.FormerMembers, Reconciled: partition.Reconciled, Incoming: partition.Move.Target, Outgoing: partition.Move.Source,
		}
	}
	return call.writeResult(list, nil)
}

func (h clusterEndpoints) listSettings(ctx context.Context, call *call) error {
	current, err := h.control.Refresh(ctx)
	if err != nil {
		return err
	}
	var list api.SettingList
	for _, definition := range settings.ListDefinitions() {
		list.Settings = append(list.Settings, api.Setting{
			Key: definition.Key, Value: cmp.Or(current.Settings[definition.Key], definition.Default),
			Default: definition.Default, Description: definition.Description,
		})
	}
	return call.writeResult(list, nil)
}

func (h clusterEndpoints) updateSettings(ctx context.Context, call *call) error {
	var values map[string]string
	if err := call.readJSON(&values); err != nil {
		return err
	}
	if _, hasCaches := values[offices.Caches.Key]; hasCaches {
		if err := h.checkCacheVersion(); err != nil {
			return err
		}
	}
	var events []*accounts.AuditEvent
	for _, key := range slices.Sorted(maps.Keys(values)) {
		events = append(events, call.identity.NewEvent("setting.update", key, cmp.Or(values[key], "default")))
	}
	if err := h.admin.UpdateSettings(ctx, values, events...); err != nil {
		return err
	}
	updated, err := h.control.Refresh(ctx)
	if err == nil {
		err = h.admin.WaitForGateways(ctx, updated)
	}
	if err != nil {
		return api.NewProblem(api.CodeUnavailable, "the settings are stored, but not every gateway has confirmed them: %v", err)
	}
	return h.listSettings(ctx, call)
}

func (h clusterEndpoints) updateNode(ctx context.Context, call *call) error {
	var request api.UpdateNodeRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	nodeID := call.request.PathValue("node")
	event := call.identity.NewEvent("node.drain", nodeID, fmt.Sprintf("draining=%t", request.IsDraining))
	if err := h.admin.SetDraining(ctx, nodeID, request.IsDraining, event); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (h clusterEndpoints) removeNode(ctx context.Context, call *call) error {
	force, err := call.getBoolParameter("force")
	if err != nil {
		return err
	}
	nodeID := call.request.PathValue("node")
	event := call.identity.NewEvent("node.remove", nodeID, fmt.Sprintf("force=%t", force))
	if err := h.admin.RemoveNode(ctx, nodeID, force, event); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (h clusterEndpoints) finalizeUpgrade(ctx context.Context, call *call) error {
	event := call.identity.NewEvent("cluster.finalize", "cluster", fmt.Sprintf("version %d", api.LatestClusterVersion))
	return call.writeResult(h.admin.FinalizeUpgrade(ctx, event))
}

func (h clusterEndpoints) forceRecover(ctx context.Context, call *call) error {
	var request api.ForceRecoverRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if !request.AcceptDataLoss {
		return api.NewProblem(api.CodeInvalidRequest, "accept_data_loss is false; commits that only the absent nodes hold would be lost")
	}
	result, err := h.admin.ForceRecover(ctx, call.getIdempotencyKey(), request)
	if err == nil {
		err = h.recordAudit(ctx, call, "cluster.force_recover", result.HistoryID, fmt.Sprintf("groups %v", result.Groups))
	}
	return call.writeResult(result, err)
}
