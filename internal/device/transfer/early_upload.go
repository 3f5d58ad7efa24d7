package transfer

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// hashSectionSize keeps 32 cores busy.
	hashSectionSize = 512 << 20
	// earlyUploadDelay spares a file that is hashed quickly, because the requests in flight at the end of the hash are wasted.
	earlyUploadDelay = time.Second
)

// hashWhileUploading returns the fixed-size blocks of a new file. While a slow disk is still being read, it
// uploads and stages the sections that are hashed, so that UploadFiles finds their blocks on the server.
func (m *Manager) hashWhileUploading(ctx context.Context, source io.ReaderAt, size, maxSectionSize int64) (list block.List, err error) {
	sectionSize := maxSectionSize / int64(m.Chunking.BlockSize) * int64(m.Chunking.BlockSize)
	sections := make(chan block.List, size/sectionSize+1)
	var uploader sync.WaitGroup
	defer uploader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer close(sections)
	uploader.Go(func() {
		if wait.Sleep(ctx, earlyUploadDelay) == nil {
			_ = m.stageSections(ctx, source, sections) // UploadFiles sends whatever is missing, and reports errors.
		}
	})
	for offset := int64(0); offset < size; offset += sectionSize {
		refs, err := m.Chunking.HashFile(ctx, io.NewSectionReader(source, offset, sectionSize), min(sectionSize, size-offset))
		if err != nil {
			return nil, err
		}
		list = append(list, refs...)
		sections <- refs
	}
	return list, nil
}

func (m *Manager) stageSections(ctx context.Context, source io.ReaderAt, sections <-chan block.List) error {
	var offset int64
	for refs := range sections {
		for page := range refs.Pages() {
			section := countingReader{io.NewSectionReader(source, offset, page.Size()), &m.UploadedBytes}
			uploaded, err := m.Server.RepeatUpload(ctx, m.Namespace, page, section, nil, nil)
			if err == nil {
				_, err = m.Server.StagePage(ctx, m.Namespace, uploaded.Blocks)
			}
			if err != nil {
				return err
			}
			offset += page.Size()
		}
	}
	return nil
}
