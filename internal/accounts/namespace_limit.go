package accounts

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// MaxNamespacesPerUser is enforced by the control group, because a user's namespaces are spread over all shards.
var MaxNamespacesPerUser = settings.Int("limits.namespaces_per_user", 10_000, "Namespaces that one user may create, apart from the home namespace.")

// ReserveNamespace counts a namespace against the limit of actor, once for each derivedID. It returns the
// preferredID of the first such call, so that every attempt of one request creates the same namespace.
func (c *Client) ReserveNamespace(ctx context.Context, actor Identity, derivedID, preferredID api.NamespaceID) (api.NamespaceID, error) {
	receipt, err := c.executeCommand(ctx, &controlpb.Command{ReserveNamespace: &controlpb.NamespaceReservation{
		User: actor.User, Namespace: uint64(derivedID), IdOffset: uint64(preferredID - derivedID), MaxCount: uint64(MaxNamespacesPerUser.Get(c.runtime.Settings)),
	}})
	return derivedID + api.NamespaceID(receipt.NamespaceIdOffset), err
}

// ReadNamespaceIDOffset returns the number that the first reservation of derivedID adds to it.
func ReadNamespaceIDOffset(batch kv.ReadWriter, derivedID uint64) uint64 {
	return records.ReadCounter(batch, records.FormatNumberKey(prefixNamespace, derivedID))
}

func (w *accountWriter) reserveNamespace(reservation *controlpb.NamespaceReservation) error {
	key, countKey := []byte(records.FormatNumberKey(prefixNamespace, reservation.Namespace)), prefixNamespaceCount+reservation.User
	if _, isReserved := w.batch.Get(key); isReserved {
		return nil
	}
	count := records.ReadCounter(w.batch, countKey)
	if count >= reservation.MaxCount {
		return rpc.Errorf(rpc.FailedPrecondition, "user %q has created %d namespaces, and the cluster setting %s is %d",
			reservation.User, count, MaxNamespacesPerUser.Key, reservation.MaxCount)
	}
	records.WriteCounter(w.batch, string(key), reservation.IdOffset)
	records.WriteCounter(w.batch, countKey, count+1)
	return nil
}
