package statedb

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamageToAnyByteOfTheLogLosesNoDurableSaveSilently(t *testing.T) {
	logger, original := slog.New(slog.DiscardHandler), vfs.NewCrashableMem()
	database, err := Open(original, "state", logger)
	require.NoError(t, err)
	state, err := database.Load()
	require.NoError(t, err)
	for range 2 {
		state.Cursor++
		require.NoError(t, database.Save(state, true))
	}
	require.NoError(t, database.Close())
	fileNames, err := original.List("state")
	require.NoError(t, err)
	logPath := "state/" + fileNames[slices.IndexFunc(fileNames, func(name string) bool { return strings.HasSuffix(name, ".log") })]
	info, err := original.Stat(logPath)
	require.NoError(t, err)
	for offset := range info.Size() {
		damaged := vfs.NewMem()
		_, err := vfs.Clone(original, damaged, "state", "state")
		require.NoError(t, err)
		file, err := damaged.OpenReadWrite(logPath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0xa5}, offset)
		require.NoError(t, errors.Join(err, file.Close()))
		if database, err = Open(damaged, "state", logger); err == nil {
			state, err = database.Load()
			require.NoError(t, database.Close())
		}
		if err == nil {
			require.EqualValues(t, 2, state.Cursor, "offset %d", offset)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}
