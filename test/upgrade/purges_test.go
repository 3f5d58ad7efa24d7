package upgrade

import (
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// purgeVersions purges superseded versions, of which one has a successor that no seq shows, and one is in a package with an open conflict.
func (s commandSession) purgeVersions() {
	hidden, plain := s.saveFile(s.owner, "job/hidden", 0), s.saveFile(s.owner, "plain", 0)
	s.saveFile(s.owner, "plain", plain.Revision)
	s.applyOperations(
		api.Operation{Op: api.OpPut, FileID: hidden.FileID, BaseRevision: hidden.Revision},
		api.Operation{Op: api.OpDelete, Path: s.getPath("job"), BaseRevision: hidden.Revision},
	)
	member := s.saveFile(s.owner, "film.fcpbundle/index", 0)
	s.saveFile(s.owner, "film.fcpbundle/index", member.Revision)
	original, err := s.owner.Stat(s.ctx, s.namespace, client.Query{Path: s.getPath("film.fcpbundle")})
	require.NoError(s.t, err)
	s.applyOperations(api.Operation{Op: api.OpMkdir, Path: s.getPath("film (conflict).fcpbundle"), ConflictOf: original.FileID})
	var purgedIDs []api.FileID
	require.NoError(s.t, s.administrator.PurgeSuperseded(s.ctx, s.namespace, client.SupersededPurge{Path: s.name}, func(file api.FileInfo) {
		purgedIDs = append(purgedIDs, file.FileID)
	}))
	if s.clusterVersion >= 5 { // Earlier, it depends on the release of the leader.
		require.NotContains(s.t, purgedIDs, hidden.FileID)
		require.NotContains(s.t, purgedIDs, member.FileID)
	}
	require.NotEmpty(s.t, purgedIDs)
}
