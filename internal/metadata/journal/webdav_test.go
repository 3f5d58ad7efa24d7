package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestPurgeErasesWebDAVPropertiesAndLeases(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("f", 0, nil))
	described, err := f.client.DescribePath(f.ctx, f.owner, "f")
	require.NoError(t, err)
	fileID := uint64(described.File.FileID)
	property := &shard.Property{Name: "label", Element: new("<label>secret</label>")}
	require.NoError(t, f.client.UpdateWebDAVState(f.ctx, f.owner, &shard.WebDAVCommand{FileId: fileID, Properties: []*shard.Property{property}}))
	require.NoError(t, f.client.UpdateWebDAVState(f.ctx, f.owner, &shard.WebDAVCommand{FileId: fileID, AcquiredLease: &shard.Lease{Token: "a"}, LeaseNanos: 1e15}))
	readState := func() *shard.WebDAVState {
		states, err := f.client.ReadWebDAVStates(f.ctx, f.owner, []api.FileInfo{*described.File})
		require.NoError(t, err)
		return states[0]
	}
	require.Len(t, readState().Properties, 1)
	require.Len(t, readState().Leases, 1)

	_, err = f.client.Purge(f.ctx, f.owner, "", "f")
	require.NoError(t, err)
	require.Zero(t, readState().SizeVT())
}
