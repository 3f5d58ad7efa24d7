package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestSharingWithoutARoleKeepsTheRole(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, user := range []string{"editor", "owner", "viewer"} {
		f.CreateDevice(user, "laptop")
		if user != "editor" {
			f.runAsAdmin(0, "share", "project", user, "--role", user)
		}
		assert.Contains(t, f.runAsAdmin(0, "share", "project", user), "has the role "+user)
	}
	f.runAsAdmin(1, "share", "project", "viewer", "--role", "")
	members, err := f.Admin.ListMembers(t.Context(), f.namespace)
	require.NoError(t, err)
	require.Equal(t, []api.Member{
		{User: "admin", Role: api.RoleOwner}, {User: "editor", Role: api.RoleEditor}, {User: "owner", Role: api.RoleOwner}, {User: "viewer", Role: api.RoleViewer},
	}, members)
}

func TestPurgeOfAReusedPathNeedsAFileID(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	older, err := f.Admin.WriteFile(t.Context(), f.namespace, "report.txt", 0, []byte("secret"))
	require.NoError(t, err)
	f.runAsAdmin(0, "rm", "project:report.txt")
	newer, err := f.Admin.WriteFile(t.Context(), f.namespace, "report.txt", 0, []byte("public"))
	require.NoError(t, err)

	refusal := f.runAsAdmin(1, "purge", "project:report.txt", "--yes")
	require.Contains(t, refusal, fmt.Sprintf("file ID %s ", older.FileID))
	require.Contains(t, refusal, fmt.Sprintf("file ID %s ", newer.FileID))
	require.Contains(t, f.runAsAdmin(0, "log", "project:", "--file-id", older.FileID.String()), "delete report.txt")
	f.runAsAdmin(2, "purge", "project:report.txt", "--file-id", older.FileID.String(), "--yes")
	f.runAsAdmin(1, "purge", "project:", "--file-id", "999", "--yes")
	f.runAsAdmin(1, "purge", "project:", "--file-id", api.RootID.String(), "--yes")
	require.Equal(t, newer.Revision, f.getSeq())

	f.runAsAdmin(0, "purge", "project:", "--file-id", older.FileID.String(), "--yes")
	require.Contains(t, f.runAsAdmin(1, "get", "project:report.txt", "-", "--revision", "1"), "purged")
	require.Equal(t, "public", f.runAsAdmin(0, "get", "project:report.txt", "-"))
	require.Regexp(t, `file\.purge.*:report\.txt`, f.runAsAdmin(0, "audit"))
	f.runAsAdmin(0, "purge", "project:report.txt", "--yes")
}

func TestConflictsBeyondOnePageAreListedAndResolved(t *testing.T) {
	const conflictCount = api.MaxListLimit + 1
	f := startFixture(t, localcluster.Options{})
	original, err := f.Admin.WriteFile(t.Context(), f.namespace, "original", 0, nil)
	require.NoError(t, err)
	f.createSmallFiles("copy-%d", conflictCount, original.FileID)
	var report struct{ Conflicts []json.RawMessage }
	require.NoError(t, json.Unmarshal([]byte(f.runAsAdmin(0, "conflicts", "project", "--json")), &report))
	require.Equal(t, conflictCount, len(report.Conflicts)) //nolint:testifylint // Len would print every element.
	f.runAsAdmin(0, "resolve", fmt.Sprint("project:copy-", conflictCount-1), "--keep", "both")
}

func TestNamespaceThatIsSharedFirstDoesNotWinItsName(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.saveFile("cut", 0, 5)
	bob, mallory := f.CreateDevice("bob", "laptop"), f.CreateDevice("mallory", "laptop")
	earlierID := f.CreateNamespace(mallory.Client, "project", "bob")
	f.runAs(bob.Token, 0, "ls", "project:")
	f.runAsAdmin(0, "share", "project", "bob")

	require.Contains(t, f.runAs(bob.Token, 1, "ls", "project:"), "ambiguous")
	_, err := bob.WriteFile(t.Context(), earlierID, "notes", 0, nil)
	require.NoError(t, err)
	require.Contains(t, f.runAs(bob.Token, 1, "ls", "project:"), "ambiguous", "a commit by ID must not select the name")
	f.runAs(bob.Token, 0, "unshare", earlierID.String(), "bob")
	require.Contains(t, f.runAs(bob.Token, 0, "ls", "project:"), "cut")

	f.CreateNamespace(mallory.Client, "drafts", "bob")
	ownID := f.CreateNamespace(bob.Client, "drafts")
	selected, err := bob.ResolveNamespace(t.Context(), "drafts")
	require.NoError(t, err)
	require.Equal(t, ownID, selected.ID)
}

func TestAnotherUserCannotChangeWhatANamespaceNameMeans(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.saveFile("cut", 0, 5)
	bob, mallory := f.CreateDevice("bob", "laptop"), f.CreateDevice("mallory", "laptop")
	f.runAsAdmin(0, "share", "project", "bob")
	_, err := bob.WriteFile(t.Context(), f.namespace, "notes", 0, nil)
	require.NoError(t, err)
	f.CreateNamespace(mallory.Client, "project", "admin", "bob")
	f.CreateNamespace(mallory.Client, "bob", "bob")

	require.Contains(t, f.runAsAdmin(0, "ls", "project:"), "cut")
	require.Contains(t, f.runAs(bob.Token, 0, "ls", "project:"), "cut")
	home, err := bob.ResolveNamespace(t.Context(), "bob")
	require.NoError(t, err)
	require.Equal(t, api.DeriveHomeNamespaceID("bob"), home.ID)
	require.Contains(t, f.runAs(bob.Token, 0, "namespace", "list"), "project (use the ID)")

	f.CreateNamespace(bob.Client, "project")
	require.Contains(t, f.runAs(bob.Token, 1, "ls", "project:"), "ambiguous")
	for _, name := range []string{" ", "project ", "\u00a0project", "\u200b", "a\nb", f.namespace.String()} {
		_, err := bob.CreateNamespace(t.Context(), name)
		assert.Equal(t, api.CodeInvalidRequest, api.GetCode(err), "%q", name)
	}
}
