package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// keyCountMachine answers every command with the number of keys that it was created with.
type keyCountMachine int

func (m keyCountMachine) Apply(kv.ReadWriter, uint64, []byte) any { return int(m) }

func openMachine(t *testing.T, state kv.Reader) multiraft.StateMachine {
	machine, err := WrapFactory(func(_ multiraft.GroupID, state kv.Reader) (multiraft.StateMachine, error) {
		return keyCountMachine(len(hashValues(state))), nil
	})(0, state)
	require.NoError(t, err)
	return machine
}

func generateState(valueSizes ...int) *kv.Memory {
	state, random := kv.NewMemory(), rand.NewChaCha8([32]byte{})
	for index, size := range valueSizes {
		value := make([]byte, size)
		_, _ = random.Read(value)
		state.Set(fmt.Appendf(nil, "key-%03d", index), value)
	}
	return state
}

func hashValues(state kv.Reader) map[string][sha256.Size]byte {
	hashByKey := map[string][sha256.Size]byte{}
	for key, value := range state.Scan([]byte("A"), nil) {
		hashByKey[string(key)] = sha256.Sum256(value)
	}
	return hashByKey
}

func encodeFile(t testing.TB, states ...kv.Reader) []byte {
	var file bytes.Buffer
	header := &backuppb.Header{FormatVersion: formatVersion, GroupCount: uint32(len(states))}
	require.NoError(t, writeFile(&file, header, func(group uint32) error {
		return writeGroup(&file, group, states[group], func(int) error { return nil })
	}))
	return file.Bytes()
}

// applyChunk imports through a new state machine, as after a restart.
func applyChunk(t *testing.T, state kv.ReadWriter, backupID string, chunkIndex uint64, chunk *Chunk) error {
	command, err := encodeImportCommand(&backuppb.ImportRequest{BackupId: backupID, ChunkIndex: chunkIndex, Chunk: chunk})
	require.NoError(t, err)
	require.LessOrEqual(t, len(command), multiraft.MaxCommandBytes)
	err, _ = openMachine(t, state).Apply(state, 0, command).(error)
	return err
}

func TestImportReproducesExportedState(t *testing.T) {
	original := generateState(0, chunkBytes-30, 0, 1, multiraft.MaxCommandBytes+1, 100, chunkBytes)
	source := original
	for range 2 { // The second round backs up a restored group.
		restored, chunkIndex := kv.NewMemory(), uint64(0)
		_, err := ReadFile(bytes.NewReader(encodeFile(t, source)), func(chunk *Chunk) error {
			if chunkIndex > 0 {
				require.Equal(t, rpc.Unavailable, rpc.GetCode(openMachine(t, restored).Apply(restored, 0, []byte("command")).(error)))
			}
			chunkIndex++
			return errors.Join(applyChunk(t, restored, "first", chunkIndex-1, chunk), applyChunk(t, restored, "first", chunkIndex-1, chunk))
		})
		require.NoError(t, err)
		require.Equal(t, hashValues(original), hashValues(restored))
		require.Equal(t, 7, openMachine(t, restored).Apply(restored, 0, []byte("command")))
		source = restored
	}
}

func TestImportNeverOverwritesOtherData(t *testing.T) {
	overwrite := &Chunk{Keys: [][]byte{[]byte("key-000")}, Values: [][]byte{nil}}
	importing, imported := kv.NewMemory(), kv.NewMemory()
	require.NoError(t, applyChunk(t, importing, "first", 0, &Chunk{}))
	require.NoError(t, applyChunk(t, imported, "first", 0, &Chunk{IsLast: true}))
	for _, attempt := range []struct {
		state      *kv.Memory
		backupID   string
		chunkIndex uint64
	}{{generateState(10), "first", 0}, {importing, "second", 1}, {importing, "first", 2}, {imported, "first", 1}} {
		expected := hashValues(attempt.state)
		require.Equal(t, rpc.FailedPrecondition, rpc.GetCode(applyChunk(t, attempt.state, attempt.backupID, attempt.chunkIndex, overwrite)))
		require.Equal(t, expected, hashValues(attempt.state))
	}
}

func TestTruncatedOrCorruptFileIsRefused(t *testing.T) {
	original := generateState(40, 0, 70)
	file := encodeFile(t, original, kv.NewMemory())
	for offset := range file {
		_, err := ReadFile(bytes.NewReader(file[:offset]), nil)
		require.Error(t, err, "truncation at offset %d", offset)

		corrupt, decoded := bytes.Clone(file), kv.NewMemory()
		corrupt[offset] ^= 1 << (offset % 8)
		_, err = ReadFile(bytes.NewReader(corrupt), func(chunk *Chunk) error {
			StoreChunk(decoded, chunk)
			return nil
		})
		if err == nil { // The frame header has unused bits.
			require.Equal(t, hashValues(original), hashValues(decoded), "bit flip at offset %d", offset)
		}
	}
	_, err := ReadFile(bytes.NewReader(bytes.Repeat(file, 2)), nil)
	require.ErrorContains(t, err, "data follows the last chunk")
}

func FuzzReadFile(fuzzer *testing.F) {
	seed, err := zstd.DecodeTo(nil, encodeFile(fuzzer, generateState(3, 0), generateState(5)))
	require.NoError(fuzzer, err)
	fuzzer.Add(seed)
	fuzzer.Fuzz(func(t *testing.T, messages []byte) {
		completeGroupCount := 0
		summary, err := ReadFile(bytes.NewReader(zstd.EncodeTo(nil, messages)), func(chunk *Chunk) error {
			if StoreChunk(kv.NewMemory(), chunk); chunk.IsLast {
				completeGroupCount++
			}
			return nil
		})
		if err == nil {
			require.Equal(t, summary.GroupCount, completeGroupCount)
		}
	})
}
