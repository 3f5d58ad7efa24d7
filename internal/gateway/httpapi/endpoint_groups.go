package httpapi

import "context"

// Each group of endpoints can call its own methods and those of Handler, but none of another group.
type (
	// fileEndpoints serves the content of files, commits, locks and watches.
	fileEndpoints struct{ *Handler }
	// listingEndpoints serves the metadata of files.
	listingEndpoints struct{ *Handler }
	// namespaceEndpoints serves namespaces and their members.
	namespaceEndpoints struct{ *Handler }
	// linkEndpoints serves share links.
	linkEndpoints struct{ *Handler }
	// accountEndpoints serves users, devices and signing in.
	accountEndpoints struct{ *Handler }
	// clusterEndpoints serves the operation of the cluster.
	clusterEndpoints struct{ *Handler }
)

// bindHandler makes a method of a group the handle function of an endpoint.
func bindHandler[Group ~struct{ *Handler }](method func(Group, context.Context, *call) error) func(*Handler, context.Context, *call) error {
	return func(h *Handler, ctx context.Context, call *call) error { return method(Group{h}, ctx, call) }
}
