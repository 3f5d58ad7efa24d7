package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/offices"
	"github.com/tessera-drive/tessera/internal/officecache/grant"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET /v1/cache/verifier", access: accessPublic, isUnlimited: true, handle: bindHandler(fileEndpoints.getCacheVerifier)})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks/grant", handle: bindHandler(fileEndpoints.grantBlocks)})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks/encrypted", access: accessGrant, handle: bindHandler(fileEndpoints.fetchEncryptedBlocks)})
}

// cachedIssuer is valid while the cluster has secret. A restore can replace that.
type cachedIssuer struct {
	secret clustermap.Secret
	issuer *grant.Issuer
}

func (h *Handler) checkCacheVersion() error {
	return api.CheckClusterVersion(h.control.Map().GetClusterVersion(), api.CacheClusterVersion, "an office cache")
}

func (h *Handler) getGrantIssuer() (*grant.Issuer, error) {
	secret, cached := h.control.Map().Secret, h.grantIssuer.Load()
	if cached == nil || !bytes.Equal(cached.secret, secret) {
		cached = &cachedIssuer{secret: secret, issuer: grant.NewIssuer(secret)}
		h.grantIssuer.Store(cached)
	}
	return cached.issuer, h.checkCacheVersion()
}

// findCacheURL returns the office cache of the caller, or "".
func (c *call) findCacheURL() string {
	table := offices.Caches.Get(c.handler.runtime.Settings)
	if len(table) == 0 || c.handler.checkCacheVersion() != nil {
		return ""
	}
	return table.FindCacheURL(c.request)
}

// announceCache names the office cache in a response to a device. A channel has it in the response to its upgrade.
func (c *call) announceCache() {
	if _, isOnChannel := c.writer.(*channel.Stream); !isOnChannel && c.access == accessDevice {
		if cacheURL := c.findCacheURL(); cacheURL != "" {
			c.writer.Header().Set(api.HeaderCacheURL, cacheURL)
		}
	}
}

func (h fileEndpoints) getCacheVerifier(_ context.Context, call *call) error {
	issuer, err := h.getGrantIssuer()
	return call.writeResult(api.CacheVerifier{PublicKey: issuer.GetPublicKey(), Time: h.control.Clock.Now().UTC()}, err)
}

func (h fileEndpoints) grantBlocks(ctx context.Context, call *call) error {
	issuer, err := h.getGrantIssuer()
	if err != nil {
		return err
	}
	_, deviceToken, hasToken := strings.Cut(call.request.Header.Get("Authorization"), " ")
	if !hasToken {
		return errNoCredential
	}
	var input api.CacheGrantRequest
	if err := call.readJSON(&input); err != nil {
		return err
	}
	request := grant.Request{
		Purpose: grant.PurposeRead, Namespace: call.scope.Namespace, DeviceTokenHash: block.Sum([]byte(strings.TrimSpace(deviceToken))),
		AuthorizationTime: h.control.Clock.Now().Add(-time.Since(call.accessCheckTime)),
	}
	for _, claim := range input.Blocks {
		if err := files.ValidateRef(claim.Ref); err != nil {
			return err
		}
		request.Blocks = append(request.Blocks, claim.Ref)
	}
	if len(request.Blocks) == 0 {
		return api.NewProblem(api.CodeInvalidRequest, "blocks is empty, expected at least one block")
	}
	if err := files.CheckBatchLimits(len(request.Blocks), request.Blocks.Size()); err != nil {
		return err
	}
	if input.IsFill {
		request.Purpose, err = grant.PurposeFill, h.checkUploads(ctx, call, input.Blocks)
	} else {
		err = h.files.CheckBlocksAreReferenced(ctx, call.scope, request.Blocks)
	}
	if err != nil {
		return err
	}
	granted := issuer.IssueGrant(request)
	granted.CacheURL = call.findCacheURL()
	return call.writeJSON(http.StatusOK, granted)
}

// checkUploads fails unless the caller is an editor who has sent the bytes of every block.
func (h fileEndpoints) checkUploads(ctx context.Context, call *call, claims []api.BlockClaim) error {
	signer := h.control.Map().Secret.NewUploadTokenSigner(call.identity.User)
	for _, claim := range claims {
		if !signer.IsValid(claim) {
			return api.NewProblem(api.CodeForbidden, "block %s has no upload token of user %q", claim.Hash, call.identity.User)
		}
	}
	return h.files.RequireEditor(ctx, call.scope)
}

// verifyGrant returns the claims of the read grant that the request has in place of a device token.
func (c *call) verifyGrant() (*grant.Issuer, grant.Claims, error) {
	issuer, err := c.handler.getGrantIssuer()
	if err != nil {
		return nil, grant.Claims{}, err
	}
	claims, err := grant.Verify(issuer.GetPublicKey(), grant.TrimPrefetch(grant.GetToken(c.request)), grant.PurposeRead)
	if err == nil && c.handler.control.Clock.Now().Sub(claims.GetExpiry()) > api.CachePrefetchLifetime+time.Since(c.startTime) {
		err = grant.ErrExpired
	}
	return issuer, claims, err
}

// authenticateGrant returns the current identity of the grant's device.
func (c *call) authenticateGrant(ctx context.Context) (accounts.Identity, error) {
	issuer, claims, err := c.verifyGrant()
	if err != nil {
		return accounts.Identity{}, err
	}
	identity, err := convertAuthentication(c.handler.accounts.AuthenticateHash(ctx, issuer.DecryptDevice(claims)))
	if identity.IsReplayPending {
		return accounts.Identity{}, accounts.ErrReplayPending
	}
	return identity, err
}

// readEncryptedBlockQuery returns the blocks that the request selects from its grant.
func (c *call) readEncryptedBlockQuery() (issuer *grant.Issuer, refs block.List, err error) {
	issuer, claims, err := c.verifyGrant()
	if err != nil {
		return nil, nil, err
	}
	if claims.Namespace != c.scope.Namespace {
		return nil, nil, api.NewProblem(api.CodeForbidden, "the grant is for namespace %s, not %s", claims.Namespace, c.scope.Namespace)
	}
	var query api.EncryptedBlockQuery
	if err := c.readJSON(&query); err != nil {
		return nil, nil, err
	}
	granted, err := issuer.DecryptBlocks(grant.GetToken(c.request), claims, query.Blocks)
	if err != nil {
		return nil, nil, err
	}
	if len(query.Indexes) == 0 {
		return nil, nil, api.NewProblem(api.CodeInvalidRequest, "indexes is empty, expected at least one index")
	}
	for _, index := range query.Indexes {
		if index < 0 || index >= len(granted) {
			return nil, nil, api.NewProblem(api.CodeInvalidRequest, "index is %d, expected 0 to %d", index, len(granted)-1)
		}
		refs = append(refs, granted[index])
	}
	return issuer, refs, files.CheckBatchLimits(len(refs), refs.Size())
}

func (h fileEndpoints) fetchEncryptedBlocks(ctx context.Context, call *call) error {
	issuer, refs, err := call.readEncryptedBlockQuery()
	if err != nil {
		return err
	}
	return h.serveBlocks(ctx, call, refs, func(ref block.Ref, data []byte) error {
		if !call.hasResponded {
			call.hasResponded = true
			call.writer.Header().Set("Content-Type", api.MediaTypeEncryptedBlocks)
			call.writer.Header().Set("Content-Length", strconv.FormatInt(refs.Size(), 10))
		}
		return writeEncryptedBlock(issuer.DeriveBlockKey(call.scope.Namespace, ref), data, call.writeContent)
	})
}

// writeEncryptedBlock passes the ciphertext of data to write. It recycles that buffer only after a success: a failed
// write of HTTP/2 can return while its connection still reads the buffer, and would send the next user's plaintext.
func writeEncryptedBlock(key [api.CacheKeySize]byte, data []byte, write func([]byte) error) error {
	encrypted := bufferpool.Get(len(data))
	api.ApplyCacheCipher(key, encrypted, data)
	err := write(encrypted)
	if err == nil {
		bufferpool.Put(encrypted)
	}
	return err
}
