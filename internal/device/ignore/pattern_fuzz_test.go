package ignore

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParsedPatternHasValidSyntax(f *testing.F) {
	f.Add(`!/a/**/[^[:alpha:]a-\]]?\ /`)
	f.Fuzz(func(t *testing.T, line string) {
		parsed, isValid := parsePattern(line)
		for index := 0; isValid && index < len(parsed.segments); index++ {
			_, err := path.Match(parsed.segments[index], "")
			require.NoError(t, err, "segment %q", parsed.segments[index])
		}
	})
}
