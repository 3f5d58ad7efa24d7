package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestMemberChangeAppliesOnlyToTheExpectedRole(t *testing.T) {
	f := newFixture(t)
	setExpectedRole := func(user string, role, expectedRole api.Role) error {
		_, err := f.client.ChangeMember(f.ctx, f.owner, shard.MemberChange{Principal: user, Request: api.SetMemberRequest{Role: &role, ExpectedRole: expectedRole}})
		return err
	}
	f.requireProblem(setExpectedRole(f.viewer.User, api.RoleEditor, api.NoRole), api.CodeInvalidState)
	f.requireProblem(setExpectedRole(f.viewer.User, api.RoleOwner, api.RoleEditor), api.CodeInvalidState)
	f.requireProblem(setExpectedRole("removed", api.RoleEditor, api.RoleViewer), api.CodeInvalidState)
	f.requireProblem(setExpectedRole(f.viewer.User, "", api.RoleViewer), api.CodeInvalidRequest)
	require.NoError(t, setExpectedRole(f.viewer.User, api.RoleEditor, api.RoleViewer))
	require.NoError(t, setExpectedRole("added", api.RoleViewer, api.NoRole))
	members, err := f.client.ListMembers(f.ctx, f.owner)
	require.NoError(t, err)
	require.Len(t, members, 4)
	require.Subset(t, members, []api.Member{{User: f.viewer.User, Role: api.RoleEditor}, {User: "added", Role: api.RoleViewer}})
}

func TestCheckGuardsACommitAndChangesNothing(t *testing.T) {
	f := newFixture(t)
	created := f.mustCommit(newPut("original", 0, nil), newPut("copy", 0, nil)).Seq
	edited := f.mustCommit(newPut("original", created, newBlocks("edit", 1))).Seq
	f.requireRefusal(api.CodeConflict, api.Operation{Op: api.OpCheck, Path: "original", BaseRevision: created}, newDelete("copy", created))
	f.requireRefusal(api.CodeConflict, api.Operation{Op: api.OpCheck, Path: "absent"}, newDelete("copy", created))
	_, err := f.client.AcquireLock(f.ctx, f.owner, "original")
	require.NoError(t, err)
	result, err := f.tryCommit(f.editor, "", api.Operation{Op: api.OpCheck, Path: "original", BaseRevision: edited}, newDelete("copy", created))
	require.NoError(t, err)
	require.Equal(t, edited, result.Files[0].Revision)
}
