package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestRolesLimitCommands(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("f", 0, nil))
	nonMember := shard.Scope{Namespace: f.owner.Namespace, User: "nina"}
	for scope, code := range map[shard.Scope]api.Code{f.viewer: api.CodeForbidden, nonMember: api.CodeNamespaceNotFound} {
		_, err := f.tryCommit(scope, "", newPut("f", 1, nil))
		f.requireProblem(err, code)
		_, err = f.client.PreviewCommit(f.ctx, scope, shard.Commit{Operations: []api.Operation{newPut("f", 0, nil)}})
		f.requireProblem(err, code)
		_, err = f.client.StagePage(f.ctx, scope, newBlocks("page", 1), f.newPins())
		f.requireProblem(err, code)
		_, err = f.client.AcquireLock(f.ctx, scope, "f")
		f.requireProblem(err, code)
		f.requireProblem(f.client.SetMember(f.ctx, scope, scope.User, api.RoleOwner), code)
	}
	f.requireProblem(f.client.RemoveMember(f.ctx, f.editor, f.viewer.User), api.CodeForbidden)
	_, err := f.client.CreateNamespace(f.ctx, nonMember, "project")
	f.requireProblem(err, api.CodeAlreadyExists)
}

func TestEveryNamespaceQueryRefusesNonMembers(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("f", 0, nil))
	for number := range journalpb.Query_Type_name {
		queryType := journalpb.Query_Type(number)
		switch queryType {
		case journalpb.Query_UNSPECIFIED, journalpb.Query_LIST_NAMESPACES, journalpb.Query_PREVIEW_COMMIT,
			journalpb.Query_LIST_REFERENCES, journalpb.Query_FIND_REVISIONS, journalpb.Query_LIST_AUDIT_RECORDS,
			journalpb.Query_FILTER_REFERENCED_BLOCKS, journalpb.Query_LIST_LOST_BLOCKS, journalpb.Query_GET_ACCOUNT_VERSION, journalpb.Query_PLAN_REPLAY,
			journalpb.Query_GET_SPLIT_STATUS, journalpb.Query_FIND_NAMESPACE, journalpb.Query_LIST_ALL_NAMESPACES,
			journalpb.Query_GET_HEADS: // See TestHeadsEqualThoseOfSingleReads.
			continue
		}
		answer, err := f.transport.Query(f.ctx, 0, &journalpb.Query{Type: queryType, Namespace: uint64(f.owner.Namespace), User: "nina", Path: "f"})
		require.NoError(t, err)
		require.EqualValues(t, api.CodeNamespaceNotFound, answer.Refusal.GetCode(), queryType)
	}
}

func TestNamespaceKeepsAnOwner(t *testing.T) {
	f := newFixture(t)
	f.requireProblem(f.client.RemoveMember(f.ctx, f.owner, f.owner.User), api.CodeInvalidState)
	f.requireProblem(f.client.SetMember(f.ctx, f.owner, f.owner.User, api.RoleViewer), api.CodeInvalidState)
	f.requireProblem(f.client.SetMember(f.ctx, f.owner, f.editor.User, "manager"), api.CodeInvalidRequest)
	require.NoError(t, f.client.SetMember(f.ctx, f.owner, f.editor.User, api.RoleOwner))
	require.NoError(t, f.client.RemoveMember(f.ctx, f.editor, f.owner.User))
	require.NoError(t, f.client.RemoveMember(f.ctx, f.viewer, f.viewer.User))

	members, err := f.client.ListMembers(f.ctx, f.editor)
	require.NoError(t, err)
	require.Equal(t, []api.Member{{User: "eric", Role: api.RoleOwner}}, members)
	namespaces, err := f.client.ListNamespaces(f.ctx, f.owner.User)
	require.NoError(t, err)
	require.Empty(t, namespaces)
}

func TestHomeNamespaceIsCreatedOnceAndKeepsItsUser(t *testing.T) {
	f := newFixture(t)
	home := shard.Scope{Namespace: api.DeriveHomeNamespaceID("eric"), User: "eric"}
	for range 2 {
		_, err := f.client.CreateNamespace(f.ctx, home, "eric")
		require.NoError(t, err)
	}
	require.NoError(t, f.client.SetMember(f.ctx, home, "olga", api.RoleOwner))
	f.requireProblem(f.client.RemoveMember(f.ctx, home, "eric"), api.CodeInvalidState)

	namespaces, err := f.client.ListNamespaces(f.ctx, "eric")
	require.NoError(t, err)
	for index := range namespaces {
		listed := &namespaces[index]
		require.NotZero(t, listed.JoinedAt)
		require.Equal(t, listed.Name == "eric", listed.IsCreator)
		listed.JoinedAt, listed.IsCreator = time.Time{}, false
	}
	require.Equal(t, []api.Namespace{
		{ID: home.Namespace, Name: "eric", Role: api.RoleOwner},
		{ID: f.editor.Namespace, Name: "project", Role: api.RoleEditor},
	}, namespaces)
}

func TestLockExcludesOtherUsersUntilBroken(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("d/f", 0, nil), newPut("g", 0, nil))
	lock, err := f.client.AcquireLock(f.ctx, f.editor, "d/f")
	require.NoError(t, err)
	for _, operation := range []api.Operation{
		newPut("d/f", 1, nil), newMove("d/f", 1, "f"), newDelete("d/f", 1), newMove("d", 2, "e"), newDelete("d", 2),
		{Op: api.OpCopy, Path: "d/f", BaseRevision: 1, Source: "g"},
		{Op: api.OpRestore, Path: "d/f", BaseRevision: 1, SourceRevision: 1},
	} {
		require.Equal(t, &lock, f.requireRefusal(api.CodeLocked, operation).Lock)
	}
	_, err = f.client.AcquireLock(f.ctx, f.owner, "d/f")
	f.requireProblem(err, api.CodeLocked)
	_, err = f.client.ReleaseLock(f.ctx, f.owner, "d/f", false)
	f.requireProblem(err, api.CodeLocked)
	_, err = f.tryCommit(f.editor, "", newMove("d/f", 1, "d/renamed"))
	require.NoError(t, err)

	broken, err := f.client.ReleaseLock(f.ctx, f.owner, "d/renamed", true)
	require.NoError(t, err)
	require.Equal(t, "eric", broken.User)
	require.Equal(t, api.ChangeBreakLock, f.readJournal()[3].Changes[0].Op)
	f.mustCommit(newPut("d/renamed", 3, nil))
}

func TestOnlyOwnersBreakLocksAndDeletionReleasesThem(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("d/f", 0, nil), newPut("g", 0, nil))
	_, err := f.client.AcquireLock(f.ctx, f.owner, "d/f")
	require.NoError(t, err)
	remaining, err := f.client.AcquireLock(f.ctx, f.owner, "g")
	require.NoError(t, err)
	_, err = f.client.ReleaseLock(f.ctx, f.editor, "d/f", true)
	f.requireProblem(err, api.CodeForbidden)

	f.mustCommit(newDelete("d", 1))
	_, err = f.tryCommit(f.editor, "", api.Operation{Op: api.OpRestore, Path: "d/f", SourceRevision: 1})
	require.NoError(t, err)
	locks, err := f.client.ListLocks(f.ctx, f.viewer)
	require.NoError(t, err)
	require.Equal(t, []api.Lock{remaining}, locks)
}

func TestLockFollowsMovesWithinOneCommit(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("a/f", 0, nil), newPut("b/g", 0, nil))
	_, err := f.client.AcquireLock(f.ctx, f.owner, "a/f")
	require.NoError(t, err)

	f.mustCommit(newMove("a", 1, "b/a"), newMove("b/a", 1, "b/c"), newDelete("b", 1), api.Operation{Op: api.OpRestore, Path: "a/f", SourceRevision: 1})
	locks, err := f.client.ListLocks(f.ctx, f.viewer)
	require.NoError(t, err)
	require.Empty(t, locks)
	_, err = f.client.AcquireLock(f.ctx, f.editor, "a/f")
	require.NoError(t, err)
	f.requireRefusal(api.CodeLocked, newDelete("a", 3))
}
