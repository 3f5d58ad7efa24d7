package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const commandExpiryClusterVersion = 5

// UpdateMap commits update and events in one Raft entry.
func (c *Client) UpdateMap(ctx context.Context, update *controlpb.MapUpdate, events ...*accounts.AuditEvent) error {
	c.setAuditEvents(update, events)
	return c.router.Call(ctx, control.GroupID, control.MethodUpdateMap, update, nil)
}

func (c *Client) setAuditEvents(update *controlpb.MapUpdate, events []*accounts.AuditEvent) {
	for _, event := range events {
		event.Id, event.UnixMs = []byte(rand.Text()), c.Clock.Now().UnixMilli()
	}
	update.AuditEvents = events
}

// UpdateMapForOperator is UpdateMap for a change that must not undo a later one, however long it is delayed.
// The leader refuses the first attempt with its version, and the requester is checked before the attempt that names it.
func (c *Client) UpdateMapForOperator(ctx context.Context, update *controlpb.MapUpdate, events ...*accounts.AuditEvent) error {
	c.setAuditEvents(update, events)
	for baseVersion, hadUnknownOutcome := uint64(0), false; ; {
		mayBeApplied, err := c.router.CallWithExpiry(ctx, control.GroupID, control.MethodUpdateMap, func(stamp route.Stamp) (rpc.Marshaler, error) {
			update.BaseAdministrationVersion, update.SendUnixNano, update.LifetimeNs = new(baseVersion), stamp.SendUnixNano, stamp.LifetimeNs
			return update, accounts.CheckRequester(ctx)
		}, nil)
		hadUnknownOutcome = hadUnknownOutcome || mayBeApplied
		if refusal, isRefusal := errors.AsType[*rpc.Error](err); !isRefusal || refusal.Code != rpc.StaleBase {
			return hideIndefiniteRefusal(hadUnknownOutcome, err)
		} else if baseVersion, err = strconv.ParseUint(refusal.Hint, 10, 64); err != nil {
			return err
		}
	}
}

// hideIndefiniteRefusal returns err, unless an earlier attempt may be applied: the control group records no refusal.
func hideIndefiniteRefusal(mayBeApplied bool, err error) error {
	if mayBeApplied && err != nil && !rpc.IsUnavailable(err) {
		return route.NewUnknownOutcomeError(err)
	}
	return err
}

// AdvanceGCEpoch increments the GC epoch if it is still baseEpoch, so that concurrent and repeated
// calls begin one epoch, and returns the current one. It fails with code FailedPrecondition
// while GC is suspended.
func (c *Client) AdvanceGCEpoch(ctx context.Context, baseEpoch uint64) (uint64, error) {
	update := &controlpb.MapUpdate_AdvanceGcEpoch{AdvanceGcEpoch: &controlpb.Empty{}}
	if err := c.UpdateMap(ctx, &controlpb.MapUpdate{Update: update, BaseGcEpoch: baseEpoch}); err != nil {
		return 0, err
	}
	current, err := c.Refresh(ctx)
	if err != nil {
		return 0, err
	}
	return current.GCEpoch, nil
}

// sendUserCommand checks command before it sends it, because a leader of an earlier release would ignore its later fields.
func (c *Client) sendUserCommand(ctx context.Context, command *controlpb.Command, receipt *controlpb.Receipt) (mayBeApplied bool, err error) {
	clusterVersion := c.Map().GetClusterVersion()
	if err := control.CheckCommandFields(command, clusterVersion); err != nil {
		return false, err
	}
	return c.router.CallWithExpiry(ctx, control.GroupID, control.MethodExecuteUserCommand, func(stamp route.Stamp) (rpc.Marshaler, error) {
		if clusterVersion >= commandExpiryClusterVersion {
			command.SendUnixNano, command.LifetimeNs = stamp.SendUnixNano, stamp.LifetimeNs
		}
		return command, accounts.CheckRequester(ctx)
	}, receipt)
}

// ClaimGroup returns the current map to the leader of a shard, unless a later forced recovery than that of
// recoveryEpoch has claimed the shard. Replicas that such a recovery left out thus never serve its history.
func (c *Client) ClaimGroup(ctx context.Context, groupID uint32, recoveryEpoch uint64) (*clustermap.Map, error) {
	current, err := c.Refresh(ctx)
	if err == nil && current.GetGroupEpoch(groupID) < recoveryEpoch {
		update := &controlpb.MapUpdate_GroupEpoch{GroupEpoch: &controlpb.GroupEpoch{Group: groupID, RecoveryEpoch: recoveryEpoch}}
		updateContext, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		if err = c.UpdateMap(updateContext, &controlpb.MapUpdate{Update: update}); err == nil {
			current, err = c.Refresh(ctx)
		}
	}
	if err == nil && current.GetGroupEpoch(groupID) != recoveryEpoch {
		return nil, rpc.Errorf(rpc.FailedPrecondition, "group %d has recovery epoch %d, and this replica has %d", groupID, current.GetGroupEpoch(groupID), recoveryEpoch)
	}
	return current, err
}

// RetainGrant adds digest to the RetainedGrants of the map. Repeated calls in one history have the effect of one.
func (c *Client) RetainGrant(ctx context.Context, digest uint64) error {
	err := c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_RetainedGrantDigest{RetainedGrantDigest: digest}})
	if err == nil {
		_, err = c.Refresh(ctx)
	}
	return err
}
