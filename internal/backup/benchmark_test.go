package backup

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// BenchmarkBackup measures each process's part of a backup, for small records of which a third is random.
func BenchmarkBackup(b *testing.B) {
	const pairCount, keySize, valueSize = 1_000_000, 24, 72
	state, random := kv.NewMemory(), rand.NewChaCha8([32]byte{})
	for range pairCount {
		key, value := make([]byte, keySize), make([]byte, valueSize)
		_, _ = random.Read(key[:8])
		_, _ = random.Read(value[:24])
		state.Set(key, value)
	}
	file := encodeFile(b, state)
	for _, part := range []struct {
		name string
		run  func() error
	}{
		{"metadata", func() error { return writeGroup(io.Discard, 0, state, func(int) error { return nil }) }},
		{"command", func() error {
			_, err := ReadFile(bytes.NewReader(file), nil)
			return err
		}},
	} {
		b.Run(part.name, func(b *testing.B) {
			b.SetBytes(pairCount * (keySize + valueSize))
			for b.Loop() {
				require.NoError(b, part.run())
			}
		})
	}
}
