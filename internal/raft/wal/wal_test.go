package wal

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

const firstFileName = "/raft-1.log"

// writeTerm writes a frame that is identified by the term of its only record.
func writeTerm(log *Log, term uint64, isCheckpoint bool) error {
	return log.Write([]*replicapb.LogRecord{{Term: term}}, isCheckpoint)
}

func listTerms(records []*replicapb.LogRecord) []uint64 {
	terms := []uint64{}
	for _, record := range records {
		terms = append(terms, record.Term)
	}
	return terms
}

func replayTerms(t *testing.T, filesystem vfs.FS, directory string) []uint64 {
	log, records, err := Open(filesystem, directory)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return listTerms(records)
}

func encodeSampleFile(t testing.TB) []byte {
	filesystem := vfs.NewMem()
	log, _, err := Open(filesystem, "/")
	require.NoError(t, err)
	for term := range uint64(3) {
		require.NoError(t, writeTerm(log, term+1, term == 0))
	}
	file, err := filesystem.Open(firstFileName)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func TestReusedFileHidesFramesOfEarlierGenerations(t *testing.T) {
	directory := t.TempDir()
	for generation := range uint64(5) {
		log, _, err := Open(vfs.Default, directory)
		require.NoError(t, err)
		expected := []uint64{1, 2, 3, 4, 5}[:5-generation]
		for _, term := range expected {
			require.NoError(t, writeTerm(log, term, term == 1))
		}
		require.NoError(t, log.Close())
		require.Equal(t, expected, replayTerms(t, vfs.Default, directory))
	}
}

func TestPaddedFileReplaysExactlyItsFrames(t *testing.T) {
	disk, directory := vfs.Default, t.TempDir()
	log, _, err := Open(disk, directory)
	require.NoError(t, err)
	defer log.Close()
	var expected []uint64
	fileSizes := map[int64]bool{}
	for term := range uint64(24) {
		record := &replicapb.LogRecord{Term: term, Entries: []*replicapb.Entry{{Data: make([]byte, paddingSize/8)}}}
		require.NoError(t, log.Write([]*replicapb.LogRecord{record}, term == 0))
		expected = append(expected, term)
		require.Equal(t, expected, replayTerms(t, disk, directory))
		info, err := disk.Stat(directory + firstFileName)
		require.NoError(t, err)
		fileSizes[info.Size()] = true
	}
	require.Less(t, len(fileSizes), len(expected)/3)
}

func TestPowerLossAfterAnyFailedOperationKeepsCompletedWrites(t *testing.T) {
	for failureIndex := 1; ; failureIndex++ {
		disk, operationCount := vfs.NewCrashableMem(), 0
		log, _, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount == failureIndex {
				return errorfs.ErrInjected
			}
			return nil
		})), "/")
		expected := []uint64{}
		for term := uint64(1); term <= 10 && err == nil; term++ {
			isCheckpoint := term%3 == 1
			if err = writeTerm(log, term, isCheckpoint); err != nil {
				require.ErrorIs(t, writeTerm(log, term, true), errorfs.ErrInjected, "a failed write must not be retried")
			} else if expected = append(expected, term); isCheckpoint {
				expected = []uint64{term}
			}
		}
		require.Equal(t, expected, replayTerms(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/"))
		if operationCount < failureIndex {
			require.NoError(t, err)
			return
		}
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}
}

func TestDamageAtAnyOffsetYieldsAShorterPrefix(t *testing.T) {
	content := encodeSampleFile(t)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			_, records, err := decodeFile(damaged)
			require.NoError(t, err)
			require.Less(t, len(records), 3)
			require.Equal(t, []uint64{1, 2}[:len(records)], listTerms(records))
		}
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	content := encodeSampleFile(t)
	binary.BigEndian.PutUint32(content[4:], formatVersion+1)
	binary.BigEndian.PutUint32(content[16:], crc32.Checksum(content[:16], crcTable))
	_, _, err := decodeFile(content)
	require.ErrorIs(t, err, group.ErrUnsupportedFormat)
}

func FuzzDecodeFile(f *testing.F) {
	sample := encodeSampleFile(f)
	f.Add(sample)
	f.Add(sample[fileHeaderSize:])
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, records, err := decodeFile(content); err != nil {
			require.Empty(t, records)
		}
		if _, records, err := decodeFile(slices.Concat(sample, content)); err == nil {
			require.Equal(t, []uint64{1, 2, 3}, listTerms(records[:3]), "trailing bytes must not hide valid frames")
		}
	})
}

// BenchmarkWrite compares a durable 4 KiB write to a new file and to a reused one.
func BenchmarkWrite(b *testing.B) {
	records := []*replicapb.LogRecord{{Entries: []*replicapb.Entry{{Data: make([]byte, 4<<10)}}}}
	for name, isReused := range map[string]bool{"append": false, "overwrite": true} {
		b.Run(name, func(b *testing.B) {
			log, _, err := Open(vfs.Default, b.TempDir())
			require.NoError(b, err)
			defer log.Close()
			if isReused {
				require.NoError(b, log.Write(slices.Repeat(records, 2*b.N), true))
				require.NoError(b, log.Write(nil, true))
			}
			b.ResetTimer()
			for index := range b.N {
				require.NoError(b, log.Write(records, index == 0))
			}
		})
	}
}
