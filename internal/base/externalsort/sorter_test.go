package externalsort

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAgreesWithASortedSlice(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		newKey := func() string {
			key := make([]byte, random.IntN(5))
			for index := range key {
				key[index] = "\x00a\xff"[random.IntN(3)]
			}
			return string(key)
		}
		sorter := Sorter{maxRunBytes: 1 + random.IntN(2000)}
		var keys []string
		for range random.IntN(300) * int(min(seed, 1)) {
			key := newKey()
			keys = append(keys, key)
			require.NoError(t, sorter.Add([]byte(key), []byte(strings.Repeat(key, 3))))
		}
		slices.Sort(keys)
		table, err := sorter.Finish(t.Context())
		require.NoError(t, err)
		for range 20 {
			lower, upper := newKey(), []byte(newKey())
			if len(upper) == 0 {
				upper = nil
			}
			var expected, forward, backward []string
			for _, key := range keys {
				if key >= lower && (upper == nil || key < string(upper)) {
					expected = append(expected, key)
				}
			}
			for key, value := range table.Scan([]byte(lower), upper) {
				require.Equal(t, strings.Repeat(string(key), 3), string(value))
				forward = append(forward, string(key))
			}
			for key := range table.ScanReverse([]byte(lower), upper) {
				backward = append(backward, string(key))
			}
			slices.Reverse(backward)
			require.Equal(t, expected, forward, "seed %d", seed)
			require.Equal(t, expected, backward, "seed %d", seed)
			_, isFound := table.Get([]byte(lower))
			require.Equal(t, slices.Contains(keys, lower), isFound, "seed %d", seed)
		}
		require.NoError(t, table.Err())
		sorter.Close()
	}
}

func TestMemoryIsBoundedAndFilesHaveNoName(t *testing.T) {
	const maxRunBytes = 64 << 10
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	sorter := Sorter{maxRunBytes: maxRunBytes}
	defer sorter.Close()
	for range 10_000 {
		require.NoError(t, sorter.Add(make([]byte, 36), make([]byte, 64)))
	}
	require.Less(t, cap(sorter.arena), 2*maxRunBytes)
	if entries, _ := os.ReadDir(directory); runtime.GOOS != "windows" {
		require.Empty(t, entries)
	}
}

func TestFailuresAreReported(t *testing.T) {
	var sorter Sorter
	require.NoError(t, sorter.Add([]byte("key"), nil))
	table, err := sorter.Finish(t.Context())
	require.NoError(t, err)
	sorter.Close()
	_, isFound := table.Get([]byte("key"))
	require.False(t, isFound)
	require.ErrorIs(t, table.Err(), os.ErrClosed)

	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	_, err = new(Sorter).Finish(t.Context())
	require.ErrorContains(t, err, "TMPDIR")
}
