package gateway

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
)

const (
	// accessCheckInterval is the period at which a transfer in progress is authorized again. A client
	// can otherwise prolong a request without limit, and so read or commit long after a revocation.
	accessCheckInterval = 2 * time.Second
	// accessCheckTimeout bounds the delay of a download while its shard or the control group is unavailable.
	accessCheckTimeout = time.Second
)

// authorize returns the caller's identity if it has the credential that the endpoint requires.
func (c *call) authorize(ctx context.Context) (identity control.Identity, err error) {
	if c.access == accessPublic {
		return identity, nil
	}
	// Administrative endpoints stay available, because an operator recovers the control group through them.
	if c.access == accessDevice && c.gateway.areAccountsExpired() {
		return identity, errAccountsExpired
	}
	identity, err = c.gateway.authenticate(ctx, c.request)
	if err == nil && c.access == accessAdministrator && !identity.IsAdministrator {
		err = api.NewProblem(api.CodeForbidden, "user %q is not an administrator", identity.User)
	}
	return identity, err
}

// reauthorizeUpload checks only the credential, because the shard checks the role when it applies the change.
func (c *call) reauthorizeUpload() error {
	if time.Since(c.accessCheckTime) < accessCheckInterval {
		return nil
	}
	_, err := c.authorize(c.request.Context())
	c.accessCheckTime = time.Now()
	return err
}

// reauthorizeDownload checks the credential and the membership, or the share link. A download
// continues if the shard or the control group does not answer.
func (c *call) reauthorizeDownload(ctx context.Context) error {
	if time.Since(c.accessCheckTime) < accessCheckInterval {
		return nil
	}
	_, err := c.authorize(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	if c.access == accessPublic {
		_, _, err = c.gateway.authorizeShareLink(ctx, c)
	} else {
		_, err = c.gateway.shards.GetNamespace(ctx, c.scope)
	}
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodeNamespaceNotFound {
		return err
	}
	c.accessCheckTime = time.Now()
	return nil
}
