package accounts

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// ShareLinkRequest is a request for a link, and what it means in the current state.
type ShareLinkRequest struct {
	Namespace api.NamespaceID
	Sent      api.CreateShareLinkRequest
	// RetrySecret is as in CreateDevice.
	RetrySecret string

	File     api.FileState
	Lifetime time.Duration
	// CreatorRoleVersion is that of ShareLink.
	CreatorRoleVersion uint64
	// PasswordHash and UploadLimitBytes are those of ShareLink.
	PasswordHash     []byte
	UploadLimitBytes int64
	// Refusal is set if the current state allows no new link. Only a retry of an applied request then succeeds.
	Refusal error
}

// CreateShareLink creates a link and returns it with its token, which is not stored. The caller has checked actor's role.
func (c *Client) CreateShareLink(ctx context.Context, actor Identity, request ShareLinkRequest) (*ShareLink, string, error) {
	if request.Refusal != nil && request.RetrySecret == "" {
		return nil, "", request.Refusal
	}
	namespace, sent := request.Namespace.String(), request.Sent
	inputs, options := []string{"link request", namespace, sent.Path, sent.FileID.String(), fmt.Sprint(sent.LifetimeSeconds)}, ""
	if sent.HasOptions() {
		options = fmt.Sprintf(" label=%q password=%t upload_limit_bytes=%d", sent.Label, sent.Password != "", request.UploadLimitBytes)
		inputs = append(inputs, options, sent.Password)
	}
	secret, salt := c.deriveSecret(request.RetrySecret, inputs...), rand.Text()
	deriveToken := func(salt string) string { return namespace + "-" + c.applySalt(secret, salt) }
	tokenHash := sha256.Sum256([]byte(deriveToken(salt)))
	link := &ShareLink{
		Namespace: uint64(request.Namespace), Id: formatHashID(tokenHash), User: actor.User, LifetimeMs: request.Lifetime.Milliseconds(),
		Label: sent.Label, PasswordHash: request.PasswordHash, UploadLimitBytes: request.UploadLimitBytes,
	}
	link.TokenHash = bindTokenHash(tokenHash, link)
	if request.Refusal == nil { // The control group refuses a link without a file, after it has looked for a receipt.
		link.FileId, link.Path, link.CreatorRoleVersion = uint64(request.File.FileID), request.File.Path, request.CreatorRoleVersion
	}
	receipt, err := c.executeCommand(ctx, &controlpb.Command{
		RequestId: c.deriveSecret(request.RetrySecret, "create link", namespace), RequestDigest: computeSecretID(deriveToken("")), Salt: salt,
		CreateShareLink: link, AuditEvent: actor.NewEvent("link.create", namespace+":"+link.Path, fmt.Sprintf("id=%s lifetime=%s%s", link.Id, request.Lifetime, options)),
	})
	if api.GetCode(err) == api.CodeIdempotencyKeyReused && !sent.HasOptions() { // Version 1 derived the secret from the file.
		secret = c.deriveSecret(request.RetrySecret, "share link", namespace, request.File.FileID.String(), request.Lifetime.String())
		if receipt.RequestDigest == computeSecretID(deriveToken("")) {
			err = nil
		}
	}
	if err != nil {
		if request.Refusal != nil && rpc.GetCode(err) == rpc.NotFound {
			err = request.Refusal
		}
		return nil, "", err
	}
	token := deriveToken(receipt.Salt)
	link.Id, link.TokenHash, link.CreatedUnixMs = computeSecretID(token), nil, receipt.UnixMs
	if isRetry := receipt.Salt != salt; !isRetry {
		return link, token, nil
	}
	original := receipt.ShareLink
	if original == nil { // The receipt is older than version 3.
		var stored []*ShareLink
		if stored, err = c.queryShareLinks(ctx, &ShareLink{Namespace: link.Namespace, Id: link.Id}); len(stored) == 0 {
			link.Path = cmp.Or(link.Path, sent.Path)
			return link, token, err
		}
		original = stored[0]
	}
	link.FileId, link.Path, link.LifetimeMs = original.FileId, original.Path, original.LifetimeMs
	return link, token, nil
}
