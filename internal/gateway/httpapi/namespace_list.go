package httpapi

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func (h namespaceEndpoints) listNamespaces(ctx context.Context, call *call) error {
	isPartial, err := call.getBoolParameter("partial")
	if err != nil {
		return err
	}
	return call.writeResult(h.readNamespaceList(ctx, call, isPartial))
}

func (h *Handler) readNamespaceList(ctx context.Context, call *call, isPartial bool) (api.NamespaceList, error) {
	home := newScope(call.identity, api.DeriveHomeNamespaceID(call.identity.User))
	if call.checkNamespaceLimit(home.Namespace) != nil {
		return h.listOnlyNamespace(ctx, newScope(call.identity, call.identity.Namespace))
	}
	if isPartial {
		return h.listAvailableNamespaces(ctx, home)
	}
	if err := h.resolveScope(ctx, call, home.Namespace.String()); err != nil {
		return api.NamespaceList{}, err
	}
	namespaces, err := h.shards.ListNamespaces(ctx, home.User)
	return api.NamespaceList{Namespaces: namespaces}, err
}

// listAvailableNamespaces lists the home namespace even if it cannot be created or read, so that its name selects no other.
func (h *Handler) listAvailableNamespaces(ctx context.Context, home shard.Scope) (api.NamespaceList, error) {
	isUnreachable := func(shardIndex int) bool { return h.hub.GetFeedAge(shardIndex) >= IsolationTimeout }
	if !isUnreachable(h.shards.GetShard(home.Namespace)) {
		homeContext, cancel := context.WithTimeout(ctx, shard.QuorumWaitTimeout)
		defer cancel()
		_ = h.files.CreateIfHome(homeContext, home) // After a failure the list lacks the home namespace.
	}
	list, err := h.shards.ListAvailableNamespaces(ctx, home.User, isUnreachable)
	if !slices.ContainsFunc(list.Namespaces, func(namespace api.Namespace) bool { return namespace.ID == home.Namespace }) {
		list.IsStale = true
		list.Namespaces = append(list.Namespaces, api.Namespace{ID: home.Namespace, Name: home.User, Role: api.RoleOwner, IsCreator: true, IsUnavailable: true})
	}
	return list, err
}

// listOnlyNamespace reads one shard, which is all that a device with a namespace needs.
func (h *Handler) listOnlyNamespace(ctx context.Context, scope shard.Scope) (api.NamespaceList, error) {
	namespace, err := h.shards.GetNamespace(ctx, scope)
	if api.GetCode(err) == api.CodeNamespaceNotFound {
		return api.NamespaceList{Namespaces: []api.Namespace{}}, nil
	}
	return api.NamespaceList{Namespaces: []api.Namespace{namespace}}, err
}
