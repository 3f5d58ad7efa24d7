package gateway

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/shard"
)

func init() {
	// The SDK probes a silent gateway with /v1/me, which must not be shed.
	registerEndpoint(endpoint{pattern: "GET /v1/me", handle: (*Gateway).getIdentity, isUnlimited: true})
	registerEndpoint(endpoint{pattern: "GET /v1/namespaces", handle: (*Gateway).listNamespaces})
	registerEndpoint(endpoint{pattern: "POST /v1/namespaces", handle: (*Gateway).createNamespace})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath, handle: (*Gateway).getNamespace})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/members", handle: (*Gateway).listMembers})
	registerEndpoint(endpoint{pattern: "PUT " + namespacePath + "/members/{user}", handle: (*Gateway).setMember})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/members/{user}", handle: (*Gateway).removeMember})
}

func newScope(identity control.Identity, namespace api.NamespaceID) shard.Scope {
	return shard.Scope{Namespace: namespace, User: identity.User, Device: identity.DeviceID}
}

// resolveScope sets call.scope. The shard checks the caller's role with each operation.
func (g *Gateway) resolveScope(ctx context.Context, call *call, namespaceText string) error {
	namespace, err := api.ParseNamespaceID(namespaceText)
	if err != nil {
		return api.NewProblem(api.CodeNamespaceNotFound, "%v", err)
	}
	call.scope = newScope(call.identity, namespace)
	call.scope.IdempotencyKey = call.getIdempotencyKey()
	call.watchdog.monitorShard(g.shards.GetShard(namespace))
	return g.createIfHome(ctx, call.scope)
}

// createIfHome creates the user's home namespace on its first use.
func (g *Gateway) createIfHome(ctx context.Context, scope shard.Scope) error {
	if _, hasHome := g.usersWithHome.Load(scope.User); hasHome || scope.Namespace != api.DeriveHomeNamespaceID(scope.User) {
		return nil
	}
	_, err := g.shards.GetNamespace(ctx, scope)
	if api.GetCode(err) == api.CodeNamespaceNotFound {
		_, err = g.shards.CreateNamespace(ctx, scope, scope.User)
	}
	// The namespace exists without the user if the user has passed it to another owner.
	if err != nil && api.GetCode(err) != api.CodeAlreadyExists {
		return err
	}
	g.usersWithHome.Store(scope.User, nil)
	return nil
}

// requireEditor checks the role for a request that does not otherwise reach the shard.
func (g *Gateway) requireEditor(ctx context.Context, scope shard.Scope) error {
	namespace, err := g.shards.GetNamespace(ctx, scope)
	if err == nil && namespace.Role == api.RoleViewer {
		return api.NewProblem(api.CodeForbidden, "user %q is a viewer of namespace %s and cannot write to it", scope.User, scope.Namespace)
	}
	return err
}

func (g *Gateway) checkHistoryID(historyID string) error {
	return api.CheckHistoryID(historyID, g.control.Map().HistoryID)
}

// requireHistory makes the gateway and the shard refuse the call in any history but historyID, if that is set.
func (c *call) requireHistory(historyID string) error {
	c.scope.HistoryID = historyID
	return c.gateway.checkHistoryID(historyID)
}

func (g *Gateway) getIdentity(_ context.Context, call *call) error {
	return call.writeJSON(http.StatusOK, api.Identity{
		User:            call.identity.User,
		Device:          call.identity.DeviceID,
		DeviceName:      call.identity.DeviceName,
		IsAdministrator: call.identity.IsAdministrator,
		HomeNamespace:   api.DeriveHomeNamespaceID(call.identity.User),
		Chunking:        settings.GetChunking(g.runtime.Settings),
	})
}

func (g *Gateway) listNamespaces(ctx context.Context, call *call) error {
	if err := g.resolveScope(ctx, call, api.DeriveHomeNamespaceID(call.identity.User).String()); err != nil {
		return err
	}
	namespaces, err := g.shards.ListNamespaces(ctx, call.identity.User)
	return call.writeResult(api.NamespaceList{Namespaces: namespaces}, err)
}

func (g *Gateway) createNamespace(ctx context.Context, call *call) error {
	var request api.CreateNamespaceRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	// A retry derives the same ID. The secret key keeps the caller from choosing it.
	mac := hmac.New(sha256.New, g.control.Map().UploadTokenKey)
	mac.Write([]byte("namespace\x00" + call.identity.DeviceID + "\x00" + cmp.Or(call.getIdempotencyKey(), rand.Text())))
	id := api.NamespaceID(binary.BigEndian.Uint64(mac.Sum(nil)))

	call.watchdog.monitorShard(g.shards.GetShard(id))
	namespace, err := g.shards.CreateNamespace(ctx, newScope(call.identity, id), request.Name)
	if api.GetCode(err) == api.CodeAlreadyExists {
		return api.NewProblem(api.CodeIdempotencyKeyReused, "%s %q already created another namespace", api.HeaderIdempotencyKey, call.getIdempotencyKey())
	}
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusCreated, namespace)
}

func (g *Gateway) getNamespace(ctx context.Context, call *call) error {
	return call.writeResult(g.shards.GetNamespace(ctx, call.scope))
}

func (g *Gateway) listMembers(ctx context.Context, call *call) error {
	members, err := g.shards.ListMembers(ctx, call.scope)
	return call.writeResult(api.MemberList{Members: members}, err)
}

func (g *Gateway) setMember(ctx context.Context, call *call) error {
	var member api.Member
	if err := call.readJSON(&member); err != nil {
		return err
	}
	member.User = call.request.PathValue("user")
	if _, err := g.control.GetUser(ctx, member.User); err != nil {
		return err
	}
	if err := g.shards.SetMember(ctx, call.scope, member.User, member.Role); err != nil {
		return err
	}
	g.flushAuditOutbox(ctx, call)
	return call.writeJSON(http.StatusOK, member)
}

func (g *Gateway) removeMember(ctx context.Context, call *call) error {
	user := call.request.PathValue("user")
	if err := g.shards.RemoveMember(ctx, call.scope, user); err != nil {
		return err
	}
	g.flushAuditOutbox(ctx, call)
	return call.writeNoContent()
}
