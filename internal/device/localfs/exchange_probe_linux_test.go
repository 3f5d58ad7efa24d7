package localfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProbeDetectsARenameThatIgnoresTheExchangeFlag(t *testing.T) {
	root, err := OpenRoot(t.TempDir(), false)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.MakeDirectory("staging"))
	require.NoError(t, root.(*linuxRoot).probeExchange("staging", unix.RENAME_EXCHANGE))
	require.ErrorIs(t, root.(*linuxRoot).probeExchange("staging", 0), unix.ENOENT)
	entries, err := root.ReadDirectory("staging")
	require.NoError(t, err)
	require.Empty(t, entries)
}
