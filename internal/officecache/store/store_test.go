package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestStoreMatchesAnLRUModelAcrossRestarts(t *testing.T) {
	const capacity = 10 * allocationUnit
	var blocks []block.Block
	for index := range 12 {
		blocks = append(blocks, block.New(bytes.Repeat([]byte{byte(index)}, 1+1000*index)))
	}
	type modelEntry struct {
		block.Block
		grantTime time.Time
	}
	for seed := range uint64(5) {
		random, directory, now := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), time.Unix(1e9, 0)
		subject, err := Open(directory, capacity, now)
		require.NoError(t, err)
		var model []modelEntry // The oldest grant first.
		sumModelSizes := func() (size int64) {
			for _, stored := range model {
				size += getAllocatedSize(stored.Ref)
			}
			return size
		}
		for range 300 {
			now = now.Add(timePrecision)
			chosen := blocks[random.IntN(len(blocks))]
			isChosen := func(stored modelEntry) bool { return stored.Ref == chosen.Ref }
			isStored := slices.ContainsFunc(model, isChosen)
			switch random.IntN(10) {
			case 0:
				require.NoError(t, subject.Close())
				subject, err = Open(directory, capacity, now)
				require.NoError(t, err)
			case 1:
				require.Equal(t, isStored, subject.Discard(chosen.Ref), "seed %d", seed)
				model = slices.DeleteFunc(model, isChosen)
			case 2:
				cutoff := now.Add(-6 * timePrecision)
				subject.DeleteUnused(cutoff)
				model = slices.DeleteFunc(model, func(stored modelEntry) bool { return stored.grantTime.Before(cutoff) })
			default:
				require.Equal(t, isStored, subject.RecordGrant(chosen.Ref, now), "seed %d", seed)
				if !isStored {
					require.NoError(t, subject.Put(chosen.Ref, chosen.Data, now))
					require.NoError(t, os.Chtimes(subject.getPath(chosen.Ref), now, now))
				}
				require.Equal(t, chosen.Data, readBlock(t, subject, chosen.Ref))
				for model = append(slices.DeleteFunc(model, isChosen), modelEntry{chosen, now}); sumModelSizes() > capacity; {
					model = model[1:]
				}
			}
			blockCount, usedBytes := subject.GetUsage()
			paths, err := filepath.Glob(filepath.Join(directory, blocksName, "*", "*"))
			require.NoError(t, err)
			require.Equal(t, []int{len(model), len(model), int(sumModelSizes())}, []int{blockCount, len(paths), int(usedBytes)}, "seed %d", seed)
		}
		require.NoError(t, subject.Close())
	}
}

func readBlock(t *testing.T, subject *Store, ref block.Ref) []byte {
	file, err := subject.OpenBlock(ref)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func TestOpenRemovesWhatACrashLeftAndRefusesASecondProcess(t *testing.T) {
	directory, whole, emptied := t.TempDir(), block.New([]byte("whole")), block.New([]byte("emptied"))
	subject, err := Open(directory, 1<<20, time.Now())
	require.NoError(t, err)
	require.NoError(t, subject.Put(whole.Ref, whole.Data, time.Now()))
	require.NoError(t, subject.Put(emptied.Ref, emptied.Data, time.Now()))
	require.NoError(t, os.Truncate(subject.getPath(emptied.Ref), 0))
	partialPath := filepath.Join(directory, incomingName, "partial")
	require.NoError(t, os.WriteFile(partialPath, []byte("par"), 0o600))
	_, err = Open(directory, 1<<20, time.Now())
	assert.ErrorContains(t, err, "another cache is using")
	require.NoError(t, subject.Close())

	subject, err = Open(directory, 1<<20, time.Now())
	require.NoError(t, err)
	defer subject.Close()
	assert.Equal(t, whole.Data, readBlock(t, subject, whole.Ref))
	assert.NoFileExists(t, subject.getPath(emptied.Ref))
	assert.NoFileExists(t, partialPath)
	tooLarge := block.New(make([]byte, 1<<20+1))
	assert.Error(t, subject.Put(tooLarge.Ref, tooLarge.Data, time.Now()))
	assert.True(t, subject.RecordGrant(whole.Ref, time.Now()), "a block that cannot fit evicts nothing")
}
