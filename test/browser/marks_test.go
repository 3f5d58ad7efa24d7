//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// createMark saves a file as author, and replaces that revision as bob with a mark.
func (p project) createMark(author *client.Client, path string) {
	p.t.Helper()
	first, err := author.WriteFile(p.t.Context(), p.namespace, path, 0, []byte("written by alice"))
	require.NoError(p.t, err)
	content := block.New([]byte("written by bob"))
	_, err = p.bob.Commit(p.t.Context(), p.namespace, client.Commit{Blocks: []block.Block{content}, Operations: []api.Operation{
		{Op: api.OpPut, Path: path, BaseRevision: first.Revision, Blocks: []api.BlockClaim{{Ref: content.Ref}}, SupersededRevision: first.Revision},
	}})
	require.NoError(p.t, err)
}

func TestMarksAreComparedAndEnded(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	p := f.openProject(t, "Handover")
	for _, path := range []string{"both.txt", "restored.txt", "talk.key/index", "edit/a.txt", "edit/b.txt", "edit/c.txt"} {
		p.createMark(f.alice.Client, path)
	}
	p.waitForText("Conflicts 6")
	p.waitUntil("document.querySelectorAll('td a.badge').length === 3")
	p.checkLayout("marked-files")
	p.activateControl("May lack a change")
	p.waitForText("Saves by bob may lack changes by alice")
	p.checkLayout("marks")

	p.activateControl("Compare both.txt")
	p.waitForText("written by alice")
	p.waitForText("written by bob")
	p.checkLayout("mark-comparison")
	p.activateControl("Download")
	require.Equal(t, "written by alice", p.readDownload("both.txt"))
	p.activateControl("Keep both")
	p.waitForText("The replaced version is now both (conflict alice revision-1 ")
	require.Equal(t, "written by alice", p.readRemoteFile(p.listRemotePaths("")[0]))
	require.Equal(t, "written by bob", p.readRemoteFile("both.txt"))

	p.activateControl("Compare restored.txt")
	p.activateControl("Restore replaced")
	p.waitForText("Conflicts 4")
	require.Equal(t, "written by alice", p.readRemoteFile("restored.txt"))

	p.activateControl("Compare talk.key")
	p.waitForText("your choice applies to all of them")
	p.writeRemoteFile("talk.key/added", 0, "unseen")
	p.activateControl("Restore replaced")
	p.waitForText(`"talk.key" has changed since it was shown`)
	require.Equal(t, []string{"talk.key/added", "talk.key/index"}, p.listRemotePaths("talk.key"))
	p.closeDialog()

	p.focusControl("Keep current a.txt")
	p.createMark(f.alice.Client, "edit/d.txt")
	p.waitForText("d.txt")
	require.Equal(t, "Keep current a.txt", evaluateScript[string](p.page, "document.activeElement.ariaLabel ?? 'no control'"))
	p.activateControl("Keep current a.txt")
	p.waitUntil("!document.body.innerText.includes('a.txt')")
	p.activateControl("Keep all 3 current in edit")
	p.waitForText("Conflicts 1")
	require.Equal(t, "written by bob", p.readRemoteFile("edit/c.txt"))

	require.NoError(t, f.alice.SetMember(t.Context(), p.namespace, "bob", api.RoleOwner))
	require.NoError(t, p.bob.SetMember(t.Context(), p.namespace, "alice", api.RoleViewer))
	p.waitUntil("document.querySelector('.marks') && !document.body.innerText.includes('Keep current')")
	p.activateControl("Compare talk.key")
	p.waitForText("written by alice")
}
