package localfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadsLeaveTheAccessTime(t *testing.T) {
	filePath, expected := filepath.Join(t.TempDir(), "poster"), time.Unix(1, 0)
	require.NoError(t, errors.Join(os.WriteFile(filePath, []byte("r1"), 0o600), os.Chtimes(filePath, expected, time.Time{})))
	root, err := OpenRoot(filepath.Dir(filePath), false)
	require.NoError(t, err)
	defer root.Close()
	file, err := root.Open("poster")
	require.NoError(t, err)
	_, err = file.ReadAt(make([]byte, 2), 0)
	var stat unix.Stat_t
	require.NoError(t, errors.Join(err, file.Close(), unix.Stat(filePath, &stat)))
	require.Equal(t, expected.UnixNano(), stat.Atim.Nano())
}
