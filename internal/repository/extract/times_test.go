package extract

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
)

func TestFileWithoutAModificationTimeGetsThatOfItsCommit(t *testing.T) {
	var path string
	entry, commitTime := newFile("file", 10), time.Unix(1_700_000_000, 0)
	entry.TimeUnixNano = commitTime.UnixNano()
	_, _, err := writeEntries(t, nil, func(parent string) []journal.ExportedEntry {
		path = filepath.Join(parent, "output", entry.Path)
		return []journal.ExportedEntry{entry}
	})
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, commitTime.Unix(), info.ModTime().Unix())
}
