package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func FuzzDecodeContents(f *testing.F) {
	for _, content := range []*journalpb.Content{
		{Blocks: block.List{block.New([]byte("a")).Ref}.Pack()},
		{Paged: &journalpb.PagedContent{BlockCount: 40, PageHashes: make([]byte, block.HashSize), PageSizes: []int64{40}}},
	} {
		seed, err := content.MarshalVT()
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		compact := &journalpb.Content{}
		if compact.UnmarshalVT(encoded) != nil {
			return
		}
		if contents, err := decodeContents([]*journalpb.Content{compact}); err == nil {
			require.Len(t, compact.Paged.GetPageSizes(), len(contents[0].Pages))
			require.True(t, compact.Paged != nil || bytes.Equal(compact.Blocks, contents[0].Blocks.Pack()))
		}
	})
}
