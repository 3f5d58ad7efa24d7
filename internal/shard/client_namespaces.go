package shard

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/journal/journalpb"
)

// CreateNamespace creates scope.Namespace with scope.User as its owner. It also
// succeeds if that user owns the namespace already and name is equal; any other
// existing namespace gives api.CodeAlreadyExists.
func (c *Client) CreateNamespace(ctx context.Context, scope Scope, name string) (api.Namespace, error) {
	command := &journalpb.Command{
		Namespace: uint64(scope.Namespace),
		User:      scope.User,
		Action:    &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: name}},
	}
	result, err := c.executeInNamespace(ctx, command)
	if err != nil {
		return api.Namespace{}, err
	}
	return api.Namespace{ID: scope.Namespace, Name: name, Role: api.RoleOwner, Seq: api.Seq(result.Seq), HistoryID: command.HistoryId}, nil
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
}

// GetHead returns the end of the journal.
func (c *Client) GetHead(ctx context.Context, scope Scope) (Head, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE})
	return Head{Seq: answer.GetSeq(), LastPurgeSeq: answer.GetLastPurgeSeq()}, err
}

// ListNamespaces returns the namespaces of which user is a member, ordered by name. It reads every shard.
func (c *Client) ListNamespaces(ctx context.Context, user string) ([]api.Namespace, error) {
	if err := c.checkShard(0); err != nil {
		return nil, err
	}
	answers := make([][]api.Namespace, c.ShardCount())
	readers, ctx := errgroup.WithContext(ctx)
	for shard := range answers {
		readers.Go(func() error {
			query := &journalpb.Query{Type: journalpb.Query_LIST_NAMESPACES, User: user}
			answer, err := c.queryInHistory(ctx, shard, query)
			answers[shard] = decodeNamespaces(answer, query.HistoryId)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	namespaces := []api.Namespace{}
	for _, answer := range answers {
		namespaces = append(namespaces, answer...)
	}
	slices.SortFunc(namespaces, func(a, b api.Namespace) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	return namespaces, nil
}

func decodeNamespaces(answer *journalpb.Answer, historyID string) []api.Namespace {
	return convertAll(answer.GetMemberships(), func(membership *journalpb.Membership) api.Namespace {
		return api.Namespace{
			ID:        api.NamespaceID(membership.Namespace),
			Name:      membership.NamespaceName,
			Role:      api.Role(membership.Role),
			Seq:       api.Seq(membership.Seq),
			HistoryID: historyID,
		}
	})
}

// SetMember adds a member or changes a role. Only an owner may call it. The caller checks that user exists.
func (c *Client) SetMember(ctx context.Context, scope Scope, user string, role api.Role) error {
	if role == "" {
		return api.NewProblem(api.CodeInvalidRequest, "role is empty, expected owner, editor or viewer")
	}
	return c.changeMember(ctx, scope, user, role)
}

// RemoveMember ends the membership of user, if any. An owner may remove anyone
// but the last owner, and other members may remove themselves.
func (c *Client) RemoveMember(ctx context.Context, scope Scope, user string) error {
	return c.changeMember(ctx, scope, user, "")
}

func (c *Client) changeMember(ctx context.Context, scope Scope, user string, role api.Role) error {
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest = computeRequestDigest([]byte("member:" + string(role) + ":" + user))
	command.Action = &journalpb.Command_SetMember{SetMember: &journalpb.SetMember{User: user, Role: string(role)}}
	_, err := c.executeInNamespace(ctx, command)
	return err
}

// ListMembers returns the members, ordered by user.
func (c *Client) ListMembers(ctx context.Context, scope Scope) ([]api.Member, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_LIST_MEMBERS})
	return convertAll(answer.GetMemberships(), func(membership *journalpb.Membership) api.Member {
		return api.Member{User: membership.User, Role: api.Role(membership.Role)}
	}), err
}

// AcquireLock locks the file at path. If the caller holds the lock already, it returns that lock.
func (c *Client) AcquireLock(ctx context.Context, scope Scope, path string) (api.Lock, error) {
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest = computeRequestDigest([]byte("lock:" + path))
	command.Action = &journalpb.Command_AcquireLock{AcquireLock: &journalpb.AcquireLock{Path: path}}
	result, err := c.executeInNamespace(ctx, command)
	if err != nil {
		return api.Lock{}, err
	}
	return result.Lock.ToAPI(), nil
}

// ReleaseLock unlocks the file at path and returns the released lock, or nil if
// there was none. With isForced, an owner breaks another user's lock.
func (c *Client) ReleaseLock(ctx context.Context, scope Scope, path string, isForced bool) (*api.Lock, error) {
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest = computeRequestDigest([]byte("unlock:" + strconv.FormatBool(isForced) + ":" + path))
	command.Action = &journalpb.Command_ReleaseLock{ReleaseLock: &journalpb.ReleaseLock{Path: path, IsForced: isForced}}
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
