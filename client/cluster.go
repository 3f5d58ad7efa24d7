package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

// Every request under clusterPath requires an administrator.
const clusterPath = "/v1/cluster"

// GetCluster returns the health of the cluster. It answers even if groups have no quorum.
func (c *Client) GetCluster(ctx context.Context) (api.Cluster, error) {
	return callJSON[api.Cluster](ctx, c, request{method: http.MethodGet, path: clusterPath, isLongRunning: true}, nil)
}

// ListPartitions returns the partition table.
func (c *Client) ListPartitions(ctx context.Context) ([]api.Partition, error) {
	list, err := callJSON[api.PartitionList](ctx, c, request{method: http.MethodGet, path: clusterPath + "/partitions"}, nil)
	return list.Partitions, err
}

// ListSettings returns every cluster setting, ordered by key.
func (c *Client) ListSettings(ctx context.Context) ([]api.Setting, error) {
	list, err := callJSON[api.SettingList](ctx, c, request{method: http.MethodGet, path: clusterPath + "/settings"}, nil)
	return list.Settings, err
}

// UpdateSettings sets the given settings atomically and returns every setting.
// An empty value restores the default.
func (c *Client) UpdateSettings(ctx context.Context, values map[string]string) ([]api.Setting, error) {
	list, err := callJSON[api.SettingList](ctx, c, request{method: http.MethodPatch, path: clusterPath + "/settings"}, values)
	return list.Settings, err
}

// SetNodeDraining starts or cancels the move of a node's partitions and groups to other nodes.
func (c *Client) SetNodeDraining(ctx context.Context, nodeID string, isDraining bool) error {
	call := request{method: http.MethodPatch, path: clusterPath + "/nodes/" + nodeID}
	_, err := callJSON[struct{}](ctx, c, call, api.UpdateNodeRequest{IsDraining: isDraining})
	return err
}

// RemoveNode permanently removes a node that is drained or down.
// force also removes one that may hold the last copy of a block, or that a group without a leader may need.
func (c *Client) RemoveNode(ctx context.Context, nodeID string, force bool) error {
	call := request{method: http.MethodDelete, path: clusterPath + "/nodes/" + nodeID, query: url.Values{"force": {strconv.FormatBool(force)}}}
	_, err := callJSON[struct{}](ctx, c, call, nil)
	return err
}

// ImportNode lets a removed storage node start again, so that it hands off the blocks on its disk.
func (c *Client) ImportNode(ctx context.Context, nodeID string) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodPost, path: clusterPath + "/nodes/" + nodeID + "/import"}, nil)
	return err
}

// ForceRecover rebuilds the groups that have lost their quorum from the replicas that survive.
func (c *Client) ForceRecover(ctx context.Context, options api.ForceRecoverRequest) (api.ForceRecoverResult, error) {
	call := request{method: http.MethodPost, path: clusterPath + "/force-recover", isLongRunning: true}
	return callJSON[api.ForceRecoverResult](ctx, c, call, options)
}
