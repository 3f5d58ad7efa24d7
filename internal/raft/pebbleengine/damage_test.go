package pebbleengine

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// readAllValues returns the concatenated values of the database in the root of disk.
func readAllValues(disk vfs.FS) (values string, err error) {
	engine, err := Open(disk, "/", slog.New(slog.DiscardHandler), func(error) {})
	if err != nil {
		return "", err
	}
	defer engine.Close()
	view := engine.NewView()
	defer view.Close()
	for _, value := range view.Scan(nil, nil) {
		values += string(value)
	}
	return values, view.Err()
}

func TestDamageToAnyFileYieldsErrCorruptOrAPrefixOfTheCommits(t *testing.T) {
	const offsetStride = 29
	disk := vfs.NewCrashableMem()
	engine, err := Open(disk, "/", slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	for _, key := range []string{"a", "b", "c"} {
		batch := engine.NewBatch()
		batch.Set([]byte(key), []byte(key))
		require.NoError(t, batch.Commit())
		batch.Close()
		require.NoError(t, engine.Flush())
	}
	require.NoError(t, engine.Close())

	checkReplacement := func(name string, content []byte, description string) {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, damaged.Remove(name))
		if content != nil {
			file, err := damaged.Create(name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(slices.Clone(content))
			require.NoError(t, errors.Join(err, file.Close()))
		}
		if values, err := readAllValues(damaged); err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "%s: %s", name, description)
		} else {
			require.Contains(t, []string{"", "a", "ab", "abc"}, values, "%s: %s", name, description)
		}
	}
	names, err := disk.List("/")
	require.NoError(t, err)
	for _, name := range names {
		original, err := disk.UnsafeGetFileDataBuffer(name)
		require.NoError(t, err)
		checkReplacement(name, nil, "deletion")
		for offset := 0; offset < len(original); offset += offsetStride {
			flipped := slices.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			checkReplacement(name, flipped, fmt.Sprint("bit flip at offset ", offset))
			checkReplacement(name, original[:offset], fmt.Sprint("truncation at offset ", offset))
		}
	}
}
