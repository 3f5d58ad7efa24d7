package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// Revocation is a removal, a lowered role or a purge.
type Revocation = journalpb.Revocation

// ReplayGate returns nil once the revocations of earlier histories are in effect in baseShard and the shards
// that descend from it, in the history with historyID.
type ReplayGate func(ctx context.Context, baseShard int, historyID string) error

// WithReplayGate returns a client whose requests for namespaces wait for gate.
func (c *Client) WithReplayGate(gate ReplayGate) *Client {
	gated := *c
	gated.waitForReplay, gated.membershipBatcher = gate, new(membershipBatcher)
	return &gated
}

func (c *Client) passReplayGate(ctx context.Context, shard int, historyID string) error {
	if c.waitForReplay == nil {
		return nil
	}
	return c.waitForReplay(ctx, c.GetRoutes().FindBase(shard), historyID)
}

// callWhenServing is callInHistory that also waits for the replay gate and for pending purges.
func (c *Client) callWhenServing(ctx context.Context, shard int, requiredID string, call func(historyID string) error) error {
	return c.callInHistory(ctx, requiredID, func(historyID string) error {
		if err := c.passReplayGate(ctx, shard, historyID); err != nil {
			return err
		}
		return c.callAfterPurges(ctx, shard, func() error { return call(historyID) })
	})
}

// GetRoleVersions is GetNamespace that also returns the role versions of user, who need not be a member.
// They are 0 until the first change of that role in cluster version 4.
func (c *Client) GetRoleVersions(ctx context.Context, scope Scope, user string) (api.Namespace, *journalpb.RoleVersions, error) {
	query := &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE, Member: user}
	answer, err := c.queryNamespace(ctx, scope, query)
	namespace, err := getOnlyElement(decodeNamespaces(answer, query.HistoryId), err)
	return namespace, answer.GetRoleVersions(), err
}

// assignRole executes a SetMember with a role. However long it is delayed, it takes effect only if no other change of
// that user's role is accepted meanwhile. It is not repeated here, because its sender may have given up and removed the user.
func (c *Client) assignRole(ctx context.Context, scope Scope, command *journalpb.Command) (*journalpb.Result, error) {
	member := command.GetSetMember()
	if c.GetClusterVersion() >= 4 {
		// The command of a caller who is no member is refused, or returns its recorded result.
		_, versions, err := c.GetRoleVersions(ctx, scope, member.User)
		if err != nil && api.GetCode(err) != api.CodeNamespaceNotFound {
			return nil, err
		}
		member.BaseRoleVersion = new(versions.GetVersion())
	}
	result, err := c.executeInNamespace(ctx, command)
	if api.GetCode(err) == journal.CodeStaleRole {
		err = api.NewProblem(api.CodeUnavailable, "the role of user %q was changed during the request; repeat it", member.User)
	}
	return result, err
}

// ReplayRevocation repeats a lowered role or a purge of an earlier history, unless it is in effect. It gives
// api.CodeInvalidState for the only owner, and for a file with later revisions. After any other error, call it again.
func (c *Client) ReplayRevocation(ctx context.Context, namespace api.NamespaceID, revocation *Revocation) error {
	if len(revocation.PurgedVersions) > 0 {
		return c.replaySupersededPurge(ctx, namespace, revocation)
	}
	query := &journalpb.Query{Type: journalpb.Query_PLAN_REPLAY, Revocation: revocation}
	answer, err := c.queryNamespace(ctx, Scope{Namespace: namespace}, query)
	if err != nil || answer.ReplayCommand == nil {
		return err
	}
	command := answer.ReplayCommand
	command.HistoryId, command.IdempotencyId = query.HistoryId, Scope{Namespace: namespace}.newCommand("").IdempotencyId
	_, err = c.executeInNamespace(ctx, command)
	if problem, isRefused := errors.AsType[*api.Problem](err); isRefused {
		return fmt.Errorf("the namespace changed during the replay: %s", problem.Detail)
	}
	if err != nil || command.GetPurge() == nil {
		return err
	}
	return c.FinishNamespacePurges(ctx, namespace)
}
