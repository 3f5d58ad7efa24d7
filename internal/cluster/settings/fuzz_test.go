package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func FuzzParseAssignments(f *testing.F) {
	f.Add(BlockSize.Key+" = 64KiB", BlockSize.Key+"=1.5 MB")
	f.Fuzz(func(t *testing.T, first, second string) {
		textByKey, err := ParseAssignments([]string{first, second})
		store := new(Store)
		if replaceError := store.Replace(textByKey); err == nil {
			require.NoError(t, replaceError)
		}
		require.NoError(t, block.Chunking{Chunker: block.Fixed, BlockSize: BlockSize.Get(store)}.Validate())
	})
}
