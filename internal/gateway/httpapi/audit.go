package httpapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts/audit"
	"github.com/tessera-drive/tessera/internal/accounts/revocations"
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

// flushAuditOutbox makes an action in the call's namespace visible in the audit log before its acknowledgement, and copies
// its revocation. It fails only without such a copy: a late event is harmless, and the shard's leader also flushes the outbox.
func (h *Handler) flushAuditOutbox(ctx context.Context, call *call) error {
	current, routes := h.control.Map(), h.shards.GetRoutes()
	for shardIndex := routes.FindShard(uint64(call.scope.Namespace)); ; {
		if err := h.flushShardOutbox(ctx, shardIndex); err != nil {
			return err
		}
		// An action from before a split has its record in the parent, whose outbox is flushed before the split finishes.
		origin, isChild := routes.FindOrigin(shardIndex)
		if !isChild || slices.Contains(current.Splits, origin) && !slices.Contains(current.PendingSplits, origin) {
			return nil
		}
		shardIndex = origin.Parent
	}
}

func (h *Handler) flushShardOutbox(ctx context.Context, shardIndex int) error {
	err := h.auditRelay.FlushOutbox(ctx, shardIndex)
	if errors.Is(err, audit.ErrNotCopied) && h.shards.GetClusterVersion() >= 4 {
		return revocations.NewNotCopiedProblem(err)
	}
	if err != nil {
		h.runtime.Logger.Warn("audit outbox was not flushed; the shard's leader will retry", "shard", shardIndex, "error", err)
	}
	return nil
}
