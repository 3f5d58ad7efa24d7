package shard

import (
	"context"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// CreateNamespace creates scope.Namespace with scope.User as its owner. It also
// succeeds if that user owns the namespace already and name is equal; any other
// existing namespace gives api.CodeAlreadyExists.
func (c *Client) CreateNamespace(ctx context.Context, scope Scope, name string) (api.Namespace, error) {
	return c.CreateNamespaceOnce(ctx, scope, "", name)
}

// CreateNamespaceOnce is CreateNamespace that repeats its result for a non-empty idempotencyKey, whoever owns the namespace by then.
func (c *Client) CreateNamespaceOnce(ctx context.Context, scope Scope, idempotencyKey, name string) (api.Namespace, error) {
	command := &journalpb.Command{Namespace: uint64(scope.Namespace), User: scope.User}
	if idempotencyKey != "" {
		// A header has no NUL, so the key stays unused for requests within the namespace.
		command = scope.newCommand("create\x00" + idempotencyKey)
		command.RequestDigest = computeRequestDigest([]byte(name))
	}
	command.Action = &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: name}}
	result, err := c.executeInNamespace(ctx, command)
	if err != nil {
		return api.Namespace{}, err
	}
	return api.Namespace{ID: scope.Namespace, Name: name, Role: api.RoleOwner, Seq: api.Seq(result.Seq), HistoryID: command.HistoryId}, nil
}

// SelectAvailableID returns the first namespace ID, counting up from that of scope, whose shard
// has a quorum. If no shard has one, it returns the ID of scope.
func (c *Client) SelectAvailableID(ctx context.Context, scope Scope) api.NamespaceID {
	candidate := scope
	for range c.GetRoutes().BaseCount {
		quorumContext, cancel := context.WithTimeout(ctx, QuorumWaitTimeout)
		_, err := c.GetHead(quorumContext, candidate)
		cancel()
		if err == nil || api.GetCode(err) == api.CodeNamespaceNotFound {
			return candidate.Namespace
		}
		candidate.Namespace++
	}
	return scope.Namespace
}

// GetNamespace returns the name, the end of the journal and the caller's role.
func (c *Client) GetNamespace(ctx context.Context, scope Scope) (api.Namespace, error) {
	query := &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE}
	answer, err := c.queryNamespace(ctx, scope, query)
	return getOnlyElement(decodeNamespaces(answer, query.HistoryId), err)
}

// Head describes the end of a journal.
type Head struct {
	Seq uint64
	// LastPurgeSeq is 0 if no file was ever purged.
	LastPurgeSeq uint64
	// Role is that of the caller.
	Role       api.Role
	IsArchived bool
	// FeedPosition is the FeedBatch.Position of the last events that the read observed.
	FeedPosition uint64
	// Shard answered the read. FeedPosition belongs to its feed.
	Shard int
}

// GetHead returns the end of the journal.
func (c *Client) GetHead(ctx context.Context, scope Scope) (Head, error) {
	answer, owner, err := c.queryOwner(ctx, scope, &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE})
	var role api.Role
	var isArchived bool
	if memberships := answer.GetMemberships(); len(memberships) > 0 {
		role, isArchived = api.Role(memberships[0].Role), memberships[0].IsArchived
	}
	return Head{Seq: answer.GetSeq(), LastPurgeSeq: answer.GetLastPurgeSeq(), Role: role, IsArchived: isArchived, FeedPosition: answer.GetFeedPosition(), Shard: owner}, err
}

func decodeNamespaces(answer *journalpb.Answer, historyID string) []api.Namespace {
	return convertAll(answer.GetMemberships(), func(membership *journalpb.Membership) api.Namespace {
		namespace := api.Namespace{
			ID:         api.NamespaceID(membership.Namespace),
			Name:       membership.NamespaceName,
			Role:       api.Role(membership.Role),
			Seq:        api.Seq(membership.Seq),
			HistoryID:  historyID,
			IsCreator:  membership.Join.GetIsCreator(),
			IsArchived: membership.IsArchived,
		}
		if membership.RenameUnixNano != 0 {
			namespace.RenamedAt = time.Unix(0, membership.RenameUnixNano).UTC()
		}
		if joinTime := membership.Join.GetTimeUnixNano(); joinTime != 0 {
			namespace.JoinedAt = time.Unix(0, joinTime).UTC()
		}
		if commitTime := membership.Join.GetFirstCommitUnixNano(); commitTime != 0 {
			namespace.FirstCommitAt = time.Unix(0, commitTime).UTC()
		}
		return namespace
	})
}

// RemoveMember ends the membership of user, if any. An owner may remove anyone
// but the last owner, and other members may remove themselves.
func (c *Client) RemoveMember(ctx context.Context, scope Scope, user string) error {
	_, err := c.removeMember(ctx, scope, &journalpb.SetMember{User: user})
	return err
}

// RemoveCurrentMember is RemoveMember that adds an audit record only if user is a member.
// Before cluster version 4, which writes it to the outbox instead, it returns what FindJoinTime gave before the removal.
func (c *Client) RemoveCurrentMember(ctx context.Context, scope Scope, user string) (joinUnixNano int64, wasMember bool, err error) {
	result, err := c.removeMember(ctx, scope, &journalpb.SetMember{User: user, OmitsRedundantAudit: true, ReportsRemovedJoin: true})
	return result.GetRemovedJoin().GetTimeUnixNano(), result.GetRemovedJoin() != nil, err
}

// RepeatMemberRemoval removes scope.User, as an earlier history did. The audit event names no author.
func (c *Client) RepeatMemberRemoval(ctx context.Context, scope Scope) error {
	_, err := c.removeMember(ctx, scope, &journalpb.SetMember{User: scope.User, OmitsRedundantAudit: true, IsRepeated: true})
	return err
}

func (c *Client) removeMember(ctx context.Context, scope Scope, member *journalpb.SetMember) (*journalpb.Result, error) {
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest = computeRequestDigest([]byte("member::" + member.User))
	command.Action = &journalpb.Command_SetMember{SetMember: member}
	return c.executeInNamespace(ctx, command)
}

// AcquireLock locks the file at path. If the caller holds the lock already, it returns that lock.
func (c *Client) AcquireLock(ctx context.Context, scope Scope, path string) (api.Lock, error) {
	return c.AcquireExpectedLock(ctx, scope, path, 0)
}

// AcquireExpectedLock is AcquireLock that conflicts unless fileID is 0 or the ID of the file at path.
func (c *Client) AcquireExpectedLock(ctx context.Context, scope Scope, path string, fileID api.FileID) (api.Lock, error) {
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest = computeRequestDigest([]byte("lock:" + path + formatLockCondition(api.Lock{FileID: fileID})))
	command.Action = &journalpb.Command_AcquireLock{AcquireLock: &journalpb.AcquireLock{Path: path, FileId: uint64(fileID)}}
	result, err := c.executeInNamespace(ctx, command)
	if err != nil {
		return api.Lock{}, err
	}
	return result.Lock.ToAPI(), nil
}

// ReleaseLock unlocks the file at path and returns the released lock, or nil if
// there was none. With isForced, an owner breaks another user's lock.
func (c *Client) ReleaseLock(ctx context.Context, scope Scope, path string, isForced bool) (*api.Lock, error) {
	return c.ReleaseExpectedLock(ctx, scope, path, isForced, api.Lock{})
}

// formatLockCondition returns the suffix of a request digest, which is empty without a condition.
func formatLockCondition(expected api.Lock) string {
	if expected == (api.Lock{}) {
		return ""
	}
	return "\x00" + strconv.FormatUint(uint64(expected.FileID), 10) + ":" + expected.Time.UTC().String() + ":" + expected.User
}

// ReleaseExpectedLock is ReleaseLock that conflicts unless the lock has the FileID, User and Time that are set in expected.
func (c *Client) ReleaseExpectedLock(ctx context.Context, scope Scope, path string, isForced bool, expected api.Lock) (*api.Lock, error) {
	condition := &journalpb.Lock{FileId: uint64(expected.FileID), User: expected.User}
	if !expected.Time.IsZero() {
		condition.TimeUnixNano = clampToUnixNano(expected.Time)
	}
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest = computeRequestDigest([]byte("unlock:" + strconv.FormatBool(isForced) + ":" + path + formatLockCondition(expected)))
	command.Action = &journalpb.Command_ReleaseLock{ReleaseLock: &journalpb.ReleaseLock{Path: path, IsForced: isForced, Expected: condition}}
	result, err := c.executeInNamespace(ctx, command)
	if err != nil || result.Lock == nil {
		return nil, err
	}
	return new(result.Lock.ToAPI()), nil
}

// ListLocks returns every lock, ordered by file ID.
func (c *Client) ListLocks(ctx context.Context, scope Scope) ([]api.Lock, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_LIST_LOCKS})
	return convertAll(answer.GetLocks(), (*journalpb.Lock).ToAPI), err
}
