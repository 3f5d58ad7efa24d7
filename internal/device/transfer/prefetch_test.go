package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestDownloadTakesThePrefetchOfARewrittenFile(t *testing.T) {
	const blockCount = 8
	manager := &Manager{}
	prefetch, file := manager.AddPrefetch("prefetch/1", "staging"), &File{Path: "staging/1"}
	for index := range byte(blockCount) {
		first, rewritten := block.New([]byte{1, index}).Ref, block.New([]byte{2, index}).Ref
		prefetch.announced[first], file.blocks = 2*int64(index), append(file.blocks, rewritten)
		if index < blockCount-1 { // The commit precedes the last announcement.
			prefetch.announced[rewritten] = 2 * int64(index)
		}
	}
	require.Nil(t, manager.takePrefetch(&File{Path: "staging/2", blocks: file.blocks[:1]}))
	require.Same(t, prefetch, manager.takePrefetch(file))
}
