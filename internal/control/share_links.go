package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
	"github.com/tessera-drive/tessera/internal/rpc"
)

// ErrInvalidShareLink is returned by FindShareLink.
var ErrInvalidShareLink = api.NewProblem(api.CodeNotFound, "the link is unknown, expired or revoked, or its file was deleted")

// CreateShareLink creates a link to file and returns it with its token, which is not stored.
// The caller has checked actor's role. See CreateDevice for retrySecret.
func (c *Client) CreateShareLink(
	ctx context.Context, actor Identity, namespace api.NamespaceID, file api.FileState, lifetime time.Duration, retrySecret string,
) (*ShareLink, string, error) {
	token := namespace.String() + "-" + c.deriveSecret(retrySecret, "share link", namespace.String(), file.FileID.String(), lifetime.String())
	tokenHash := sha256.Sum256([]byte(token))
	link := &ShareLink{
		Namespace: uint64(namespace), Id: formatHashID(tokenHash), TokenHash: tokenHash[:], User: actor.User,
		FileId: uint64(file.FileID), Path: file.Path, LifetimeMs: lifetime.Milliseconds(),
	}
	receipt, err := c.executeCommand(ctx, &controlpb.Command{
		RequestId: c.deriveSecret(retrySecret, "create link", namespace.String()), RequestDigest: link.Id, CreateShareLink: link,
		AuditEvent: actor.NewEvent("link.create", namespace.String()+":"+file.Path, fmt.Sprintf("id=%s lifetime=%s", link.Id, lifetime)),
	})
	link.CreatedUnixMs = receipt.UnixMs
	return link, token, err
}

// RevokeShareLink deletes a link. Unless actor owns namespace, it must be the link's creator.
func (c *Client) RevokeShareLink(ctx context.Context, actor Identity, namespace api.Namespace, linkID, idempotencyKey string) error {
	link := &ShareLink{Namespace: uint64(namespace.ID), Id: linkID}
	if namespace.Role != api.RoleOwner {
		link.User = actor.User
	}
	_, err := c.executeCommand(ctx, &controlpb.Command{
		RequestId:       c.deriveSecret(idempotencyKey, "revoke link", actor.DeviceID, namespace.ID.String()),
		RequestDigest:   linkID,
		RevokeShareLink: link, AuditEvent: actor.NewEvent("link.revoke", namespace.ID.String(), "id="+linkID),
	})
	return err
}

// ListShareLinks returns the unexpired links of namespace, oldest first.
func (c *Client) ListShareLinks(ctx context.Context, namespace api.NamespaceID) ([]*ShareLink, error) {
	links, err := c.queryShareLinks(ctx, &ShareLink{Namespace: uint64(namespace)})
	slices.SortStableFunc(links, func(x, y *ShareLink) int { return cmp.Compare(x.CreatedUnixMs, y.CreatedUnixMs) })
	return links, err
}

// FindShareLink returns the unexpired link that has token. Links are not cached: the read is
// linearizable, so a revocation applies to the next request on every gateway.
func (c *Client) FindShareLink(ctx context.Context, token string) (*ShareLink, error) {
	namespaceText, _, _ := strings.Cut(token, "-")
	namespace, err := api.ParseNamespaceID(namespaceText)
	if err != nil {
		return nil, ErrInvalidShareLink
	}
	tokenHash := sha256.Sum256([]byte(token))
	links, err := c.queryShareLinks(ctx, &ShareLink{Namespace: uint64(namespace), Id: formatHashID(tokenHash)})
	if err != nil {
		return nil, err
	}
	if len(links) == 0 || !bytes.Equal(links[0].TokenHash, tokenHash[:]) {
		return nil, ErrInvalidShareLink
	}
	return links[0], nil
}

func (c *Client) queryShareLinks(ctx context.Context, query *ShareLink) ([]*ShareLink, error) {
	var list controlpb.ShareLinkList
	err := c.router.Call(ctx, GroupID, methodListShareLinks, query, &list)
	return slices.DeleteFunc(list.Links, func(link *ShareLink) bool { return isShareLinkExpired(link, time.Now().UnixMilli()) }), err
}

// listShareLinks returns the links of query.Namespace, or only the one with a non-empty query.Id.
func (s *Service) listShareLinks(ctx context.Context, query *ShareLink) (*controlpb.ShareLinkList, error) {
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	list := &controlpb.ShareLinkList{}
	return list, s.replica.View(func(stored kv.Reader) error {
		list.Links = scanShareLinks(stored, query)
		return stored.Err()
	})
}

// createShareLink also deletes the expired links of the namespace.
func (w *accountWriter) createShareLink(link *ShareLink) error {
	linkCount := 0
	for _, existing := range scanShareLinks(w.batch, &ShareLink{Namespace: link.Namespace}) {
		if isShareLinkExpired(existing, link.CreatedUnixMs) {
			w.batch.Delete([]byte(formatShareLinkKey(existing)))
		} else {
			linkCount++
		}
	}
	if linkCount >= api.MaxShareLinksPerNamespace {
		return rpc.Errorf(rpc.FailedPrecondition, "namespace %s has the maximum of %d share links; revoke one first",
			api.NamespaceID(link.Namespace), api.MaxShareLinksPerNamespace)
	}
	writeRecord(w.batch, formatShareLinkKey(link), link)
	return nil
}

func (w *accountWriter) revokeShareLink(request *ShareLink) error {
	link := readRecord[ShareLink](w.batch, formatShareLinkKey(request))
	if link == nil {
		return rpc.Errorf(rpc.NotFound, "namespace %s has no link with ID %q", api.NamespaceID(request.Namespace), request.Id)
	}
	if request.User != "" && request.User != link.User {
		return rpc.Errorf(rpc.PermissionDenied, "link %s can be revoked only by its creator %q or an owner", link.Id, link.User)
	}
	w.batch.Delete([]byte(formatShareLinkKey(link)))
	return nil
}

func isShareLinkExpired(link *ShareLink, nowUnixMs int64) bool {
	return nowUnixMs >= link.CreatedUnixMs+link.LifetimeMs
}

func formatShareLinkKey(link *ShareLink) string {
	return formatNumberKey(prefixShareLink, link.Namespace) + link.Id
}

func scanShareLinks(stored kv.Reader, query *ShareLink) []*ShareLink {
	prefix := formatShareLinkKey(query)
	return scanRecords[ShareLink](stored, prefix, prefix, noLimit)
}
