package localfs

import (
	"io"
	"os"
)

type writebackWriter struct {
	file   linuxFile
	offset int64
}

// NewWritebackWriter fills the empty file, and starts each write on its way to the disk, so that a final Sync is short.
func NewWritebackWriter(file *os.File) io.Writer {
	return &writebackWriter{file: linuxFile{File: file, descriptor: int(file.Fd())}}
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	w.file.StartWriteback(w.offset, int64(count))
	w.offset += int64(count)
	return count, err
}
