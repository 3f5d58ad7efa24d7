package accounts

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// From version 4 on, the entry that ends a Grant also writes it to an outbox, which package revocations copies to nodes
// that a restore does not change. Its keys are the grants themselves, because numbers would repeat in another history.

// OutboxPageLength is the length of each result of ListOutbox but the last.
const OutboxPageLength = 1000

func encodeGrant(grant Grant) *controlpb.RevokedGrant {
	return &controlpb.RevokedGrant{
		Kind: string(grant.Kind), Namespace: grant.Namespace, User: grant.User, Id: grant.ID, StartUnixNano: grant.StartUnixNano, RevokerId: grant.RevokerID,
	}
}

func formatOutboxKey(grant *controlpb.RevokedGrant) string {
	key := fmt.Sprintf("%s%s\x00%d\x00%s\x00%s\x00%d", prefixOutbox, grant.Kind, grant.Namespace, grant.User, grant.Id, grant.StartUnixNano)
	if grant.RevokerId != "" {
		key += "\x00" + grant.RevokerId
	}
	return key
}

func (w *accountWriter) recordRevocation(grant Grant) {
	if encoded := encodeGrant(grant); w.hasOutbox {
		records.Write(w.batch, formatOutboxKey(encoded), encoded)
	}
}

// listOutbox returns the grants whose keys follow that of after.
func (s queryService) listOutbox(ctx context.Context, after *controlpb.RevokedGrant) (*controlpb.RevokedGrantList, error) {
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	list := &controlpb.RevokedGrantList{}
	return list, s.replica.View(func(stored kv.Reader) error {
		list.Grants = records.Scan[controlpb.RevokedGrant](stored, prefixOutbox, formatOutboxKey(after)+"\x00", OutboxPageLength)
		return stored.Err()
	})
}

// ListOutbox returns the page of revoked grants that follows after, which is zero for the first. It needs cluster version 4.
func (c *Client) ListOutbox(ctx context.Context, after Grant) (grants []Grant, err error) {
	var list controlpb.RevokedGrantList
	err = c.control.Router().Call(ctx, clustermap.ControlGroupID, methodListOutbox, encodeGrant(after), &list)
	for _, grant := range list.Grants {
		grants = append(grants, Grant{
			Kind: GrantKind(grant.Kind), Namespace: grant.Namespace, User: grant.User, ID: grant.Id, StartUnixNano: grant.StartUnixNano, RevokerID: grant.RevokerId,
		})
	}
	return grants, err
}

// DeleteFromOutbox removes grants, which have their copies.
func (c *Client) DeleteFromOutbox(ctx context.Context, grants []Grant) error {
	command := &controlpb.Command{UnixMs: c.clock.Now().UnixMilli()}
	for _, grant := range grants {
		command.CopiedGrants = append(command.CopiedGrants, encodeGrant(grant))
	}
	_, err := c.control.Execute(ctx, command)
	return err
}
