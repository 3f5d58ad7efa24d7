package fusefs

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// installingStore has one listed entry, whose stub is written only for a request that waits for it.
type installingStore struct {
	listedStore
	pendingName string
}

func (s installingStore) IsListed(uint64) bool { return false }

func (s installingStore) WaitForListing(_ context.Context, request listings.Request) ([]listings.Entry, error) {
	if request.Goal == listings.ChildInstalled && request.ChildName == s.pendingName {
		return nil, os.WriteFile(filepath.Join(s.directory, s.pendingName), s.stubs.EncodeStub(localfs.Placeholder{Size: 1000}), 0o644)
	}
	return []listings.Entry{{Name: s.pendingName, Kind: localfs.KindFile}}, nil
}

func TestSiblingsIncludeEntriesWithoutAStub(t *testing.T) {
	f := newFixture(t, "1.exr")
	f.volume.store = installingStore{f.volume.store.(listedStore), "2.exr"}
	frames := siblings{f.volume, f.volume.root}
	require.Equal(t, []string{"1.exr", "2.exr"}, frames.ListNames())
	content, isStub := frames.FindContent("2.exr")
	require.True(t, isStub)
	require.EqualValues(t, 1000, content.Size)
	for _, name := range []string{"1.exr", "absent"} {
		_, isStub = frames.FindContent(name)
		require.False(t, isStub, name)
	}
}
