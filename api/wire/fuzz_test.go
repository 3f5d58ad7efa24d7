package wire_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
)

func encodeSeedEntry(f *testing.F) []byte {
	blocks := block.List{block.New([]byte("a")).Ref}
	encoded, err := wire.EncodeEntry(&api.JournalEntry{Seq: 7, User: "alice", Device: "d", Time: time.Unix(5, 6), Changes: []api.Change{{
		Op: api.ChangeMove, OldPath: "a",
		FileState: api.FileState{
			FileID: 2, ParentID: 1, Path: "b", Kind: api.KindFile, Size: 1, ContentID: blocks.ContentID(), Blocks: blocks,
			Attributes: api.Attributes{ModifiedTime: time.Unix(8, 9), Target: "t"},
		},
	}}})
	require.NoError(f, err)
	return encoded
}

func FuzzDecodeEntryRoundTrips(f *testing.F) {
	f.Add(encodeSeedEntry(f))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := wire.DecodeEntry(encoded)
		file, fileError := wire.DecodeFile(encoded)
		require.Equal(t, err == nil && len(entry.Changes) == 1, fileError == nil)
		if err != nil {
			return
		}
		if fileError == nil {
			require.Equal(t, entry.Changes[0].FileState, file.FileState)
			require.Equal(t, entry.Seq, file.Revision)
		}
		reencoded, err := wire.EncodeEntry(&entry)
		require.NoError(t, err)
		decoded, err := wire.DecodeEntry(reencoded)
		require.NoError(t, err)
		require.Equal(t, entry, decoded)
	})
}

func FuzzListingDoesNotAliasItsEncoding(f *testing.F) {
	seed, err := (&wire.Listing{Seq: 7, HistoryId: "history", NextPageToken: "token", Files: [][]byte{encodeSeedEntry(f)}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var copied, aliased wire.Listing
		if copied.UnmarshalVT(encoded) != nil {
			return
		}
		buffer := bytes.Clone(encoded)
		require.NoError(t, aliased.UnmarshalVTUnsafe(buffer))
		actual, err := aliased.ToAPI()
		clear(buffer)
		expected, expectedError := copied.ToAPI()
		require.Equal(t, expectedError, err)
		require.Equal(t, expected, actual)
		if err == nil {
			require.Len(t, actual.Files, len(copied.Files))
		}
	})
}
