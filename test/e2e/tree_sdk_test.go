package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestRestoreSkipsAndReportsEntriesThatChangeAfterItsPlan(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, path := range []string{"edited", "locked", "other"} {
		f.saveFile(path, 0, 5)
	}
	edited := f.saveFile("edited", 1, 6)
	f.saveFile("locked", 2, 6)
	f.saveFile("other", 3, 6)
	plan, err := f.Admin.PlanRestore(t.Context(), client.Location{Namespace: f.namespace, Seq: 3})
	require.NoError(t, err)
	bob := f.CreateDevice("bob", "laptop")
	f.runAsAdmin(0, "share", "project", "bob")
	f.runAs(bob.Token, 0, "lock", "project:locked")
	f.saveFile("edited", edited, 7)

	result, err := plan.Apply(t.Context())
	require.ErrorContains(t, err, `skipped "edited": conflict`)
	require.ErrorContains(t, err, `skipped "locked": locked`)
	require.Equal(t, 1, result.OperationCount)
	for path, size := range map[string]int{"edited": 7, "locked": 6, "other": 5} {
		require.Len(t, f.runAsAdmin(0, "get", "project:"+path, "-"), size, path)
	}
}

func TestMoveThatCopiedButDidNotDeleteResumes(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	archive := f.CreateNamespace(f.Admin, "archive")
	f.saveFile("big/cut", 0, 5)
	f.saveFile("big/removed", 0, 5)
	copiedSeq := f.getSeq()
	f.saveFile("big/cut", 1, 6)
	f.runAsAdmin(0, "rm", "project:big/removed")
	_, err := f.Admin.Move(t.Context(), client.Location{Namespace: f.namespace, Path: "big", Seq: copiedSeq}, client.Location{Namespace: archive, Path: "old"})
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	_, err = f.Admin.WriteFile(t.Context(), archive, "old/added-later", 0, []byte("kept"))
	require.NoError(t, err)

	f.runAsAdmin(0, "mv", "project:big", "archive:old")
	require.Len(t, f.readTree(archive), 4)
	require.Len(t, f.runAsAdmin(0, "get", "archive:old/removed", "-"), 5, "its source may have been deleted as a duplicate")
	require.Len(t, f.runAsAdmin(0, "get", "archive:old/cut", "-"), 6)
	require.Equal(t, "kept", f.runAsAdmin(0, "get", "archive:old/added-later", "-"))
	require.Empty(t, f.readTree(f.namespace))

	f.saveFile("big/cut", 0, 7)
	f.runAsAdmin(0, "mv", "project:big", "archive:old")
	require.Len(t, f.runAsAdmin(0, "get", "archive:old/big/cut", "-"), 7, "another source moves into the directory")
	f.saveFile("big/cut", 0, 8)
	f.runAsAdmin(3, "mv", "project:big", "archive:old")
	require.Len(t, f.runAsAdmin(0, "get", "archive:old/big/cut", "-"), 7, "a different file is not replaced")
}
