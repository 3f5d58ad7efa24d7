package repository

import (
	"context"
	"io"
)

// partBytes is the size of each part of a stream, except for the last.
const partBytes = 4 << 20

// stream is a sequence of bytes in objects of metadataDirectory.
type stream []object

// streamWriter stores each full part during Write.
type streamWriter struct {
	ctx        context.Context
	repository *Repository
	buffer     []byte
	parts      stream
	// err is that of the last part that was stored.
	err error
}

func (r *Repository) newStreamWriter(ctx context.Context) *streamWriter {
	return &streamWriter{ctx: ctx, repository: r}
}

func (w *streamWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		count := min(len(data)-writtenCount, partBytes-len(w.buffer))
		w.buffer, writtenCount = append(w.buffer, data[writtenCount:][:count]...), writtenCount+count
		if len(w.buffer) == partBytes {
			err = w.storePart()
		}
	}
	return writtenCount, err
}

func (w *streamWriter) storePart() error {
	part, err := w.repository.putObject(w.ctx, newObjectID().getName(metadataDirectory), w.buffer)
	w.parts, w.buffer, w.err = append(w.parts, part), w.buffer[:0], err
	return err
}

func (w *streamWriter) finishStream() (stream, error) {
	var err error
	if len(w.buffer) > 0 {
		err = w.storePart()
	}
	return w.parts, err
}

// streamReader reads one part at a time. Its error is sticky.
type streamReader struct {
	ctx        context.Context
	repository *Repository
	unread     []byte
	parts      stream
	err        error
}

func (r *Repository) newStreamReader(ctx context.Context, parts stream) *streamReader {
	return &streamReader{ctx: ctx, repository: r, parts: parts}
}

func (s *streamReader) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.err != nil {
			return 0, s.err
		} else if len(s.parts) == 0 {
			return 0, io.EOF
		}
		s.unread, s.err = s.repository.readObject(s.ctx, s.parts[0])
		s.parts = s.parts[1:]
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}
