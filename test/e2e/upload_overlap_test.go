package e2e

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// gatedSource yields its last byte only after isOpen is closed.
type gatedSource struct {
	*bytes.Reader
	ctx    context.Context
	isOpen chan struct{}
}

func (s gatedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) >= s.Size() {
		select {
		case <-s.isOpen:
		case <-s.ctx.Done():
			return 0, s.ctx.Err()
		}
	}
	return s.Reader.ReadAt(buffer, offset)
}

func TestUploadOfANewFileStartsBeforeItIsHashed(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	namespace, data := f.CreateNamespace(f.Admin, "cards"), testcluster.GenerateContent(1, 65<<20)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	source := gatedSource{bytes.NewReader(data), ctx, make(chan struct{})}
	openGate := sync.OnceFunc(func() { close(source.isOpen) })
	_, err := f.Admin.Save(ctx, namespace, client.SaveRequest{Path: "clip", Source: source, Size: source.Size(), OnProgress: func(byteCount int64) {
		if byteCount > 0 {
			openGate()
		}
	}})
	require.NoError(t, err)
	saved, err := f.Admin.ReadFile(ctx, namespace, "clip", 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, saved))
}
