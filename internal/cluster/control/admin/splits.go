package admin

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// IsolateNamespace returns once a finished split has given namespace a shard of its own. The
// audit log receives event if the call starts that split, which continues if ctx ends.
func (c *Client) IsolateNamespace(ctx context.Context, namespace api.NamespaceID, event *accounts.AuditEvent) (api.SplitResult, error) {
	var split controlpb.Split
	request := &controlpb.IsolateRequest{Namespace: uint64(namespace), AuditEvents: []*accounts.AuditEvent{event}}
	if err := c.agent.Router().Call(ctx, control.GroupID, control.MethodIsolateNamespace, request, &split); err != nil {
		return api.SplitResult{}, err
	}
	return api.SplitResult{Namespace: namespace, Group: clustermap.ControlGroupID + 1 + int(split.Child), ParentGroup: clustermap.ControlGroupID + 1 + int(split.Parent)}, nil
}
