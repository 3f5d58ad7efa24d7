package accounts

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// ErrInvalidShareLink is returned by FindShareLink.
var ErrInvalidShareLink = api.NewProblem(api.CodeNotFound, "the link is unknown, expired or revoked, or its file was deleted")

// followerReadDelay is how long a query for links waits for the leader before it also asks the followers.
const followerReadDelay = 500 * time.Millisecond

var dailyShareLinkLimit = dailyLimit{"share links", 10_000}

// RevokeShareLinksOfUser deletes the links that user has created in namespace, and returns them. The caller has checked actor's role.
func (c *Client) RevokeShareLinksOfUser(ctx context.Context, actor Identity, namespace api.NamespaceID, user string) ([]*ShareLink, error) {
	links, err := c.ListShareLinks(ctx, namespace)
	if links = slices.DeleteFunc(links, func(link *ShareLink) bool { return link.User != user }); err != nil || len(links) == 0 {
		return nil, err
	}
	_, err = c.executeCommand(ctx, &controlpb.Command{
		RevokeShareLinksOfUser: &ShareLink{Namespace: uint64(namespace), User: user},
		AuditEvent:             actor.NewEvent("link.revoke", namespace.String(), "earlier links of "+user),
	})
	return links, err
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
	if len(links) == 0 || !bytes.Equal(links[0].TokenHash, bindTokenHash(tokenHash, links[0])) {
		return nil, ErrInvalidShareLink
	}
	// The creator's access may depend on the cached groups, and a visitor's request does not wait for the account lease.
	if groupIDs, _ := c.GetUserGroups(links[0].User); len(groupIDs) > 0 {
		if _, err := c.control.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return links[0], nil
}

func (c *Client) queryShareLinks(ctx context.Context, query *ShareLink) ([]*ShareLink, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// In a partial partition, a follower may reach the leader although this node does not.
	var followerList atomic.Pointer[controlpb.ShareLinkList]
	hedge := time.AfterFunc(followerReadDelay, func() {
		for _, address := range c.control.ListGroupAddresses(clustermap.ControlGroupID) {
			go func() {
				if list := new(controlpb.ShareLinkList); c.pool.Call(ctx, address, methodListShareLinks, query, list) == nil {
					followerList.Store(list)
					cancel()
				}
			}()
		}
	})
	defer hedge.Stop()
	list := new(controlpb.ShareLinkList)
	err := c.control.Router().Call(ctx, clustermap.ControlGroupID, methodListShareLinks, query, list)
	if answered := followerList.Load(); answered != nil {
		list, err = answered, nil
	}
	if list.HistoryId != "" && !c.cache.isReplayed(list.HistoryId) {
		return nil, ErrReplayPending
	}
	return slices.DeleteFunc(list.Links, func(link *ShareLink) bool { return isShareLinkExpired(link, c.clock.Now().UnixMilli()) }), err
}

// listShareLinks returns the links of query.Namespace, or only the one with a non-empty query.Id.
// The links of a disabled user are listed, but not found by ID.
func (s queryService) listShareLinks(ctx context.Context, query *ShareLink) (*controlpb.ShareLinkList, error) {
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	list := &controlpb.ShareLinkList{HistoryId: s.getHistoryID()}
	return list, s.replica.View(func(stored kv.Reader) error {
		list.Links = slices.DeleteFunc(scanShareLinks(stored, query), func(link *ShareLink) bool {
			creator := records.Read[User](stored, prefixUser+link.User)
			return creator.GetEnabledAt() > link.AccountVersion || query.Id != "" && creator.GetIsDisabled()
		})
		return stored.Err()
	})
}

// createShareLink also deletes the links of the namespace that can never work again.
func (w *accountWriter) createShareLink(link *ShareLink, creatorID string) error {
	if !w.isVersion1 && link.FileId == 0 {
		return rpc.Errorf(rpc.NotFound, "the link has no file_id")
	}
	linkCount := 0
	for _, existing := range scanShareLinks(w.batch, &ShareLink{Namespace: link.Namespace}) {
		if isShareLinkExpired(existing, link.CreatedUnixMs) || records.Read[User](w.batch, prefixUser+existing.User).GetEnabledAt() > existing.AccountVersion {
			w.batch.Delete([]byte(formatShareLinkKey(existing)))
		} else {
			linkCount++
		}
	}
	if linkCount >= api.MaxShareLinksPerNamespace {
		return rpc.Errorf(rpc.FailedPrecondition, "namespace %s has the maximum of %d share links; revoke one first",
			api.NamespaceID(link.Namespace), api.MaxShareLinksPerNamespace)
	}
	if err := w.countDailyUse(dailyShareLinkLimit, link.User); err != nil {
		return err
	}
	if !w.isVersion1 {
		link.AccountVersion = w.version
		w.recordOrigins(link.User, formatShareLinkKey(link), creatorID)
		ScheduleDeletion(w.batch, formatOriginKey(link.User, formatShareLinkKey(link)), link.CreatedUnixMs+link.LifetimeMs)
	}
	records.Write(w.batch, formatShareLinkKey(link), link)
	return nil
}

func (w *accountWriter) revokeShareLinksOfUser(request *ShareLink) {
	for _, link := range scanShareLinks(w.batch, &ShareLink{Namespace: request.Namespace}) {
		if link.User == request.User {
			w.deleteShareLink(link)
		}
	}
}

func (w *accountWriter) revokeShareLink(request *ShareLink) error {
	link := records.Read[ShareLink](w.batch, formatShareLinkKey(request))
	if link == nil {
		return rpc.Errorf(rpc.NotFound, "namespace %s has no link with ID %q", api.NamespaceID(request.Namespace), request.Id)
	}
	if request.User != "" && request.User != link.User {
		return rpc.Errorf(rpc.PermissionDenied, "link %s can be revoked only by its creator %q or an owner", link.Id, link.User)
	}
	w.deleteShareLink(link)
	return nil
}

// deleteShareLink revokes a link that could still work.
func (w *accountWriter) deleteShareLink(link *ShareLink) {
	w.batch.Delete([]byte(formatShareLinkKey(link)))
	w.recordRevocation(Grant{Kind: GrantLink, Namespace: link.Namespace, ID: link.Id})
}

func isShareLinkExpired(link *ShareLink, nowUnixMs int64) bool {
	return nowUnixMs >= link.CreatedUnixMs+link.LifetimeMs
}

func formatShareLinkKey(link *ShareLink) string {
	return records.FormatNumberKey(prefixShareLink, link.Namespace) + link.Id
}

func scanShareLinks(stored kv.Reader, query *ShareLink) []*ShareLink {
	prefix := formatShareLinkKey(query)
	return records.Scan[ShareLink](stored, prefix, prefix, records.NoLimit)
}
