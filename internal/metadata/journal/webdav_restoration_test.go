package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestWebDAVQueryOfEarlierGatewayFindsFileBeneathRecreatedDirectory(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("work/index", 0, nil))
	described, err := f.client.DescribePath(f.ctx, f.editor, "work")
	require.NoError(t, err)
	for _, operation := range []api.Operation{api.NewDeleteOperation(*described.File, described.Seq), {Op: api.OpMkdir, Path: "work"}} {
		_, err = f.tryCommit(f.editor, "", operation)
		require.NoError(t, err)
	}
	for _, omitsRestoration := range []bool{false, true} {
		answer, err := f.transport.Query(f.ctx, 0, &journalpb.Query{
			Type: journalpb.Query_DESCRIBE_WEBDAV, Namespace: uint64(f.editor.Namespace), User: f.editor.User, Path: "work/index",
			Webdav: &journalpb.WebDAVQuery{Device: f.editor.Device, OmitsRestoration: omitsRestoration},
		})
		require.NoError(t, err)
		require.Nil(t, answer.Refusal)
		require.Equal(t, !omitsRestoration, len(answer.Webdav.DisplacedEntry) > 0)
		require.Equal(t, !omitsRestoration, answer.Webdav.HasFormerOccupant)
	}
}
