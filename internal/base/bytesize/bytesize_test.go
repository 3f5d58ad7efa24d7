package bytesize

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseReadsADecimalPoint(t *testing.T) {
	byteCount, err := Parse("1.5TB")
	require.NoError(t, err)
	require.EqualValues(t, 1_500_000_000_000, byteCount)
}

// It is the regression test of X323.
func FuzzParseRefusesEveryComma(f *testing.F) {
	for _, text := range []string{"1,5TB", "1,500 MB", ",5GB", "1,000,000", "2GiB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, err := Parse(text)
		require.True(t, err != nil || !strings.Contains(text, ","), text)
	})
}
