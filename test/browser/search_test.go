//go:build browser

package browser

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestSearchBoxFindsEntries(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Review")
	p.writeRemoteFile("day #1/A001_C003_<b>.mov", 0, "clip")
	p.writeRemoteFile("day #1/notes.txt", 0, "notes")
	var operations []api.Operation
	for index := range 250 {
		operations = append(operations, api.Operation{Op: api.OpMkdir, Path: fmt.Sprint("takes/reel-", index)})
	}
	_, err := p.bob.Commit(t.Context(), p.namespace, client.Commit{Operations: operations})
	require.NoError(t, err)

	p.submitField("query", "mov c003")
	p.waitForText("Matches: 1")
	p.waitForText("A001_C003_<b>.mov")
	p.checkLayout("search")
	p.activateControl("Review/day #1")
	p.waitForText("notes.txt")

	p.openRoute("search/notes")
	p.waitForText("Matches: 1")
	p.activateControl("notes.txt")
	p.waitUntil("document.querySelector('dialog[open]')?.textContent.includes('notes.txt')")

	p.openRoute("search/reel")
	p.waitUntil("(scrollTo(0, document.body.scrollHeight), document.querySelectorAll('tbody tr').length === 250)")
	p.waitForText("Matches: 250")
	p.openRoute("search/absent")
	p.waitForText("Matches: 0")
	p.openRoute("search/a%2Fb")
	p.waitForText("search matches names, not paths")
}
