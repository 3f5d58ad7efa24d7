package httpapi

import (
	"context"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// MaxAccountAge bounds how long a partition can hide a revocation that accounts.Client.ConfirmAccountChanges has not
// confirmed. It is long because an outage of the control group that exceeds it stops all devices; see journal/revocation.md.
var MaxAccountAge = settings.Duration("gateway.max_account_age", time.Hour,
	"Time without contact with the control group after which a gateway refuses its cached tokens; 0 disables the limit.")

const (
	// recoveryRefreshTimeout is how long a recovery request waits for the control group before it relies on gossip.
	recoveryRefreshTimeout = 2 * time.Second
	setMemberPattern       = "PUT " + namespacePath + "/members/{user}"
)

var errAccountsExpired = api.NewProblem(api.CodeUnavailable,
	"this gateway has not reached the control group within gateway.max_account_age or has missed account changes, so it cannot verify tokens")

var errOperatorRequired = api.NewProblem(api.CodeUnavailable,
	"the control group has no quorum, so this gateway cannot verify that the token is still an administrator's; "+
		`use the operator's token (admin-token from "tessera init", admin_token in cluster.json), or --seeds with --credentials`)

func (h *Handler) checkAccountAge() error {
	const minAge = 5 * time.Second // Exceeds the heartbeat interval.
	maxAge := MaxAccountAge.Get(h.runtime.Settings)
	if maxAge > 0 && h.control.GetCacheAge() > max(maxAge, minAge) || h.accounts.IsMissingAccountChanges() {
		return errAccountsExpired
	}
	return nil
}

// updateAccounts makes the account cache as recent as the request requires, or fails.
func (c *call) updateAccounts(ctx context.Context) error {
	h := c.handler
	switch {
	case c.request.Pattern == clusterStatusPattern: // It names the nodes that the control group waits for.
		_ = h.accounts.WaitForAccountLease(ctx)
		return nil
	case c.isRecoveryRequest():
		if err := h.refreshForRecovery(ctx); err != nil {
			_ = h.accounts.WaitForAccountLease(ctx)
		}
	case c.isPrivilegedRequest():
		if _, err := h.control.Refresh(ctx); err != nil {
			return api.NewProblem(api.CodeUnavailable, "this request needs a quorum of the control group to verify its token: %v", err)
		}
	default:
		c.watchdog.needsAnyShard.Store(true)
		defer c.watchdog.needsAnyShard.Store(false)
		return h.verifyCachedAccounts(ctx)
	}
	return h.checkAccountAge()
}

func (h *Handler) refreshForRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryRefreshTimeout)
	defer cancel()
	_, err := h.control.Refresh(ctx)
	return err
}

// isAvailableWithoutQuorum reports whether the account cache alone may authorize the operator's token for the request.
func (c *call) isAvailableWithoutQuorum() bool {
	return c.request.Pattern == clusterStatusPattern || c.isRecoveryRequest()
}

// isRecoveryRequest reports whether the request restores a quorum, and so cannot require one.
func (c *call) isRecoveryRequest() bool {
	return c.request.Pattern == "POST /v1/cluster/force-recover" || c.request.Pattern == "POST /v1/cluster/nodes/{node}/destroyed"
}

// isPrivilegedRequest reports whether the request administers the cluster or an account, or grants access.
// It is authorized by a linearizable read, which depends on no clock and includes unacknowledged revocations.
func (c *call) isPrivilegedRequest() bool {
	return c.access == accessAdministrator || c.access == accessBackup || strings.HasPrefix(c.request.URL.Path, "/v1/users/") ||
		c.request.Pattern == setMemberPattern || c.request.Pattern == setGroupMemberPattern
}

// verifyCachedAccounts returns nil if the account cache may authorize an ordinary request.
func (h *Handler) verifyCachedAccounts(ctx context.Context) error {
	if err := h.accounts.WaitForAccountLease(ctx); err != nil {
		return err
	}
	return h.checkAccountAge()
}

// VerifyStreams ends all watch streams unless the account cache may authorize them. It precedes each delivery,
// because a gateway that resumes after a pause receives entries and revocations in any order.
func (h *Handler) VerifyStreams(ctx context.Context) {
	if err := h.verifyCachedAccounts(ctx); err != nil {
		h.hub.Reset(convertError(ctx, err))
	}
	h.accounts.NotifyExpiredSessions()
}
