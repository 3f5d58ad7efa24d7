package journal_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// groupFixture adds a user who is no member, and whose groups a test sets.
type groupFixture struct {
	*fixture
	user shard.Scope
	// joinUnixMsByGroup holds the groups of user.
	joinUnixMsByGroup map[uint64]int64
}

func newGroupFixture(t testing.TB) *groupFixture {
	f := &groupFixture{fixture: newFixture(t), joinUnixMsByGroup: map[uint64]int64{}}
	f.user = shard.Scope{Namespace: f.owner.Namespace, User: "gina", Device: "gina-laptop"}
	f.client = f.client.WithGroups(func(user string) (groupIDs []uint64, joinUnixMs []int64) {
		if user == f.user.User {
			groupIDs = slices.Sorted(maps.Keys(f.joinUnixMsByGroup))
		}
		for _, id := range groupIDs {
			joinUnixMs = append(joinUnixMs, f.joinUnixMsByGroup[id])
		}
		return groupIDs, joinUnixMs
	})
	return f
}

// tryShare takes a lifetime in seconds, or none to keep the expiry. An empty role removes the member.
func (f *groupFixture) tryShare(principal string, role api.Role, lifetimeSeconds ...int64) error {
	if role == "" {
		return f.client.RemoveMember(f.ctx, f.owner, principal)
	}
	change := shard.MemberChange{Principal: principal, Request: api.SetMemberRequest{Role: &role}, Now: f.now}
	if len(lifetimeSeconds) > 0 {
		change.Request.LifetimeSeconds = &lifetimeSeconds[0]
	}
	_, err := f.client.ChangeMember(f.ctx, f.owner, change)
	return err
}

// getAccess returns the role of f.user, on which a read of the namespace and the list of namespaces must agree, and the write version.
func (f *groupFixture) getAccess() (api.Role, uint64) {
	namespace, versions, err := f.client.GetRoleVersions(f.ctx, f.user, f.user.User)
	listed, listError := f.client.ListNamespaces(f.ctx, f.user.User)
	require.NoError(f, listError)
	if err != nil {
		f.requireProblem(err, api.CodeNamespaceNotFound)
		require.Empty(f, listed)
		return "", 0
	}
	require.Len(f, listed, 1)
	require.Equal(f, namespace.Role, listed[0].Role)
	return namespace.Role, versions.WriteVersion
}

func TestRandomGroupAndExpiryChangesMatchAModel(t *testing.T) {
	type membership struct {
		role   api.Role
		expiry time.Time
	}
	roles := []api.Role{"", api.RoleViewer, api.RoleEditor, api.RoleOwner}
	for seed := range uint64(20) {
		f, random, model := newGroupFixture(t), rand.New(rand.NewPCG(seed, 0)), map[string]membership{}
		principals := []string{f.user.User, shard.FormatGroupPrincipal(1), shard.FormatGroupPrincipal(2)}
		endedVersions, previousVersion, previousWriters := map[uint64]bool{}, uint64(0), []string(nil)
		for step := range 100 {
			f.now = f.now.Add(time.Second)
			maps.DeleteFunc(model, func(_ string, stored membership) bool { return !stored.expiry.IsZero() && !stored.expiry.After(f.now) })
			switch index, isJoin := random.IntN(len(principals)), random.IntN(3) == 0; {
			case isJoin && index > 0 && f.joinUnixMsByGroup[uint64(index)] != 0:
				delete(f.joinUnixMsByGroup, uint64(index))
			case isJoin && index > 0:
				f.joinUnixMsByGroup[uint64(index)] = f.now.UnixMilli()
			default:
				next, seconds := membership{role: roles[random.IntN(len(roles))]}, int64(0)
				if next.role != api.RoleOwner && random.IntN(2) == 0 {
					seconds = 1 + random.Int64N(6)
					next.expiry = f.now.Add(time.Duration(seconds) * time.Second)
				}
				require.NoError(t, f.tryShare(principals[index], next.role, seconds))
				model[principals[index]] = next
			}
			var expectedRole api.Role
			var writers []string
			for index, principal := range principals {
				if role := model[principal].role; index == 0 || f.joinUnixMsByGroup[uint64(index)] != 0 {
					if expectedRole = journal.SelectHigherRole(expectedRole, role); role == api.RoleEditor || role == api.RoleOwner {
						writers = append(writers, principal)
					}
				}
			}
			role, version := f.getAccess()
			require.Equal(t, expectedRole, role, "seed %d, step %d", seed, step)
			_, err := f.tryCommit(f.user, "", api.Operation{Op: api.OpMkdir, Path: "directory"})
			require.Equal(t, len(writers) > 0, err == nil, "seed %d, step %d: %v", seed, step, err)
			if len(previousWriters) > 0 && (len(writers) == 0 || version != previousVersion) {
				endedVersions[previousVersion] = true
			}
			require.False(t, len(writers) > 0 && endedVersions[version], "seed %d, step %d: an ended write version has returned", seed, step)
			previousVersion, previousWriters = version, writers
		}
	}
}

func TestFurtherAccessKeepsTheWriteVersion(t *testing.T) {
	f := newGroupFixture(t)
	f.joinUnixMsByGroup[2] = f.now.UnixMilli()
	require.NoError(t, f.tryShare(shard.FormatGroupPrincipal(2), api.RoleEditor))
	require.NoError(t, f.tryShare(shard.FormatGroupPrincipal(1), api.RoleOwner))
	_, original := f.getAccess()
	f.now = f.now.Add(time.Second)
	f.joinUnixMsByGroup[1] = f.now.UnixMilli()
	require.NoError(t, f.tryShare(f.user.User, api.RoleEditor))
	role, version := f.getAccess()
	require.Equal(t, api.RoleOwner, role)
	require.Equal(t, original, version)
}

func TestOwnerThatCanDisappearDoesNotReplaceTheLastOwner(t *testing.T) {
	f := newGroupFixture(t)
	require.NoError(t, f.tryShare(shard.FormatGroupPrincipal(1), api.RoleOwner))
	f.requireProblem(f.tryShare(f.owner.User, ""), api.CodeInvalidState)
	f.requireProblem(f.tryShare(f.user.User, api.RoleOwner, 60), api.CodeInvalidState)
	require.NoError(t, f.tryShare(f.user.User, api.RoleViewer, 60))
	f.requireProblem(f.tryShare(f.user.User, api.RoleOwner), api.CodeInvalidState)
}

func TestRoleChangeAndRetryKeepTheExpiry(t *testing.T) {
	f := newGroupFixture(t)
	scope, expected := f.owner, api.Member{User: f.user.User, Role: api.RoleEditor, ExpiresAt: f.now.Add(time.Minute)}
	scope.IdempotencyKey = "share"
	for range 2 {
		member, err := f.client.ChangeMember(f.ctx, scope, shard.MemberChange{Principal: f.user.User, Request: api.SetMemberRequest{LifetimeSeconds: new(int64(60))}, Now: f.now})
		require.NoError(t, err)
		require.Equal(t, expected, member)
		f.now = f.now.Add(29 * time.Second)
	}
	require.NoError(t, f.tryShare(f.user.User, api.RoleViewer))
	f.now = expected.ExpiresAt
	role, _ := f.getAccess()
	require.Empty(t, role)
	members, err := f.client.ListMembers(f.ctx, f.owner)
	require.NoError(t, err)
	require.Len(t, members, 3)
}

func TestLimitedDeviceOfAnOwnerOnlyEditsItsNamespace(t *testing.T) {
	f := newFixture(t)
	other := f.owner
	other.Namespace++
	_, err := f.client.CreateNamespace(f.ctx, other, "other")
	require.NoError(t, err)
	f.mustCommit(newPut("locked", 0, nil))
	_, err = f.client.AcquireLock(f.ctx, f.editor, "locked")
	require.NoError(t, err)

	f.ctx = shard.WithNamespaceLimit(f.ctx, f.owner.Namespace)
	_, err = f.tryCommit(f.owner, "", newPut("file", 0, nil))
	require.NoError(t, err)
	namespaces, err := f.client.ListNamespaces(f.ctx, f.owner.User)
	require.NoError(t, err)
	require.Len(t, namespaces, 1)
	require.Equal(t, api.RoleEditor, namespaces[0].Role)
	f.requireProblem(f.client.SetMember(f.ctx, f.owner, "added", api.RoleViewer), api.CodeForbidden)
	f.requireProblem(f.client.RemoveMember(f.ctx, f.editor, f.editor.User), api.CodeForbidden)
	_, err = f.client.ReleaseLock(f.ctx, f.owner, "locked", true)
	f.requireProblem(err, api.CodeForbidden)
	_, err = f.tryCommit(other, "", newPut("file", 0, nil))
	f.requireProblem(err, api.CodeNamespaceNotFound)
	_, err = f.client.FindMissingBlocks(f.ctx, other, newBlocks("block", 1))
	f.requireProblem(err, api.CodeNamespaceNotFound)
}
