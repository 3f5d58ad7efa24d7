package httpapi

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts/audit"
)

const auditTimeout = 15 * time.Second

// recordAudit appends the event of an action that is not one Raft entry. After an error, the caller must not acknowledge the action.
func (h *Handler) recordAudit(ctx context.Context, call *call, action, target, detail string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), auditTimeout)
	defer cancel()
	if err := h.accounts.AppendAudit(ctx, call.identity.NewEvent(action, target, detail)); err != nil {
		return api.NewProblem(api.CodeUnavailable, "the control group did not confirm the audit event %s of %q: %v", action, target, err)
	}
	return nil
}

// flushAuditOutbox makes an action in the call's namespace visible in the audit log before its acknowledgement.
// A failure only delays the event, because the shard's leader also flushes the outbox.
func (h *Handler) flushAuditOutbox(ctx context.Context, call *call) {
	relay, shardIndex := audit.Relay{Shards: h.shards, Log: h.accounts}, h.shards.GetShard(call.scope.Namespace)
	if err := relay.FlushOutbox(ctx, shardIndex); err != nil {
		h.runtime.Logger.Warn("audit outbox was not flushed; the shard's leader will retry", "shard", shardIndex, "error", err)
	}
}
