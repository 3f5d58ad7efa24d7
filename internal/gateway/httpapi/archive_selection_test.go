package httpapi

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestFileIDRangesAreAscendingAndDisjoint(t *testing.T) {
	ranges, err := parseFileIDRanges("4-9,12")
	require.NoError(t, err)
	require.Equal(t, fileIDRanges{{4, 9}, {12, 12}}, ranges)
	for _, text := range []string{"", "0", "4,", "4-", "-4", "9-4", "4-9,9", "5,4", "1-2-3", "x", "9223372036854775808"} {
		_, err := parseFileIDRanges(text)
		require.ErrorContains(t, err, "parameter children", "text %q", text)
	}
}

func FuzzFileIDRanges(f *testing.F) {
	for fileID := range uint64(15) {
		f.Add("2,4-9,12-13", fileID)
	}
	f.Fuzz(func(t *testing.T, text string, number uint64) {
		ranges, _ := parseFileIDRanges(text) // An error leaves no range.
		fileID := api.FileID(number)
		expected := slices.ContainsFunc(ranges, func(r fileIDRange) bool { return r.first <= fileID && fileID <= r.last })
		require.Equal(t, expected, ranges.contains(fileID))
	})
}
