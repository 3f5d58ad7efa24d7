package cache

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readcache"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startPlayback reads the start of file through a new read cache, and waits until read-ahead has fetched the rest.
func (o *office) startPlayback(server readcache.Server, file savedFile) *readcache.Cache {
	reads, err := readcache.Open(readcache.Config{Directory: o.t.TempDir(), Size: 64 << 20, Server: server})
	require.NoError(o.t, err)
	o.t.Cleanup(func() { require.NoError(o.t, reads.Close()) })
	reader := reads.NewReader(readcache.Content{Namespace: o.namespace, FileID: file.FileID, Revision: file.Revision, ContentID: file.ContentID, Size: file.Size})
	defer reader.Close()
	buffer := make([]byte, 2*blockSize)
	_, err = reader.ReadAt(o.t.Context(), buffer, 0)
	require.NoError(o.t, err)
	require.True(o.t, bytes.Equal(file.content[:len(buffer)], buffer))
	testcluster.WaitUntil(o.t, "the other blocks are cached", func() bool {
		return !slices.ContainsFunc(file.refs[2:], func(ref block.Ref) bool {
			return !reads.ReadCachedBlock(o.namespace, file.FileID, ref, buffer[:ref.Size])
		})
	})
	return reads
}

type fetchCounter struct {
	*client.Client
	blockCount atomic.Int64
}

func (f *fetchCounter) FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	f.blockCount.Add(int64(len(refs)))
	return f.Client.FetchBlocks(ctx, namespace, refs, receive)
}

func TestReadAheadUsesTheOfficeCacheAndServesHydration(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 12), o.startCache(t.TempDir())
	var reads *readcache.Cache
	testcluster.WaitUntil(t, "the office cache serves a playback", func() bool { // On a busy machine, a device may leave a healthy cache.
		reads = o.startPlayback(o.connectWithCache(o.alice.Token, cache.url), file)
		return cache.getMetric("tessera_cache_served_bytes_total") >= 10*blockSize
	})

	directory := t.TempDir()
	root, err := localfs.OpenRoot(directory, false)
	require.NoError(t, err)
	defer root.Close()
	server := &fetchCounter{Client: o.alice.Client}
	stubs, err := stub.Open(stub.Config{Filesystem: root, Namespace: o.namespace, Server: server, ReadCache: reads})
	require.NoError(t, err)
	defer stubs.Close()
	staged, err := stubs.StageContent(t.Context(), localfs.Placeholder{FileID: file.FileID, Revision: file.Revision, ContentID: file.ContentID, Size: file.Size})
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(directory, staged.Path))
	require.NoError(t, err)
	require.True(t, bytes.Equal(file.content, content))
	require.EqualValues(t, 2, server.blockCount.Load(), "the first read was a range")
}
