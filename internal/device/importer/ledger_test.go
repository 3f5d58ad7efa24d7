package importer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func FuzzRecordsSurviveATornOne(f *testing.F) {
	f.Add(uint64(7), uint8(5))
	f.Add(uint64(1)<<40, uint8(11))
	f.Fuzz(func(t *testing.T, seq uint64, tornSize uint8) {
		torn := formatRecord(api.Seq(seq + 1))[:tornSize%8]
		revisions := parseRecords(slices.Concat(formatRecord(api.Seq(seq)), torn, formatRecord(api.Seq(seq+2))))
		require.Equal(t, map[api.Seq]bool{api.Seq(seq): true, api.Seq(seq + 2): true}, revisions)
	})
}
