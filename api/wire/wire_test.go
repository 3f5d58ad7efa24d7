package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
)

func TestEntryRoundTripKeepsAnyTimestamp(t *testing.T) {
	blocks := block.List{block.New([]byte("a")).Ref}
	for _, mtime := range []time.Time{{}, time.Unix(0, 0), time.Unix(-1e10, 5), time.Unix(2e11, 999999999)} {
		expected := api.JournalEntry{Seq: 7, User: "alice", Device: "d", Time: time.Unix(5, 6).UTC(), Changes: []api.Change{{
			Op: api.ChangeMove, OldPath: "a",
			FileState: api.FileState{
				FileID: 2, ParentID: 1, Path: "b", Kind: api.KindFile, Size: 1, ContentID: blocks.ContentID(), Blocks: blocks, ConflictOf: 9,
				Attributes: api.Attributes{ModifiedTime: mtime.UTC(), IsExecutable: true, Target: "t"},
			},
		}}}
		encoded, err := wire.EncodeEntry(&expected)
		require.NoError(t, err)
		actual, err := wire.DecodeEntry(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func FuzzParseFramesIgnoresReadBoundaries(f *testing.F) {
	f.Add(wire.EntryFrame{Namespace: 1, Seq: 2, Encoded: []byte{8, 2}}.AppendTo([]byte(wire.HeartbeatFrame)), uint(9))
	f.Fuzz(func(t *testing.T, stream []byte, boundary uint) {
		expected, _, err := wire.ParseFrames(nil, stream)
		if err != nil {
			return
		}
		actual, consumed, err := wire.ParseFrames(nil, stream[:boundary%uint(len(stream)+1)])
		require.NoError(t, err)
		actual, _, err = wire.ParseFrames(actual, stream[consumed:])
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
