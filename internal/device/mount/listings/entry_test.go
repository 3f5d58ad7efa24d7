package listings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

func FuzzDecodedEntryEncodesToItself(f *testing.F) {
	original := Entry{
		FileID: 7, ParentID: 1, Name: "cut", Kind: api.KindFile, Revision: 3, Size: 1, Blocks: block.List{block.New([]byte{1}).Ref},
		Attributes: api.Attributes{ModifiedTime: time.Unix(-5, 9).UTC(), IsExecutable: true, Target: "x"},
	}
	decoded, err := decodeEntry(original.encode())
	require.NoError(f, err)
	require.Equal(f, original, decoded)
	f.Add(original.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := decodeEntry(encoded); err == nil {
			again, err := decodeEntry(entry.encode())
			require.NoError(t, err)
			require.Equal(t, entry.encode(), again.encode())
		}
	})
}
