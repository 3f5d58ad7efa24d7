package transfer

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// blockServer answers only FetchBlocks.
type blockServer struct {
	Server
	blocks map[block.Hash][]byte
}

func (s blockServer) FetchBlocks(_ context.Context, _ api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	for index, ref := range refs {
		if err := receive(index, s.blocks[ref.Hash]); err != nil {
			return err
		}
	}
	return nil
}

// recordingFilesystem counts the calls on its writable files.
type recordingFilesystem struct {
	memfs.FS
	writebackBytes, oversizedWriteCount atomic.Int64
}

func (f *recordingFilesystem) OpenWritable(path string) (localfs.File, error) {
	file, err := f.FS.OpenWritable(path)
	return recordingFile{file, f}, err
}

type recordingFile struct {
	localfs.File
	filesystem *recordingFilesystem
}

func (f recordingFile) StartWriteback(_, length int64) { f.filesystem.writebackBytes.Add(length) }

func (f recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > maxWriteSize {
		f.filesystem.oversizedWriteCount.Add(1)
	}
	return f.File.WriteAt(data, offset)
}

func TestDownloadUsesBoundedWritesAndStartsWritebackForAnyBlockSize(t *testing.T) {
	expected := make([]byte, 2*batchSize+3*maxWriteSize+1)
	_, _ = rand.Read(expected)
	for _, blockSize := range []int{64 << 10, batchSize} {
		blocks, err := block.Chunking{Chunker: block.Fixed, BlockSize: blockSize}.SplitBytes(expected)
		require.NoError(t, err)
		server := blockServer{blocks: map[block.Hash][]byte{}}
		var list block.List
		for _, stored := range blocks {
			server.blocks[stored.Hash], list = stored.Data, append(list, stored.Ref)
		}
		database, err := statedb.Open(vfs.NewMem(), "", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		file := &File{NodeID: tree.RootID + 1, Path: "staging/download", Content: tree.Content{ID: list.ContentID(), Size: list.Size()}}
		require.NoError(t, database.RecordRemoteBlocks(file.NodeID, list))
		filesystem := &recordingFilesystem{FS: memfs.FS{Volume: memfs.NewVolume(time.Now)}}

		(&Manager{Server: server, Filesystem: filesystem, Database: database}).DownloadFiles(t.Context(), []*File{file})

		require.NoError(t, file.Err)
		actual, err := filesystem.ReadFile(file.Path)
		require.NoError(t, err)
		require.Equal(t, block.Sum(expected), block.Sum(actual))
		require.EqualValues(t, len(expected), filesystem.writebackBytes.Load(), "block size %d", blockSize)
		require.Zero(t, filesystem.oversizedWriteCount.Load(), "block size %d", blockSize)
	}
}
