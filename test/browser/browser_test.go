//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/openidtest"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// fixture is a cluster in which alice uses a browser and bob uses the SDK.
type fixture struct {
	*testcluster.Cluster
	provider   openidtest.Provider
	alice, bob testcluster.Device
}

func TestWebInterface(t *testing.T) {
	provider, options := openidtest.StartProvider(t)
	cluster := testcluster.Start(t, options)
	f := fixture{cluster, provider, cluster.CreateDevice("alice", "laptop"), cluster.CreateDevice("bob", "laptop")}
	t.Run("a folder updates live and across a gateway restart", f.testLiveUpdates)
	t.Run("a live update keeps the keyboard focus", f.testFocusDuringLiveUpdates)
	t.Run("a large folder loads on scrolling", f.testLargeFolder)
	t.Run("files are uploaded and organized", f.testUpload)
	t.Run("a stale upload becomes a resolvable conflict", f.testConflicts)
	t.Run("a database keeps its log when its conflict is resolved", f.testConflictOfDatabaseWithLog)
	t.Run("a restored database gets the log that it had", f.testRestoreOfDatabaseWithLog)
	t.Run("an upload after a directory swap prompts and then replaces", f.testUploadAfterDirectorySwap)
	t.Run("an upload based on another history is refused", f.testUploadAfterHistoryChange)
	t.Run("upload after two downloads", f.testUploadAfterTwoDownloads)
	t.Run("revisions and deleted folders are restored", f.testRestore)
	t.Run("previews seek in video and run no script", f.testPreviews)
	t.Run("a share link works until it is revoked", f.testShareLink)
	t.Run("an owner manages locks and members", f.testLocksAndMembers)
	t.Run("a group and a limited token are created and used", f.testGroups)
	t.Run("an administrator invites and disables a user", f.testAdministration)
	t.Run("an administrator finds, limits, purges and hands over a namespace", f.testNamespaceAdministration)
	t.Run("OIDC signs in the browser and the CLI", f.testOIDCLogin)
}

// project is a namespace that is open in alice's browser.
type project struct {
	*page
	namespace api.NamespaceID
	bob       *client.Client
}

func (f fixture) openProject(t *testing.T, name string) project {
	namespace := f.CreateNamespace(f.alice.Client, name, "bob")
	invitation, err := f.Admin.CreateInvitation(t.Context(), "alice", 0)
	require.NoError(t, err)
	p := project{openPage(t, f.Admin.FormatInvitationURL(invitation)), namespace, f.bob.Client}
	p.activateControl("Accept invitation")
	p.waitForText("Sign out")
	p.openTab("files")
	return p
}

func (p project) openTab(route string) {
	p.t.Helper()
	p.openRoute("n/" + p.namespace.String() + "/" + route)
}

func (p project) writeRemoteFile(path string, baseRevision api.Seq, content string) api.Seq {
	p.t.Helper()
	result, err := p.bob.WriteFile(p.t.Context(), p.namespace, path, baseRevision, []byte(content))
	require.NoError(p.t, err)
	return result.Revision
}

func (p project) readRemoteFile(path string) string {
	p.t.Helper()
	content, err := p.bob.ReadFile(p.t.Context(), p.namespace, path, 0)
	require.NoError(p.t, err)
	return string(content)
}

func (p project) lockRemoteFile(path string) {
	p.t.Helper()
	_, err := p.bob.Lock(p.t.Context(), p.namespace, path)
	require.NoError(p.t, err)
}
