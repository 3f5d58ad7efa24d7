package extract

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/repository"
)

// fakeBlocks holds the error of each block that cannot be read. The others consist of zeros.
type fakeBlocks map[block.Ref]error

func (b fakeBlocks) ReadBlock(_ context.Context, ref block.Ref, _ []byte) ([]byte, error) {
	return make([]byte, ref.Size), b[ref]
}

func newFile(path string, blockSizes ...uint32) journal.ExportedEntry {
	entry := journal.ExportedEntry{Path: path, Kind: api.KindFile, Blocks: func(yield func(uint64, block.Ref) bool) {
		var offset uint64
		for index := 0; index < len(blockSizes) && yield(offset, block.Ref{Size: blockSizes[index]}); index++ {
			offset += uint64(blockSizes[index])
		}
	}}
	for _, size := range blockSizes {
		entry.Size += int64(size)
	}
	return entry
}

// writeEntries returns the paths beneath the parent of the output directory.
func writeEntries(t *testing.T, blocks fakeBlocks, getEntries func(parent string) []journal.ExportedEntry) (result Result, paths []string, err error) {
	parent := t.TempDir()
	result, err = writeTree(t.Context(), filepath.Join(parent, "output"), blocks, new(repository.Progress), func(visit func(journal.ExportedEntry) error) error {
		for _, entry := range getEntries(parent) {
			if err := visit(entry); err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(t, fs.WalkDir(os.DirFS(parent), ".", func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return result, paths, err
}

func TestNoNameOrSymlinkLeadsOutOfTheDirectory(t *testing.T) {
	result, paths, err := writeEntries(t, nil, func(parent string) []journal.ExportedEntry {
		return []journal.ExportedEntry{
			newFile("../escaped", 1), newFile(filepath.Join(parent, "escaped"), 1), newFile("a/../../escaped", 1), newFile("", 1), newFile("nul\x00", 1),
			{Path: "../directory", Kind: api.KindDirectory},
			{Path: "up", Kind: api.KindSymlink, Target: ".."}, newFile("up/escaped", 1), {Path: "up/directory", Kind: api.KindDirectory},
			{Path: "absolute", Kind: api.KindSymlink, Target: filepath.Join(parent, "escaped")}, newFile("absolute", 1),
			newFile("plain", 1, 2),
		}
	})
	require.NoError(t, err)
	require.Equal(t, []string{".", "output", "output/absolute", "output/plain", "output/up"}, paths)
	require.EqualValues(t, 9, result.FailureCount)
}

func TestIncompleteFileIsNotLeftBehind(t *testing.T) {
	short := newFile("short", 1)
	short.Size++
	entries := func(string) []journal.ExportedEntry {
		return []journal.ExportedEntry{newFile("damaged", 1, 7, 1), short, newFile("empty"), newFile("whole", 1, 2, 3)}
	}
	result, paths, err := writeEntries(t, fakeBlocks{{Size: 7}: repository.ErrBlockUnreadable}, entries)
	require.NoError(t, err)
	require.Equal(t, []string{".", "output", "output/empty", "output/whole"}, paths)
	require.Equal(t, []int64{2, 2, 6}, []int64{result.FailureCount, result.FileCount, result.Bytes})

	_, paths, err = writeEntries(t, fakeBlocks{{Size: 7}: syscall.ECONNREFUSED}, entries)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.Subset(t, []string{".", "output", "output/empty", "output/whole"}, paths)
}
