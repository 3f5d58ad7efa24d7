//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestKeptCopyOfAShapefileKeepsTheOnlyTable(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	p := f.openProject(t, "Parcels")
	p.openTab("conflicts")
	for _, stem := range []string{"browser", "command"} {
		p.writeRemoteFile(stem+".shp", 0, "geometry")
		p.writeRemoteFile(stem+".dbf", 0, "table")
		original, err := p.bob.Stat(t.Context(), p.namespace, client.Query{Path: stem + ".shp"})
		require.NoError(t, err)
		_, err = p.bob.Apply(t.Context(), p.namespace, api.Operation{Op: api.OpPut, Path: "copy.shp", ConflictOf: original.FileID})
		require.NoError(t, err)
		if stem == "browser" {
			p.activateControl("Keep copy")
			p.waitForText("No unresolved conflicts")
		} else {
			require.Zero(t, f.RunCLI(f.alice.Token, "resolve", p.namespace.String()+":copy.shp", "--keep", "copy").ExitCode)
		}
		require.Empty(t, p.readRemoteFile(stem+".shp"))
		require.Equal(t, "table", p.readRemoteFile(stem+".dbf"))
	}
}
