package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyInputReturnsOnCancellationWhileTheInputBlocks(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := copyInput(ctx, io.Discard, reader)
	require.ErrorIs(t, err, context.Canceled)
}

func TestReadFailsAfterTheFileChanges(t *testing.T) {
	for name, modifyFile := range map[string]func(path string) error{
		"size":              func(path string) error { return os.Truncate(path, 9) },
		"modification time": func(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(1, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "render")
			require.NoError(t, os.WriteFile(path, []byte("frame"), 0o600))
			file, err := os.Open(path)
			require.NoError(t, err)
			defer file.Close()
			initial, err := file.Stat()
			require.NoError(t, err)
			source, buffer := unchangedFile{file, initial}, make([]byte, 5)
			_, err = source.ReadAt(buffer, 0)
			require.NoError(t, err)

			require.NoError(t, modifyFile(path))
			_, err = source.ReadAt(buffer, 0)
			require.ErrorContains(t, err, "changed during the upload")
		})
	}
}
