package httpapi

import (
	"context"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// accessCheckInterval is the period at which a transfer in progress is authorized again. A client
	// can otherwise prolong a request without limit, and so read or commit long after a revocation.
	accessCheckInterval = 2 * time.Second
	// accessCheckTimeout is how long a download waits for that check before it fails. It exceeds an election.
	accessCheckTimeout = 5 * time.Second
)

// authorize returns the caller's identity if it has the credential that the endpoint requires.
func (c *call) authorize(ctx context.Context) (identity accounts.Identity, err error) {
	if (c.access != accessPublic || strings.HasPrefix(c.request.URL.Path, "/v1/")) && !isClusterRequest(c.request) {
		if err := c.handler.revocations.WaitForAccounts(ctx); err != nil {
			return identity, err
		}
	}
	if c.access == accessPublic || c.access == accessUploadLink {
		return identity, c.recheckUploadLink(ctx)
	}
	if err := c.updateAccounts(ctx); err != nil {
		return identity, err
	}
	if c.access == accessGrant {
		return c.authenticateGrant(ctx)
	}
	identity, err = c.handler.authenticate(ctx, c.request)
	if err == nil && identity.IsAdministrator && !identity.IsOperator && c.isAvailableWithoutQuorum() {
		if err := c.handler.refreshForRecovery(ctx); err != nil {
			return identity, errOperatorRequired
		}
		identity, err = c.handler.authenticate(ctx, c.request)
	}
	if err == nil && identity.IsBackup && c.access != accessBackup && !isConnectionRequest(c.request) {
		return identity, api.NewProblem(api.CodeForbidden, "device %q is a backup device, which can only read backups", identity.DeviceName)
	}
	if err == nil && ((c.access == accessAdministrator || c.scope.IsAdministrator) && !identity.IsAdministrator || c.access == accessBackup && !identity.CanBackUp) {
		err = api.NewProblem(api.CodeForbidden, "user %q is not an administrator", identity.User)
	}
	return identity, err
}

// reauthorizeCredential checks only the credential. That suffices for an upload, because the shard checks the role when it applies the change.
func (c *call) reauthorizeCredential() error {
	if time.Since(c.accessCheckTime) < accessCheckInterval {
		return nil
	}
	_, err := c.authorize(c.ctx)
	c.accessCheckTime = time.Now()
	return err
}

// CheckCredential implements shard.CredentialChecker.
func (c *call) CheckCredential(ctx context.Context) error {
	if _, err := c.authorize(ctx); err != nil {
		return err
	}
	return c.confirmClientIsWaiting(ctx)
}

// checkFileAccess fails unless call may still read a revision of a file, which selector names by ID.
func (h *Handler) checkFileAccess(ctx context.Context, call *call, selector shard.Selector) error {
	if call.access == accessPublic {
		return h.checkFileIsShared(ctx, call, selector.FileID)
	}
	_, err := h.shards.StatFile(ctx, call.scope, selector)
	return err
}
