package gateway

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/control"
)

const auditTimeout = 5 * time.Second

// recordAudit adds a completed action to the audit log. A retry executes the action again, and adds another record.
func (g *Gateway) recordAudit(ctx context.Context, call *call, action, target, detail string) {
	g.storeAuditEvent(ctx, "", call.identity.NewEvent(action, target, detail))
}

// recordAuditOnce is recordAudit for an action that a retry with the same idempotency key does not repeat.
// The retry adds the record only if the first attempt did not.
func (g *Gateway) recordAuditOnce(ctx context.Context, call *call, action, target, detail string) {
	g.storeAuditEvent(ctx, call.getIdempotencyKey(), call.identity.NewEvent(action, target, detail))
}

// storeAuditEvent writes event to the node's log if the control group does not accept it, because its action cannot be undone.
func (g *Gateway) storeAuditEvent(ctx context.Context, idempotencyKey string, event *control.AuditEvent) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), auditTimeout)
	defer cancel()
	if err := g.control.AppendAuditOnce(ctx, idempotencyKey, event); err != nil {
		g.runtime.Logger.Error("audit record was not stored", "error", err,
			"user", event.User, "device", event.DeviceId, "action", event.Action, "target", event.Target, "detail", event.Detail)
	}
}
