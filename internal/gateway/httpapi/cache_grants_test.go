package httpapi

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestBufferOfAFailedEncryptedWriteIsNotRecycled(t *testing.T) {
	data := make([]byte, 64<<10)
	var retained, expected []byte
	require.ErrorIs(t, writeEncryptedBlock([api.CacheKeySize]byte{1}, data, func(encrypted []byte) error {
		retained, expected = encrypted, bytes.Clone(encrypted)
		return io.ErrClosedPipe
	}), io.ErrClosedPipe)
	require.NoError(t, writeEncryptedBlock([api.CacheKeySize]byte{2}, data, func([]byte) error { return nil }))
	require.True(t, bytes.Equal(expected, retained), "a later block overwrote the buffer of the failed write")
}
