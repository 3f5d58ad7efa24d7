package api_test

import (
	"bytes"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

func TestInvalidPathsAreRefused(t *testing.T) {
	for _, path := range []string{"", "/a", "a/", "a//b", "a/../b", ".", "a\x00", "\xff", strings.Repeat("a", 256), strings.Repeat("a/", 256) + "a"} {
		require.Equal(t, api.CodeInvalidPath, api.GetCode(api.ValidatePath(path)), "%q", path)
	}
	require.NoError(t, api.ValidatePath("Job 7/16:9/..final?.mov"))
}

func TestNamesFoldByCaseAndNormalization(t *testing.T) {
	require.Equal(t, api.FoldName("CAF\u00c9.psd"), api.FoldName("cafe\u0301.PSD"))
	require.Equal(t, api.FoldName("STRASSE"), api.FoldName("stra\u00dfe"))
	require.NotEqual(t, api.FoldName("cafe"), api.FoldName("caf\u00e9"))
}

func FuzzValidatePath(f *testing.F) {
	f.Add("a/Caf\u00e9")
	f.Fuzz(func(t *testing.T, path string) {
		if api.ValidatePath(path) == nil {
			require.True(t, fs.ValidPath(path))
			require.Equal(t, api.FoldName(path), api.FoldName(norm.NFD.String(path)))
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add("00000000000000ff:12:history")
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := api.ParseCursor(text); err == nil {
			reparsed, err := api.ParseCursor(cursor.String())
			require.NoError(t, err)
			require.Equal(t, cursor, reparsed)
		}
	})
}

func FuzzReadBlockFrame(f *testing.F) {
	f.Add(append(block.New([]byte("abc")).AppendPacked(nil), "abc"...))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, err := api.ReadBlockFrame(bytes.NewReader(input), nil); err == nil {
			require.True(t, bytes.HasPrefix(input, append(frame.AppendPacked(nil), frame.Data...)))
		}
	})
}
