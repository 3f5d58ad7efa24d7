package journal

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestLargeEntryIsChargedOnceAndOnlyFromVersion5(t *testing.T) {
	const namespace, seq, readCount, sizeCost = 1, 2, 3, 50
	state := kv.NewMemory()
	changes := []*wire.Change{{Path: strings.Repeat("p", sizeCost*bytesPerLookup)}}
	state.Set(newKey(prefixEntry, namespace, seq), encodeRecord(&wire.JournalEntry{Seq: seq, User: "ana", Device: "laptop", TimeUnixNano: 7, Changes: changes}))
	for version, expectedCost := range map[uint32]int{4: readCount, 5: readCount + sizeCost} {
		execution := newTransaction(&journalpb.ShardState{FormatVersion: version}, &writeBuffer{Reader: state}, &Events{}, &journalpb.Command{Namespace: namespace}, 0)
		for range readCount {
			require.Equal(t, encodeRecord(&wire.JournalEntry{Seq: seq, User: "ana", Device: "laptop", TimeUnixNano: 7}), encodeRecord(execution.getEntryHeader(seq)))
		}
		require.Equal(t, expectedCost, execution.countLookups(), "version %d", version)
	}
}
