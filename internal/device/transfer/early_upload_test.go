package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

// stagingServer records the staged blocks whose uploaded bytes were right.
type stagingServer struct {
	Server
	staged block.List
}

func (*stagingServer) RepeatUpload(ctx context.Context, _ api.NamespaceID, list block.List, source io.ReaderAt, _ func(int64), _ []block.Hash) (content client.Content, err error) {
	for _, ref := range list {
		content.Blocks = append(content.Blocks, api.BlockClaim{Ref: ref})
	}
	return content, verifyBlocks(ctx, source, list)
}

func (s *stagingServer) StagePage(_ context.Context, _ api.NamespaceID, claims []api.BlockClaim) (block.Hash, error) {
	for _, claim := range claims {
		s.staged = append(s.staged, claim.Ref)
	}
	return block.Hash{}, nil
}

// slowTailReader delays each read from tailOffset on.
type slowTailReader struct {
	io.ReaderAt
	tailOffset int64
	delay      time.Duration
}

func (r slowTailReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= r.tailOffset {
		time.Sleep(r.delay)
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestOnlyASlowHashUploadsItsFinishedSections(t *testing.T) {
	const blockSize, sectionSize = 64 << 10, 128 << 10
	data, chunking := make([]byte, 2*sectionSize+100), block.Chunking{Chunker: block.Fixed, BlockSize: blockSize}
	_, _ = rand.Read(data)
	expected, err := chunking.HashFile(t.Context(), bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	for delay, expectedStaged := range map[time.Duration]block.List{0: nil, 2 * earlyUploadDelay: expected[:4]} {
		synctest.Test(t, func(t *testing.T) {
			server := &stagingServer{}
			transfers := &Manager{Server: server, Chunking: chunking}
			list, err := transfers.hashWhileUploading(t.Context(), slowTailReader{bytes.NewReader(data), 2 * sectionSize, delay}, int64(len(data)), sectionSize)
			require.NoError(t, err)
			require.Equal(t, expected, list)
			require.Equal(t, expectedStaged, server.staged)
		})
	}
}
