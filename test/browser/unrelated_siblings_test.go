//go:build browser

package browser

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestRestoreOfATextLeavesASiblingWithTheNameOfALog(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Texts")
	firstRevision := p.writeRemoteFile("travel", 0, "first")
	p.writeRemoteFile("travel", firstRevision, "second")
	p.writeRemoteFile("travel-journal", 0, "notes")
	p.waitForText("travel-journal")
	p.activateControl("travel")
	p.activateControl(fmt.Sprint("Restore revision ", firstRevision))
	p.waitForText("Restored revision")
	require.Equal(t, "first", p.readRemoteFile("travel"))
	require.Equal(t, "notes", p.readRemoteFile("travel-journal"))
}
