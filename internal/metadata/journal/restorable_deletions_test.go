package journal_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func (f *fixture) listRestorablePaths() (paths []string) {
	for _, file := range f.collectPages(1, func(pagination shard.Pagination) (api.Listing, error) {
		return f.client.ListRestorable(f.ctx, f.viewer, pagination)
	}) {
		paths = append(paths, file.Path)
	}
	return paths
}

func TestDirectoryIsRestorableUntilItsLastFileHasReturned(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newDelete("client/notes", f.mustCommit(newPut("client/notes", 0, nil)).Seq))
	var puts []api.Operation
	for index := range 10 {
		puts = append(puts, newPut(fmt.Sprintf("client/job/audio/%d", index), 0, newBlocks("take", index+1)))
	}
	seq := f.mustCommit(puts...).Seq
	f.mustCommit(newDelete("client/job", seq))
	occupantSeq := f.mustCommit(newPut(puts[9].Path, 0, nil)).Seq
	for _, put := range puts[:9] {
		f.mustCommit(api.Operation{Op: api.OpRestore, Path: put.Path, SourceRevision: seq})
		require.Equal(t, []string{"client/job", "client/notes"}, f.listRestorablePaths())
	}
	f.mustCommit(newMove(puts[9].Path, occupantSeq, "other"))
	require.Equal(t, []string{"client/job", "client/notes"}, f.listRestorablePaths())

	seq = f.mustCommit(api.Operation{Op: api.OpRestore, Path: puts[9].Path, SourceRevision: seq}).Seq
	require.Equal(t, []string{"client/notes"}, f.listRestorablePaths())
	f.mustCommit(newMove("client/job", seq, "final"), newMove("client", seq, "agency"))
	require.Equal(t, []string{"agency/notes"}, f.listRestorablePaths())
}

func TestDirectoryWithoutFilesIsRestorable(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newDelete("job", f.mustCommit(api.Operation{Op: api.OpMkdir, Path: "job/audio"}).Seq))
	require.Equal(t, []string{"job"}, f.listRestorablePaths())
	f.mustCommit(api.Operation{Op: api.OpMkdir, Path: "job"})
	require.Equal(t, []string{"job"}, f.listRestorablePaths())
	f.mustCommit(api.Operation{Op: api.OpMkdir, Path: "job/audio"})
	require.Empty(t, f.listRestorablePaths())
}
