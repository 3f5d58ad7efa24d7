package transfer

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const (
	parallelSectionCount = 24
	// A section of a preallocated file counts as written once its last tailSize bytes, or those of one of the next maxProbeCount sections, are not all zero.
	tailSize, maxProbeCount = 4 << 10, 64
)

// Stream is the upload of one file from its first written blocks until its commit. Each section of the file is sent at most
// once before the file is hashed. That hash reads every byte again, so no revision depends on what a Stream has read.
type Stream struct {
	upload                              *client.PendingUpload
	identity                            uint64
	blockSize, sectionSize, firstOffset int64
	hashes                              knownHashes
	// isStopped keeps SendSections from starting another section. That function holds sending.
	isStopped atomic.Bool
	sending   sync.Mutex

	mutex sync.Mutex
	// sections has the blocks of each section from firstOffset on, or nil if it is not yet sent. The first sentCount have been.
	sections  []block.List
	sentCount int
}

// NewStream returns the stream of the file with identity. It sends sections of about min(4 MiB, maxSectionSize) bytes, from about firstOffset on.
func (m *Manager) NewStream(uploadID string, identity uint64, firstOffset, maxSectionSize int64) *Stream {
	blockSize := int64(m.Chunking.BlockSize)
	sectionSize := min(max(1, min(batchSize, maxSectionSize)/blockSize), block.PageLength) * blockSize
	return &Stream{upload: client.NewPendingUpload(uploadID), identity: identity, blockSize: blockSize, sectionSize: sectionSize, firstOffset: firstOffset / blockSize * blockSize}
}

// SetPath sets the ParentID and Path of the next api.Announcement.
func (s *Stream) SetPath(parentID api.FileID, path string) { s.upload.SetPath(parentID, path) }

// SetStopped with true lets SendSections return once its requests in flight have ended.
func (s *Stream) SetStopped(isStopped bool) { s.isStopped.Store(isStopped) }

// GetNextSection returns the range of the first section that is not yet sent.
func (s *Stream) GetNextSection() (start, end int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getOffset(s.sentCount), s.getOffset(s.sentCount + 1)
}

func (s *Stream) getOffset(index int) int64 { return s.firstOffset + int64(index)*s.sectionSize }

func (s *Stream) isSent(index int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return index < len(s.sections) && s.sections[index] != nil
}

func (s *Stream) recordSection(index int, refs block.List) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sections = append(s.sections, make([]block.List, max(0, index+1-len(s.sections)))...)
	for s.sections[index] = refs; s.sentCount < len(s.sections) && s.sections[s.sentCount] != nil; {
		s.sentCount++
	}
}

// listSentPrefix returns the blocks that were sent from the start of the file on. s may be nil.
func (s *Stream) listSentPrefix() block.List {
	if s == nil || s.firstOffset > 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Concat(s.sections[:s.sentCount]...)
}

// joinUpload stops SendSections, and returns the context of an upload that continues s. s may be nil.
func (s *Stream) joinUpload(ctx context.Context) context.Context {
	if s == nil {
		return ctx
	}
	s.SetStopped(true)
	return client.WithPendingUpload(ctx, s.upload)
}

// AbandonStream lets other devices delete their prefetches of stream.
func (m *Manager) AbandonStream(ctx context.Context, stream *Stream) {
	stream.sending.Lock()
	defer stream.sending.Unlock()
	stream.upload.Abandon(ctx, m.Server, m.Namespace)
}

// SendSections uploads and announces the written sections of the file at path, until it has caught up with the writer or stream is stopped.
func (m *Manager) SendSections(ctx context.Context, stream *Stream, path string) error {
	stream.sending.Lock()
	defer stream.sending.Unlock()
	source, err := m.Filesystem.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	stopPublishing := stream.upload.StartPublishing(ctx, m.Server, m.Namespace)
	defer stopPublishing(true)
	group, ctx := errgroup.WithContext(flow.WithPreemption(ctx))
	slots := make(chan struct{}, parallelSectionCount)
	if m.IsSequential {
		slots = make(chan struct{}, 1)
	}
	start, _ := stream.GetNextSection()
	for index, writtenCount := int((start-stream.firstOffset)/stream.sectionSize), 0; ; index++ {
		slots <- struct{}{}
		info, err := source.Stat()
		if err != nil || info.Identity != stream.identity {
			_ = group.Wait() // The next scan decides.
			return localfs.ErrChanged
		}
		if index >= writtenCount {
			writtenCount = stream.countWrittenSections(source, info.Size, index)
		}
		if index >= writtenCount || stream.isStopped.Load() || ctx.Err() != nil {
			return group.Wait()
		}
		group.Go(func() error {
			defer func() { <-slots }()
			// The file's own upload waits for these requests, so a lower priority would queue that save behind larger transfers.
			return m.sendSection(flow.WithTransferSize(ctx, info.Size), stream, source, index)
		})
	}
}

// countWrittenSections returns a number of sections that source has, which exceeds firstIndex if that section seems written.
func (s *Stream) countWrittenSections(source io.ReaderAt, size int64, firstIndex int) int {
	tail := make([]byte, min(tailSize, s.sectionSize/8))
	for count := firstIndex + 1; count <= firstIndex+maxProbeCount && s.getOffset(count) <= size; count++ {
		if readat.ReadFull(source, tail, s.getOffset(count)-int64(len(tail))) == nil && !isZeroChunk(tail) {
			return count
		}
	}
	return firstIndex
}

func (m *Manager) sendSection(ctx context.Context, stream *Stream, source localfs.File, index int) error {
	if stream.isSent(index) {
		return nil
	}
	buffer, offset := bufferpool.Get(int(stream.sectionSize)), stream.getOffset(index)
	if err := readat.ReadFull(source, buffer, offset); err != nil {
		return err
	}
	source.StartWriteback(offset, stream.sectionSize) // The file is fsynced before its commit.
	var refs block.List
	var unsent []block.Block
	for data := range slices.Chunk(buffer, int(stream.blockSize)) {
		current := block.New(data)
		stream.hashes.addBlock(current.Hash, data)
		if refs = append(refs, current.Ref); stream.upload.GetToken(current.Ref) == "" {
			unsent = append(unsent, current)
		}
	}
	defer stream.upload.BeginRequest(refs)()
	tokens, byteCount, err := uploadMissingBlocks(ctx, m.Server, m.Namespace, unsent, false)
	if err != nil {
		return err
	}
	bufferpool.Put(buffer)
	m.UploadedBytes.Add(byteCount)
	var uploaded []api.AnnouncedBlock
	for _, ref := range refs {
		if token := tokens[ref.Hash]; token != "" {
			uploaded = append(uploaded, api.AnnouncedBlock{BlockClaim: api.BlockClaim{Ref: ref, Token: token}, Offset: offset})
		}
		offset += int64(ref.Size)
	}
	stream.upload.AddBlocks(uploaded)
	stream.recordSection(index, refs)
	return nil
}
