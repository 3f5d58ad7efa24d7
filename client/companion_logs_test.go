package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// pathReader returns the path of a file as its content.
type pathReader struct{}

func (pathReader) ReadRange(_ context.Context, _ api.NamespaceID, file api.FileInfo, buffer []byte, _ int64) error {
	switch copy(buffer, file.Path); file.Path {
	case "lost":
		return api.NewProblem(api.CodeBlockLost, "no copy")
	case "timeout":
		return context.DeadlineExceeded
	}
	return nil
}

func TestALogIsConfirmedByEitherHeader(t *testing.T) {
	listVersions := func(content string) []api.FileInfo {
		var file api.FileInfo
		file.Kind, file.Size, file.Path = api.KindFile, int64(len(content)), content
		return []api.FileInfo{{}, file}
	}
	for _, testCase := range []struct {
		name, primary, sibling string
		isExpected             bool
	}{
		{"a-journal", "text", "text", false},
		{"a-journal", "8BPS\x00", "8BPS\x00", false},
		{"a.wal", "text", "", false},
		{"a-wal", "SQLite format 3\x00", "", true},
		{"a-wal", "ciphertext", "\x37\x7f\x06\x82", true},
		{"a-journal", "lost", "\xd9\xd5\x05\xf9", true},
		{"a.wal", "GRAPH\x00", "log", true},
		{"a.dbf", "shapes", "table", true},
	} {
		isCompanion, err := ConfirmCompanion(t.Context(), pathReader{}, 1, testCase.name, listVersions(testCase.primary), listVersions(testCase.sibling))
		require.NoError(t, err)
		require.Equal(t, testCase.isExpected, isCompanion, "%+v", testCase)
	}
	_, err := ConfirmCompanion(t.Context(), pathReader{}, 1, "a-wal", listVersions("timeout"), nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
