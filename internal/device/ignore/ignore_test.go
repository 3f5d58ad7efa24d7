package ignore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const cleanPatterns = "*.tmp\n# comment\n!keep.tmp\ncache/\n/top\nshots/**/proxy\n"

func TestEveryEncodingOfThePatternFileReadsAlike(t *testing.T) {
	windowsPatterns := strings.ReplaceAll(cleanPatterns, "\n", "\r\n\r\n \t\r\n")
	utf16Patterns, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsPatterns)
	require.NoError(t, err)
	for _, patterns := range []string{cleanPatterns, strings.TrimSpace(cleanPatterns), windowsPatterns, "\ufeff" + windowsPatterns, utf16Patterns} {
		rules := ParseRules([]byte(patterns), nil)
		require.NoError(t, rules.Problem)
		for path, expected := range map[string]bool{
			"a/b.tmp": true, "keep.tmp": false, "cache/keep.tmp": true, "cache": false, "top": true, "a/top": false,
			"shots/1/2/proxy/f": true, "# comment": false, "other": false, FileName: false,
		} {
			assert.Equal(t, expected, rules.IsIgnored(path, false), "path %q, patterns %q", path, patterns)
		}
	}
}

func TestExclusionsMatchWholeNamesInAnySpelling(t *testing.T) {
	rules := ParseRules([]byte("!Archive"), []string{"Archive/2026"})
	assert.True(t, rules.IsIgnored("archive/2026/f", false))
	assert.False(t, rules.IsIgnored("Archive/2026b", true))
	assert.False(t, rules.IsIgnored("Archive", true))
}

func FuzzStateDirectoryIsAlwaysIgnored(f *testing.F) {
	f.Add([]byte("!.tessera\n!**\n[\n!\n/"), "a/b")
	f.Fuzz(func(t *testing.T, patterns []byte, path string) {
		rules := ParseRules(patterns, nil)
		require.True(t, rules.IsIgnored(".TESSERA/"+path, false))
		if rules.IsIgnored(path, true) {
			require.True(t, rules.IsIgnored(path+"/child", false))
		}
	})
}
